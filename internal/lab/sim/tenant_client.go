package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

// memberState has the members of one tenant, by number.
type memberState map[int]tenantMember

// tenantSnapshot is an earlier state. Its members in isErased have had their values of that time erased.
type tenantSnapshot struct {
	timestamp ledger.Timestamp
	members   memberState
	isErased  map[int]bool
}

// tenantClient is the only writer of one tenant. It repeats each call until that has a result, so it knows the exact state.
type tenantClient struct {
	*simulation
	name   string
	random workload.Random

	members   memberState
	snapshots []tenantSnapshot
	steps     []*tenantStep
	// sessionToken is that of the last session, which was written at sessionTimestamp.
	sessionToken     string
	sessionTimestamp ledger.Timestamp
	// values has the secrets that each member has had, and under sessionNumber those of the sessions.
	values       map[int][]string
	erasedValues []string
	hasFailed    bool
	// resumeCall is set while a call is stalled.
	resumeCall func()
}

const sessionNumber = -1

var withoutSessions = []string{tenantSessions.GetName()}

func (c *tenantClient) addViolation(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasFailed, c.violations = true, append(c.violations, checker.Violation{Rule: checker.RuleRemoval, Message: "tenant " + c.name + ": " + fmt.Sprintf(format, arguments...)})
}

func (c *tenantClient) countEvent(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counters["tenant/"+name]++
}

func (c *tenantClient) runCalls() {
	var layoutChanges sync.WaitGroup
	defer layoutChanges.Wait()
	var boundaries []string
	for index := 0; index < tenantCallCount && !c.hasFailed; index++ {
		r := c.random
		boundaries = append(boundaries, drawTenantBoundary(r))
		for _, request := range []*checker.Request{
			{Kind: checker.KindSplit, SplitKey: boundaries[index], IsExactSplit: true, Timeout: layoutTimeout},
			{Kind: checker.KindMerge, SplitKey: workload.DrawElement(r, boundaries...), ID: r.IntN(1000), Timeout: layoutTimeout},
		}[:r.DrawInt(1, 2)] {
			instanceIndex, delay := r.IntN(c.instanceCount), r.DrawDuration(time.Microsecond, 3*time.Second)
			layoutChanges.Go(func() {
				time.Sleep(delay)
				if response := c.ExecuteRequest(instanceIndex, request); response.Status == checker.StatusUnexpectedError {
					c.reportError(string(request.Kind), errors.New(response.Error))
				}
			})
		}
		if len(c.snapshots) == 0 {
			c.runStep(c.writeMembers)
		} else {
			c.runStep(workload.DrawElement(r, c.writeMembers, c.writeMembers, c.writeMembers, c.eraseMember, c.eraseMember, c.deleteParent, c.eraseParent, c.restoreParent, c.restoreParent, c.importParent))
		}
		c.writeAndResumeCall()
		c.checkState()
	}
}

// repeatCall runs call on random instances until it succeeds, or fails on a unique value or a joined floor.
func (c *tenantClient) repeatCall(name string, call func(context.Context, *ledger.DB) error) (isApplied bool) {
	var err error
	for tryCount := range 2 * maxFaultyTryCount {
		if tryCount == maxFaultyTryCount {
			c.countEvent("early_end_of_faults")
			c.stopFaults()
		}
		var mayRepeat bool
		if mayRepeat, err = c.tryCall(name, call); err == nil {
			return true
		}
		if conflict, isConflict := errors.AsType[*table.UniquenessError](err); isConflict && !valuePattern.MatchString(conflict.Error()) {
			c.countEvent("uniqueness_error")
			return false
		}
		if c.isRefusedByJoinedFloor(name, err) {
			return false
		}
		if !mayRepeat {
			break
		}
		time.Sleep(c.random.DrawDuration(time.Millisecond, time.Second))
	}
	c.addViolation("%s: %v", name, err)
	return false
}

