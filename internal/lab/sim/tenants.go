package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

const (
	tenantCount, tenantCallCount, tenantMemberCount = 3, 10, 12
	// sharedEmailCount is the count of unique values for which the tenants compete.
	sharedEmailCount = 3
	sessionMaxAge    = 16 * time.Second
	// Some seeds kill a process every hundred requests, and an erasure takes more. The faults
	// therefore end after maxFaultyTryCount tries of one call, which must then succeed within as many.
	maxFaultyTryCount = 8
)

type tenantKey struct {
	Tenant string
	Number int
}

type tenantMember struct {
	Email, Team string
	Seats       int
}

var (
	tenants        = table.NewGroup[string]("t")
	tenantMembers  = table.NewTable[tenantKey, tenantMember]("m", table.InGroup(tenants))
	membersByEmail = table.NewUniqueIndex(tenantMembers, "email", func(_ tenantKey, member tenantMember) string { return member.Email })
	membersByTeam  = table.NewIndex(tenantMembers, "team", func(_ tenantKey, member tenantMember) string { return member.Team })

	tenantSessions  = table.NewTable[string, string]("s", table.InGroup(tenants))
	sessionsByToken = table.NewUniqueIndex(tenantSessions, "token", func(_, token string) string { return token })
)

// RunTenantSeed is RunSeed with one tenantClient for each of several tenants, which share indexes and partitions.
func RunTenantSeed(t *testing.T, seed uint64, fleet workload.Fleet, trace io.Writer) Result {
	t.Helper()
	return runTenants(t, &simulation{seed: seed, fleet: fleet, trace: trace}, runTenantClients)
}

func runTenantClients(clients []*tenantClient) {
	var running sync.WaitGroup
	for _, client := range clients {
		running.Go(client.runCalls)
	}
	running.Wait()
}

func runTenants(t *testing.T, s *simulation, runClients func([]*tenantClient)) Result {
	t.Helper()
	s.logger, s.counters, s.erasureTimes = slog.New(slog.DiscardHandler), map[string]uint64{}, map[string]time.Time{}
	clients, r := make([]*tenantClient, tenantCount), workload.NewRandom(^s.seed, streamSetup)
	for index := range clients {
		clients[index] = &tenantClient{simulation: s, name: strings.Repeat("a", 1+index), random: workload.NewRandom(r.Uint64(), 0), members: memberState{}, values: map[int][]string{}}
	}
	synctest.Test(t, func(*testing.T) {
		s.runPhases(func() {
			runClients(clients)
			s.endRetention()
		}, s.verifyTenantIndexes)
	})
	stored, err := remnants.SearchStore(t.Context(), s.store, valuePattern)
	s.reportError("search of the store", err)
	for _, client := range clients {
		client.requireErased(stored.ObjectNames, client.erasedValues)
	}
	return Result{Violations: s.violations, Counters: s.counters}
}

// endRetention replaces every process, because one with a retention policy never becomes idle.
func (s *simulation) endRetention() {
	s.stopFaults()
	for instanceIndex := range s.instanceCount {
		s.getProcess(instanceIndex).closeDatabase(context.Background())
		s.mutex.Lock()
		s.startProcessLocked(instanceIndex)
		s.mutex.Unlock()
	}
}

func (s *simulation) verifyTenantIndexes(reader *process) {
	<-reader.opened
	ctx := context.Background()
	s.reportError("verification of indexes", verifyIndexes(ctx, reader.db))
	s.collectAndVerify(ctx, reader)
}

func verifyIndexes(ctx context.Context, db *ledger.DB) error {
	members, membersErr := tenantMembers.VerifyIndexes(ctx, db)
	sessions, sessionsErr := tenantSessions.VerifyIndexes(ctx, db)
	if members.FaultCount+sessions.FaultCount > 0 {
		return fmt.Errorf("%+v %+v", members, sessions)
	}
	return errors.Join(membersErr, sessionsErr)
}

// drawTenantBoundary returns an internal key inside an index, or among the records of a tenant.
func drawTenantBoundary(r workload.Random) string {
	encodeTuple := func(elements ...any) string {
		key, _ := tuple.EncodeTuple(elements) // All types are supported.
		return key
	}
	const indexCount = 9
	if r.DrawBool(0.15) { // Between two stripes, if the index is a total of the whole table.
		return head.IndexEntryPrefix + encodeTuple(r.DrawInt(1, indexCount), r.IntN(catalog.StripeCount))
	}
	if r.DrawBool(0.55) {
		return head.IndexEntryPrefix + encodeTuple(r.DrawInt(1, indexCount), tuple.TextPrefix(fmt.Sprint("<v", r.DrawInt(1, 9))))
	}
	parent := getParentPrefix("t", strings.Repeat("a", r.DrawInt(1, tenantCount)))
	return parent + "r" + encodeTuple("m", r.IntN(tenantMemberCount)) + workload.DrawElement(r, "", "#")
}

func getParentPrefix(groupName, name string) string {
	key, _ := tuple.EncodeTuple(tuple.Tuple{groupName, 1, name}) // All types are supported.
	return keyrange.TableNamespace + "g" + key
}
