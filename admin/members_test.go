package admin_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

var inspectedPartitionCount = flag.Int("admin.partitions", 3000, "count of partitions in TestInspectionShowsMembersAndOwners")

func TestInspectionShowsMembersAndOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, maxRoundTripCount = 50 * time.Millisecond, 4
		database, boundaries := ledgertest.NewDatabase(t), make([]string, *inspectedPartitionCount)
		for index := range boundaries {
			boundaries[index] = fmt.Sprintf("%06d", index)
		}
		plan, err := admin.NewLoadPlan(boundaries, 1)
		mustSucceed(t, err)
		mustSucceed(t, background.RunParallel(t.Context(), plan.GetPartitionCount(), func(ctx context.Context, index int) error {
			return plan.LoadPartition(ctx, database.GetStore(), index, slices.Values([]admin.Record{}))
		}))
		mustSucceed(t, plan.CreateDatabase(t.Context(), database.GetStore()))
		peers, operator := database.OpenPeers(3), database.OpenInstance()
		operator.SetProfile(faultstore.Profile{MinLatency: roundTrip, MaxLatency: roundTrip})

		startedAt := time.Now()
		membership, err := admin.InspectMembers(t.Context(), operator.DB)
		membersTime := time.Since(startedAt)
		if err != nil || len(membership.Members) != len(peers) || membersTime > maxRoundTripCount*roundTrip {
			t.Fatalf("membership=%+v err=%v after %v, expected %d members within %d round trips", membership, err, membersTime, len(peers), maxRoundTripCount)
		}
		var progress admin.Progress
		inspection, err := admin.InspectDatabase(t.Context(), operator.DB, admin.WithInspectProgress(func(current admin.Progress) { progress = current }))
		if count := int64(len(inspection.Partitions)); err != nil || progress.Count != count || progress.Total != count || int64(membership.PartitionCount) != count {
			t.Fatalf("progress=%+v PartitionCount=%d err=%v, expected %d partitions", progress, membership.PartitionCount, err, count)
		}
		t.Logf("members after %v, partitions after %v", membersTime, time.Since(startedAt))

		for index, member := range membership.Members {
			owned := slices.DeleteFunc(slices.Clone(inspection.Partitions), func(info admin.PartitionInfo) bool { return info.Owner != member.Address })
			key := owned[len(owned)/2].Start
			_, err := peers[0].GetEntry(t.Context(), key)
			if readCount := peers[index].GetStats().Counters["ledger.owner:read"]; !errors.Is(err, ledger.ErrNotFound) || readCount != 1 || len(owned) != member.PartitionCount {
				t.Errorf("member=%+v owns %d partitions and served %d reads of %q (err=%v), expected 1", member, len(owned), readCount, key, err)
			}
		}
	})
}

func TestShortAdminCallsTimeOutInStoreOutage(t *testing.T) {
	const timeout = 5 * time.Second
	for name, call := range map[string]func(context.Context, *ledger.DB) error{
		"InspectMembers": func(ctx context.Context, db *ledger.DB) error {
			_, err := admin.InspectMembers(ctx, db)
			return err
		},
		"ResumeMember": func(ctx context.Context, db *ledger.DB) error { return admin.ResumeMember(ctx, db, "member") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				operator := ledgertest.NewDatabase(t).OpenInstance(ledger.WithOperationTimeout(timeout))
				operator.DisconnectStore()
				ctx, cancel := context.WithCancel(t.Context())
				defer time.AfterFunc(2*timeout, cancel).Stop()
				if err := call(ctx, operator.DB); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, ledger.ErrRetryable) {
					t.Errorf("err=%v, expected a retryable timeout after %v", err, timeout)
				}
			})
		})
	}
}