// tryCall runs call once on a random instance. mayRepeat reports whether a fault explains its error.
func (c *tenantClient) tryCall(name string, call func(context.Context, *ledger.DB) error) (mayRepeat bool, err error) {
	p := c.getProcess(c.random.IntN(c.instanceCount))
	<-p.opened
	if p.waitWhilePaused(); p.openErr != nil {
		return true, p.openErr
	}
	_ = tenantSessions.DeclareRetention(p.db, ledger.Retention{MaxAge: sessionMaxAge}) // It fails if the process has the policy, or its store reports no time.
	c.traceEvent("%v begins %s of tenant %s", p, name, c.name)
	if err = call(p.lifetime, p.db); err == nil {
		c.countEvent(name)
	}
	c.traceEvent("%v ends %s of tenant %s: %v", p, name, c.name, err)
	return p.lifetime.Err() != nil || errors.Is(err, ledger.ErrRetryable) || errors.Is(err, ledger.ErrUnknownOutcome), err
}

func (c *tenantClient) drawJobID() string { return fmt.Sprintf("job-%x", c.random.Uint64()) }

func (c *tenantClient) drawSecret(number int) string {
	secret := fmt.Sprintf("<v%d>", c.random.Uint64()>>1)
	c.values[number] = append(c.values[number], secret)
	return secret
}

// writeMembers also replaces the session, and sometimes passes a shared email from one member to another.
func (c *tenantClient) writeMembers() {
	next, token, r := maps.Clone(c.members), c.drawSecret(sessionNumber), c.random
	for range r.DrawInt(1, tenantMemberCount) {
		number := r.IntN(tenantMemberCount)
		if next[number] = (tenantMember{c.drawSecret(number), c.drawSecret(number), r.DrawInt(-2, 2)}); r.DrawBool(0.15) {
			delete(next, number)
		} else if old, exists := c.members[number]; exists && r.DrawBool(0.5) {
			next[number] = tenantMember{old.Email, next[number].Team, next[number].Seats}
		}
	}
	hasSharedEmail := false
	if email, number := fmt.Sprint("shared", r.IntN(sharedEmailCount)), r.IntN(tenantMemberCount); r.DrawBool(0.4) {
		maps.DeleteFunc(next, func(_ int, member tenantMember) bool { return member.Email == email })
		next[number], hasSharedEmail = tenantMember{email, c.drawSecret(number), 1}, true
	}
	var commit ledger.Commit
	var mayHaveFailed, isKeyUsedUp bool
	key := ledger.WithIdempotencyKey(fmt.Sprint(r.Uint64()))
	isApplied := c.repeatCall("write", func(ctx context.Context, db *ledger.DB) (err error) {
		commit, err = db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			for number := range tenantMemberCount {
				if member, exists := next[number]; member != c.members[number] && exists {
					tenantMembers.PutRecord(tx, tenantKey{c.name, number}, member)
				} else if member != c.members[number] {
					tenantMembers.DeleteRecord(tx, tenantKey{c.name, number})
				}
			}
			tenantSessions.PutRecord(tx, c.name, token)
			return nil
		}, key)
		// An earlier call may have stored its UniquenessError as a final failure, and lost the reply. checkState shows that nothing was applied.
		if isKeyUsedUp = mayHaveFailed && errors.Is(err, ledger.ErrEarlierCallFailed); isKeyUsedUp {
			c.countEvent("earlier_call_failed")
			return nil
		}
		mayHaveFailed = hasSharedEmail
		return err
	})
	if isApplied && !isKeyUsedUp {
		c.members, c.sessionToken, c.sessionTimestamp = next, token, commit.Timestamp
		c.snapshots = append(c.snapshots, tenantSnapshot{commit.Timestamp, maps.Clone(next), map[int]bool{}})
	}
}

func (c *tenantClient) requireErased(objectNames map[string]string, values []string) {
	for _, value := range values {
		if name, isStored := objectNames[value]; isStored {
			c.addViolation("object %q holds %q after its erasure; fields of a head: %v", name, value, c.findHeadFields(name, value))
		}
	}
}

// findHeadFields returns the names of the fields that hold value, if the object called name is a head.
func (s *simulation) findHeadFields(name, value string) (names []string) {
	object, _ := s.store.GetObject(context.Background(), name, objectstore.NoETag) // An empty body does not decode.
	if h, err := head.DecodeAnyHead(object.Body); err == nil {
		for field, content := range reflect.ValueOf(*h).Fields() {
			if strings.Contains(fmt.Sprint(content), value) {
				names = append(names, field.Name)
			}
		}
	}
	return names
}

