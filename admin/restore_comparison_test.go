package admin_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

var comparisonSeedCount = flag.Uint64("admin.comparison-seeds", 6, "count of seeds of TestRestoredDatabaseAnswersAsItsSourceOrRefuses")

type employee struct{ Email, Role string }

var (
	companies        = table.NewGroup[string]("companies")
	employees        = table.NewTable[accountKey, employee]("employees", table.InGroup(companies))
	employeesByEmail = table.NewUniqueIndex(employees, "email", func(_ accountKey, e employee) string { return e.Email })
	employeesByRole  = table.NewIndex(employees, "role", func(_ accountKey, e employee) string { return e.Role })
	logins           = table.NewLog[string, int]("logins", table.InGroup(companies))
	drafts           = table.NewTable[string, int]("drafts")
	draftsByNumber   = table.NewIndex(drafts, "number", func(_ string, number int) int { return number })

	companyNames, employeeNames, roleNames = []string{"acme", "globex"}, []string{"ada", "bob", "eve"}, []string{"admin", "editor", "viewer"}
)

const refusal = "ErrHistoryUnavailable"

// answers maps the description of each read to its result.
type answers map[string]string

func formatAnswer[Result any](result Result, err error) string {
	switch {
	case errors.Is(err, ledger.ErrHistoryUnavailable):
		return refusal
	case err != nil:
		return err.Error()
	}
	return fmt.Sprintf("%+v", result)
}

func requireNoRemnants(t *testing.T, store objectstore.Store, pattern string) {
	t.Helper()
	if report, err := remnants.SearchStore(t.Context(), store, regexp.MustCompile(pattern)); err != nil || len(report.ObjectNames) > 0 {
		t.Fatalf("remnants=%v err=%v, expected none", report.ObjectNames, err)
	}
}

func commitWrites(t *testing.T, db *ledger.DB, write func(*ledger.Tx)) ledger.Commit {
	t.Helper()
	commit, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error { write(tx); return nil })
	mustSucceed(t, err)
	return commit
}

func listEmployeeKeys() (keys []accountKey) {
	for _, company := range companyNames {
		for _, name := range employeeNames {
			keys = append(keys, accountKey{company, name})
		}
	}
	return keys
}

func getRawKey(key accountKey) string { return key.Tenant + "/" + key.Name }

// comparedSource is a database under random writes and removals.
type comparedSource struct {
	t  *testing.T
	db *ledger.DB
	// emails and tokens have the values that each record and each raw key has had.
	emails, tokens map[accountKey][]string
	erasedValues   []string
	positions      map[table.Position]string
}

func (s *comparedSource) applyRandomOperation(random *rand.Rand, step int) {
	t, ctx, db := s.t, s.t.Context(), s.db
	keys := listEmployeeKeys()
	key := keys[random.IntN(len(keys))]
	recordErasure := func(err error, values map[accountKey][]string, isWholeTenant bool, keptCount int) {
		mustSucceed(t, err)
		for other, written := range values {
			if other == key || isWholeTenant && other.Tenant == key.Tenant {
				s.erasedValues = append(s.erasedValues, written[:len(written)-keptCount]...)
			}
		}
	}
	switch random.IntN(24) {
	case 0:
		recordErasure(employees.EraseRecord(ctx, db, key, jobtest.WithNewID()), s.emails, false, 0)
	case 1:
		recordErasure(employees.EraseHistory(ctx, db, key, jobtest.WithNewID()), s.emails, false, 1)
	case 2:
		recordErasure(companies.EraseParent(ctx, db, key.Tenant, jobtest.WithNewID()), s.emails, true, 0)
	case 3:
		recordErasure(db.EraseHistory(ctx, getRawKey(key), jobtest.WithNewID()), s.tokens, false, 1)
	case 4:
		recordErasure(db.EraseRange(ctx, ledger.KeyRange{Prefix: key.Tenant}, jobtest.WithNewID()), s.tokens, true, 0)
	case 5:
		mustSucceed(t, logins.EraseStream(ctx, db, key.Tenant, jobtest.WithNewID()))
	case 6:
		mustSucceed(t, drafts.DropTable(ctx, db, jobtest.WithNewID()))
	case 7, 8:
		time.Sleep(40 * time.Minute)
		mustSucceed(t, db.ApplyRetention(ctx))
	case 9, 10, 11:
		commitWrites(t, db, func(tx *ledger.Tx) {
			employees.DeleteRecord(tx, key)
			tx.DeleteRange(ledger.KeyRange{Prefix: getRawKey(key)})
		})
	default:
		value, token := employee{fmt.Sprintf("mail%03d@test", step), roleNames[random.IntN(len(roleNames))]}, fmt.Sprintf("token%03d", step)
		commitWrites(t, db, func(tx *ledger.Tx) {
			employees.PutRecord(tx, key, value)
			logins.AppendRecord(tx, key.Tenant, step)
			drafts.PutRecord(tx, key.Name, step)
			tx.PutValue(getRawKey(key), []byte(token))
		})
		s.emails[key], s.tokens[key] = append(s.emails[key], value.Email), append(s.tokens[key], token)
		events, err := logins.LoadRange(ctx, db, table.Query{})
		mustSucceed(t, err)
		for _, event := range events {
			s.positions[event.Position] = event.Key
		}
	}
}

