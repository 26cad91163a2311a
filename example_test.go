package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// openExampleDatabase opens an empty database in memory. A service passes the
// result of storeurl.OpenStore instead.
func openExampleDatabase(ctx context.Context, options ...ledger.Option) *ledger.DB {
	db, err := ledger.OpenDatabase(ctx, memstore.NewStore(), options...)
	exitOnError(err)
	return db
}

func putExampleValue(ctx context.Context, db *ledger.DB, key, value string) ledger.Commit {
	commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.PutValue(key, []byte(value))
		return nil
	})
	exitOnError(err)
	return commit
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// A publish claims a unique slug and writes three more keys, all or nothing.
func Example() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	for _, org := range []string{"acme", "globex"} {
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tx.InsertValue("slug/production", []byte(org))
			tx.PutValue("org/"+org+"/config/v1", []byte("interval: 15s"))
			tx.PutValue("org/"+org+"/active", []byte("v1"))
			tx.AppendValue("org/"+org+"/audit/", []byte("published v1"))
			return nil
		})
		fmt.Println(org, err)
	}
	_, err := db.GetValue(ctx, "org/globex/active")
	fmt.Println(errors.Is(err, ledger.ErrNotFound))
	// Output:
	// acme <nil>
	// globex key "slug/production": key exists
	// true
}

// The closure runs again if another transaction changes what it read.
func ExampleDB_RunTransaction() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	const seatCount = 2
	errNoSeat := errors.New("all seats are taken")
	for _, name := range []string{"ada", "bob", "eve"} {
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			members, err := tx.GetRange(ledger.Query{Prefix: "member/", Limit: seatCount})
			if err != nil {
				return err
			}
			if len(members) == seatCount {
				return errNoSeat
			}
			tx.PutValue("member/"+name, nil)
			return nil
		})
		fmt.Println(name, err)
	}
	// Output:
	// ada <nil>
	// bob <nil>
	// eve all seats are taken
}

func ExampleTx_CompareAndSetValue() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)
	putExampleValue(ctx, db, "plan", "silver")

	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.CompareAndSetValue("plan", []byte("bronze"), []byte("gold"))
		return nil
	})
	if condition, isCondition := errors.AsType[*ledger.ConditionError](err); isCondition {
		fmt.Println(condition.Key, errors.Is(err, ledger.ErrConditionFailed))
	}
	// Output: plan true
}

// The repetition gets the first result, not ErrKeyExists for its own slug.
func ExampleWithIdempotencyKey() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	for attempt := range 2 {
		commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tx.InsertValue("slug/production", []byte("acme"))
			tx.SetResult(fmt.Appendf(nil, "claimed by attempt %d", attempt))
			return nil
		}, ledger.WithIdempotencyKey("request-42"), ledger.WithIdempotencyPrefix("org/acme/request/"))
		exitOnError(err)
		fmt.Printf("%s, IsReplay=%v\n", commit.Result, commit.IsReplay)
	}
	// Output:
	// claimed by attempt 0, IsReplay=false
	// claimed by attempt 0, IsReplay=true
}

// interruptingStore ends a caller's context between a PUT and its reply.
type interruptingStore struct {
	objectstore.Store
	interruptions chan func()
}

func (s interruptingStore) PutObject(ctx context.Context, name string, body []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	etag, err := s.Store.PutObject(ctx, name, body, expected)
	select {
	case interrupt := <-s.interruptions:
		interrupt()
	default:
	}
	return etag, err
}

func ExampleDB_ResolveToken() {
	ctx := context.Background()
	store := interruptingStore{memstore.NewStore(), make(chan func(), 1)}
	db, err := ledger.OpenDatabase(ctx, store)
	exitOnError(err)
	defer db.Close(ctx)

	requestContext, cancel := context.WithCancel(ctx)
	defer cancel()
	store.interruptions <- cancel
	_, err = db.RunTransaction(requestContext, func(tx *ledger.Tx) error {
		tx.AddValue("credits", 100)
		return nil
	})

	committed := err == nil
	if unknown, isUnknown := errors.AsType[*ledger.UnknownOutcomeError](err); isUnknown {
		// Any instance can do this, at any later time.
		_, committed, err = db.ResolveToken(ctx, unknown.Token)
	}
	fmt.Println(committed, err)
	// Output: true <nil>
}

// Adds do not read, so concurrent ones do not conflict within one partition.
func ExampleTx_AddBoundedValue() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	for _, delta := range []int64{100, -70, -70} {
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tx.AddBoundedValue("credits", delta, 0, 1000)
			return nil
		})
		fmt.Println(delta, errors.Is(err, ledger.ErrConditionFailed))
	}
	credits, err := db.GetValue(ctx, "credits")
	fmt.Println(string(credits), err)
	// Output:
	// 100 false
	// -70 false
	// -70 true
	// 30 <nil>
}

func ExampleTx_MergeValue() {
	keepMaximum := func(value []byte, exists bool, operand []byte) ([]byte, error) {
		sample, err := strconv.Atoi(string(operand))
		if err != nil || !exists {
			return operand, err
		}
		peak, err := strconv.Atoi(string(value))
		return []byte(strconv.Itoa(max(peak, sample))), err
	}
	ctx := context.Background()
	db := openExampleDatabase(ctx, ledger.WithMergeFunction("maximum", 1, keepMaximum))
	defer db.Close(ctx)

	for _, sample := range []string{"40", "950", "70"} {
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tx.MergeValue("peak-agents", "maximum", 1, []byte(sample))
			return nil
		})
		exitOnError(err)
	}
	peak, err := db.GetValue(ctx, "peak-agents")
	fmt.Println(string(peak), err)
	// Output: 950 <nil>
}