func (c *tenantClient) eraseValues(name string, values []string, erase func(context.Context, *ledger.DB, ledger.JobOption) error) {
	withJobID := ledger.WithJobID(c.drawJobID())
	c.erasedValues = append(c.erasedValues, values...)
	c.repeatCall(name, func(ctx context.Context, db *ledger.DB) error {
		objectNames, err := c.searchAfterErasure(func() error { return erase(ctx, db, withJobID) })
		c.requireErased(objectNames, values)
		return err
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, value := range values {
		c.erasureTimes[value] = cmp.Or(c.erasureTimes[value], time.Now())
	}
}

func (c *tenantClient) eraseMember() {
	number, name, erase := c.random.IntN(tenantMemberCount), "erase_history", tenantMembers.EraseHistory
	if c.random.DrawBool(0.5) {
		name, erase = "erase_record", tenantMembers.EraseRecord
		delete(c.members, number)
	}
	key, kept := tenantKey{c.name, number}, c.members[number]
	var current table.Record[tenantKey, tenantMember]
	if kept != (tenantMember{}) {
		c.repeatCall("read", func(ctx context.Context, db *ledger.DB) (err error) {
			current, err = tenantMembers.LoadRecord(ctx, db, key)
			return err
		})
	}
	erased := slices.DeleteFunc(slices.Clone(c.values[number]), func(value string) bool { return value == kept.Email || value == kept.Team })
	c.eraseValues(name, erased, func(ctx context.Context, db *ledger.DB, withJobID ledger.JobOption) error {
		return erase(ctx, db, key, withJobID)
	})
	for _, snapshot := range c.snapshots {
		if _, existed := snapshot.members[number]; existed && (!current.Exists || current.Timestamp > snapshot.timestamp) {
			snapshot.isErased[number] = true
		}
	}
}

func (c *tenantClient) deleteParent() {
	c.markPartialStep(memberState{})
	withJobID := ledger.WithJobID(c.drawJobID())
	call := func(ctx context.Context, db *ledger.DB) error {
		return tenants.DeleteParent(ctx, db, c.name, withJobID)
	}
	c.startStalledCall("delete_parent", call)
	c.repeatCall("delete_parent", call)
	c.members, c.sessionToken = memberState{}, ""
}

func (c *tenantClient) eraseParent() {
	c.markPartialStep(memberState{})
	erased := slices.Concat(slices.Collect(maps.Values(c.values))...)
	slices.Sort(erased)
	c.eraseValues("erase_parent", erased, func(ctx context.Context, db *ledger.DB, withJobID ledger.JobOption) error {
		return tenants.EraseParent(ctx, db, c.name, withJobID)
	})
	c.members, c.sessionToken, c.snapshots, c.values = memberState{}, "", nil, map[int][]string{}
}

func (c *tenantClient) restoreParent() {
	snapshot := workload.DrawElement(c.random, c.snapshots...)
	expected := maps.Clone(snapshot.members)
	for number := range snapshot.isErased {
		if delete(expected, number); c.members[number] != (tenantMember{}) {
			expected[number] = c.members[number]
		}
	}
	c.replaceMembers("restore", expected, func(ctx context.Context, db *ledger.DB, jobID string) error {
		_, err := tenants.RestoreParent(ctx, db, c.name, snapshot.timestamp, table.RestoreOptions{JobID: jobID, Exclude: withoutSessions})
		if len(snapshot.members) == 0 && errors.Is(err, ledger.ErrNotFound) {
			maps.Copy(expected, c.members)
			return nil
		}
		return err
	})
}

func (c *tenantClient) importParent() {
	snapshot := workload.DrawElement(c.random, c.snapshots...)
	var export bytes.Buffer
	isExported := c.repeatCall("export", func(ctx context.Context, db *ledger.DB) error {
		export.Reset()
		_, err := tenants.ExportParent(ctx, db, c.name, &export, table.ExportOptions{AsOf: snapshot.timestamp, Exclude: withoutSessions})
		switch {
		case len(snapshot.members) == 0 && err == nil:
			return errors.New("the export of an empty state has succeeded")
		case len(snapshot.members) == 0 && errors.Is(err, ledger.ErrNotFound):
			return nil
		case len(snapshot.isErased) == 0:
		case err == nil:
			return errors.New("the export of an erased version has succeeded")
		case errors.Is(err, ledger.ErrHistoryUnavailable):
			return nil
		}
		return err
	})
	if isExported && len(snapshot.isErased) == 0 && len(snapshot.members) > 0 {
		c.replaceMembers("import", maps.Clone(snapshot.members), func(ctx context.Context, db *ledger.DB, jobID string) error {
			_, err := tenants.ImportParent(ctx, db, c.name, bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: jobID, Overwrite: true})
			return err
		})
	}
}

// replaceMembers runs a restore or an import, and cancels it if another tenant has taken one of its values. If that has
// also taken a value that the cancellation needs, an erasure leads back to a known state.
func (c *tenantClient) replaceMembers(name string, expected memberState, run func(ctx context.Context, db *ledger.DB, jobID string) error) {
	c.markPartialStep(expected)
	jobID := c.drawJobID()
	call := func(ctx context.Context, db *ledger.DB) error { return run(ctx, db, jobID) }
	if c.startStalledCall(name, call); c.repeatCall(name, call) {
		c.members = expected
		return
	}
	if c.resumeCall != nil {
		c.resumeCall()
	}
	time.Sleep(time.Minute) // A late request of a failed call may still start the job.
	isFinished := c.repeatCall("cancel", func(ctx context.Context, db *ledger.DB) error {
		job, err := admin.CancelJob(ctx, db, jobID)
		if job.State == admin.JobCompleted {
			c.members = expected
		} else if !errors.Is(err, ledger.ErrNotFound) {
			return err
		}
		return nil
	})
	if !isFinished {
		c.eraseParent()
	}
}

// checkState compares the tenant's records, and its entries in every index, with the model. It reads them in one transaction.
func (c *tenantClient) checkState() {
	var states []memberState
	var tokens []string
	isRead := !c.hasFailed && c.repeatCall("read", func(ctx context.Context, db *ledger.DB) error {
		return db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error {
			states, tokens = []memberState{{}, {}, {}}, make([]string, 2)
			for index, getRange := range []func(ledger.Reader, table.Query) ([]table.Record[tenantKey, tenantMember], error){tenantMembers.GetRange, membersByEmail.GetRange, membersByTeam.GetRange} {
				records, err := getRange(tx, table.Query{})
				if err != nil {
					return err
				}
				for _, record := range records {
					if _, isRepeated := states[index][record.Key.Number]; record.Key.Tenant == c.name && isRepeated {
						return fmt.Errorf("listing %d has %v twice", index, record.Key)
					} else if record.Key.Tenant == c.name {
						states[index][record.Key.Number] = record.Value
					}
				}
			}
			for index, getRange := range []func(ledger.Reader, table.Query) ([]table.Record[string, string], error){tenantSessions.GetRange, sessionsByToken.GetRange} {
				records, err := getRange(tx, table.Query{})
				if err != nil {
					return err
				}
				for _, record := range records {
					if record.Key == c.name {
						tokens[index] += record.Value
					}
				}
			}
			return compareTotals(tx)
		})
	})
	switch {
	case !isRead:
	case slices.ContainsFunc(states, func(state memberState) bool { return !maps.Equal(state, c.members) }):
		c.addViolation("the table and its indexes have %v, expected %v in each", states, c.members)
	case tokens[0] == c.sessionToken && tokens[1] == c.sessionToken:
	case tokens[0]+tokens[1] == "" && time.Since(c.sessionTimestamp.GetTime()) >= sessionMaxAge:
		c.sessionToken = ""
		c.countEvent("expired")
	default:
		c.addViolation("the session and its entry are %q, expected %q, which is %v old", tokens, c.sessionToken, time.Since(c.sessionTimestamp.GetTime()))
	}
}