// readState returns the answers of db to lookups and listings.
func (s *comparedSource) readState(db *ledger.DB, options ...ledger.ReadOption) answers {
	ctx := s.t.Context()
	results := answers{
		"raw keys":    formatAnswer(db.GetRange(ctx, ledger.Query{}, options...)),
		"employees":   formatAnswer(employees.LoadRange(ctx, db, table.Query{Reverse: true}, options...)),
		"emails":      formatAnswer(employeesByEmail.LoadRange(ctx, db, table.Query{}, options...)),
		"logins":      formatAnswer(logins.LoadRange(ctx, db, table.Query{}, options...)),
		"drafts":      formatAnswer(drafts.LoadRange(ctx, db, table.Query{}, options...)),
		"draft index": formatAnswer(draftsByNumber.LoadRange(ctx, db, table.Query{}, options...)),
	}
	for _, role := range roleNames {
		results["role "+role] = formatAnswer(employeesByRole.LoadRange(ctx, db, table.Query{Prefix: tuple.Tuple{role}}, options...))
	}
	for _, key := range listEmployeeKeys() {
		results["key "+getRawKey(key)] = formatAnswer(db.GetEntry(ctx, getRawKey(key), options...))
		results[fmt.Sprint("key ", key)] = formatAnswer(employees.LoadRecord(ctx, db, key, options...))
		for _, email := range s.emails[key] {
			results["email "+email] = formatAnswer(employeesByEmail.LoadRecord(ctx, db, email, options...))
		}
	}
	return results
}

// formatHistory counts a gap as a refusal.
func formatHistory[Version any](versions iter.Seq2[Version, error]) (history string) {
	for version, err := range versions {
		if history += formatAnswer(version, err); strings.Contains(history, "Removal:"+string(ledger.RemovalGap)) {
			return refusal
		}
	}
	return history
}

func readChanges(ctx context.Context, db *ledger.DB, options ledger.FeedOptions) (changes []ledger.Entry, err error) {
	for batch, err := range db.FollowChanges(ctx, ledger.Query{}, options) {
		if err != nil {
			return nil, err
		}
		changes = append(changes, batch.Changes...)
	}
	return changes, nil
}

// readSequences returns the answers of db to histories, feeds and the consumers of events.
func (s *comparedSource) readSequences(db *ledger.DB, timestamps []ledger.Timestamp) answers {
	ctx, results := s.t.Context(), answers{}
	for _, key := range listEmployeeKeys() {
		results["key history "+getRawKey(key)] = formatHistory(db.ScanHistory(ctx, getRawKey(key), ledger.HistoryQuery{}))
		results[fmt.Sprint("key history ", key)] = formatHistory(employees.ScanHistory(ctx, db, key, ledger.HistoryQuery{}))
	}
	for position, stream := range s.positions {
		results[fmt.Sprint("logins after ", position)] = formatAnswer(logins.LoadRange(ctx, db, table.Query{Prefix: tuple.Tuple{stream}, After: position}))
	}
	for _, after := range timestamps[:len(timestamps)-1] {
		results[fmt.Sprint("feed after ", after)] = formatAnswer(readChanges(ctx, db, ledger.FeedOptions{After: after, Until: slices.Max(timestamps), IsOrdered: true}))
	}
	return results
}