// A consumer that continues after its last key misses no append.
func ExampleTx_AppendValue() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	go func() {
		for _, event := range []string{"created", "published", "closed"} {
			_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
				tx.AppendValue("audit/", []byte(event))
				return nil
			})
			exitOnError(err)
		}
	}()

	query := ledger.Query{Prefix: "audit/"}
	for lastEvent := ""; lastEvent != "closed"; {
		var events []ledger.Entry
		exitOnError(db.WaitUntil(ctx, func(tx *ledger.ReadTx) (isReady bool, err error) {
			events, err = tx.GetRange(query)
			return len(events) > 0, err
		}))
		for _, event := range events {
			query.After, lastEvent = event.Key, string(event.Value)
			fmt.Println(lastEvent)
		}
	}
	// Output:
	// created
	// published
	// closed
}

// The pointer and its target come from one snapshot.
func ExampleDB_RunReadTransaction() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)
	putExampleValue(ctx, db, "config/v1", "interval: 15s")
	putExampleValue(ctx, db, "active", "v1")

	var config []byte
	err := db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error {
		version, err := tx.GetValue("active")
		if err == nil {
			config, err = tx.GetValue("config/" + string(version))
		}
		return err
	})
	fmt.Println(string(config), err)
	// Output: interval: 15s <nil>
}

// A cursor continues the snapshot of the first page, on any instance.
func ExampleDB_ListPage() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)
	for _, name := range []string{"ada", "bob", "eve"} {
		putExampleValue(ctx, db, "member/"+name, "viewer")
	}

	for cursor := ""; ; {
		page, err := db.ListPage(ctx, ledger.Query{Prefix: "member/", Limit: 2}, cursor)
		exitOnError(err)
		for _, entry := range page.Entries {
			fmt.Println(entry.Key, string(entry.Value))
		}
		if cursor = page.Cursor; cursor == "" {
			break
		}
		putExampleValue(ctx, db, "member/eve", "admin") // The next page does not see this.
	}
	// Output:
	// member/ada viewer
	// member/bob viewer
	// member/eve viewer
}

func ExampleDB_ScanEntries() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)
	for _, month := range []string{"01", "02", "03", "04"} {
		putExampleValue(ctx, db, "invoice/"+month, "paid")
	}

	for entry, err := range db.ScanEntries(ctx, ledger.Query{Start: "invoice/02", End: "invoice/04", Reverse: true}) {
		exitOnError(err)
		fmt.Println(entry.Key)
	}
	// Output:
	// invoice/03
	// invoice/02
}

func ExampleDB_ScanHistory() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)
	putExampleValue(ctx, db, "plan", "silver")
	putExampleValue(ctx, db, "plan", "gold")
	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.DeleteValue("plan")
		return nil
	})
	exitOnError(err)

	for version, err := range db.ScanHistory(ctx, "plan", ledger.HistoryQuery{}) {
		exitOnError(err)
		fmt.Printf("%q Exists=%v\n", version.Value, version.Exists)
	}
	// Output:
	// "silver" Exists=true
	// "gold" Exists=true
	// "" Exists=false
}

func ExampleAsOf() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)
	first := putExampleValue(ctx, db, "plan", "silver")
	putExampleValue(ctx, db, "plan", "gold")

	plan, err := db.GetValue(ctx, "plan", ledger.AsOf(first.Timestamp))
	fmt.Println(string(plan), err)
	// Output: silver <nil>
}

// A long poll: wait until the active version differs from the one that an agent has.
func ExampleDB_WaitUntil() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)
	putExampleValue(ctx, db, "active", "v1")
	go putExampleValue(ctx, db, "active", "v2")

	var version []byte
	err := db.WaitUntil(ctx, func(tx *ledger.ReadTx) (isChanged bool, err error) {
		version, err = tx.GetValue("active")
		return string(version) != "v1", err
	})
	fmt.Println(string(version), err)
	// Output: v2 <nil>
}

// A wait without a change ends with its context.
func ExampleDB_WaitForChange() {
	db := openExampleDatabase(context.Background())
	defer db.Close(context.Background())

	ctx, cancel := context.WithTimeout(context.Background(), 50*time.Millisecond)
	defer cancel()
	err := db.WaitForChange(ctx, ledger.Query{Prefix: "org/acme/"})
	fmt.Println(errors.Is(err, context.DeadlineExceeded))
	// Output: true
}

// A read that tolerates staleness can be answered from the cache, without a request.
func ExampleWithMaxStaleness() {
	ctx := context.Background()
	store := memstore.NewStore()
	writer, err := ledger.OpenDatabase(ctx, store)
	exitOnError(err)
	defer writer.Close(ctx)
	reader, err := ledger.OpenDatabase(ctx, store)
	exitOnError(err)
	defer reader.Close(ctx)

	putExampleValue(ctx, writer, "plan", "silver")
	readAt := time.Now()
	first, err := reader.GetValue(ctx, "plan")
	fmt.Println(string(first), err)

	putExampleValue(ctx, writer, "plan", "gold")
	cached, err := reader.GetValue(ctx, "plan", ledger.WithMaxStaleness(time.Second))
	hasExpired := time.Since(readAt) >= time.Second
	fmt.Println("still silver for 1 s:", string(cached) == "silver" || hasExpired, err)
	current, err := reader.GetValue(ctx, "plan")
	fmt.Println(string(current), err)
	// Output:
	// silver <nil>
	// still silver for 1 s: true <nil>
	// gold <nil>
}