// compareRestore takes the answers that each state had while it was current. A restore may have history that s has trimmed since.
func (s *comparedSource) compareRestore(store objectstore.Store, states map[ledger.Timestamp]answers, hasHistory bool) {
	t, restored := s.t, openDatabase(s.t, store, useSmallThresholds)
	compareAnswers := func(name string, actual, expected, current answers, mayRefuse bool) {
		for read, answer := range expected {
			isRequired := !mayRefuse || hasHistory && strings.HasPrefix(read, "key ") && current[read] != refusal
			if actual[read] != answer && (isRequired || actual[read] != refusal) {
				t.Fatalf("%s, %s:\n%s\nexpected:\n%s", name, read, actual[read], answer)
			}
		}
	}
	compareAnswers("the present", s.readState(restored), s.readState(s.db), nil, false)
	timestamps := slices.Sorted(maps.Keys(states))
	for _, timestamp := range timestamps {
		compareAnswers(fmt.Sprint("as of ", timestamp), s.readState(restored, ledger.AsOf(timestamp)), states[timestamp], s.readState(s.db, ledger.AsOf(timestamp)), true)
	}
	sequences := s.readSequences(s.db, timestamps)
	compareAnswers("sequences", s.readSequences(restored, timestamps), sequences, sequences, true)
	if len(s.erasedValues) > 0 {
		requireNoRemnants(t, store, strings.Join(s.erasedValues, "|"))
	}
	for _, key := range listEmployeeKeys() {
		mustSucceed(t, errors.Join(employees.EraseRecord(t.Context(), restored, key, jobtest.WithNewID()), restored.EraseKey(t.Context(), getRawKey(key), jobtest.WithNewID())))
	}
	requireNoRemnants(t, store, `\d@test|token\d`)
}

func TestRestoredDatabaseAnswersAsItsSourceOrRefuses(t *testing.T) {
	const stepCount = 60
	for seed := range *comparisonSeedCount {
		for _, hasHistory := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed=%d/history=%t", seed, hasHistory), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					database, random := ledgertest.NewDatabase(t), rand.New(rand.NewPCG(seed, 0))
					database.EnableStoreTime()
					db := database.OpenInstance(useSmallThresholds).DB
					source := &comparedSource{t: t, db: db, emails: map[accountKey][]string{}, tokens: map[accountKey][]string{}, positions: map[table.Position]string{}}
					mustSucceed(t, logins.DeclareRetention(db, ledger.Retention{MaxAge: time.Hour}))
					backup, chain, states := memstore.NewStore(), &exportChain{options: admin.ExportOptions{History: hasHistory}}, map[ledger.Timestamp]answers{}
					for step := range stepCount {
						source.applyRandomOperation(random, step)
						snapshot, err := db.OpenSnapshot(t.Context())
						mustSucceed(t, err)
						if timestamp := snapshot.GetTimestamp(); states[timestamp] == nil && len(source.emails) > 0 {
							states[timestamp] = source.readState(db, ledger.AsOf(timestamp))
						}
						if random.IntN(5) == 0 || step == stepCount-1 {
							backUpDatabase(t, db, backup, hasHistory)
							chain.addExport(t, db)
						}
					}
					restored, imported := memstore.NewStore(), memstore.NewStore()
					mustSucceed(t, getError(admin.RestoreDatabase(t.Context(), restored, backup, restoreOptions)))
					mustSucceed(t, importFiles(t.Context(), imported, admin.ImportOptions{}, chain.files...))
					killInstance(db) // Its retention passes would change the source during the comparison.
					source.db = database.OpenInstance(useSmallThresholds).DB
					source.compareRestore(restored, states, hasHistory)
					source.compareRestore(imported, states, hasHistory)
				})
			})
		}
	}
}
