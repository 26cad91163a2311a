package table_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

type (
	MemberKey  struct{ Org, ID string }
	SlugKey    struct{ Org, Slug string }
	ChannelKey struct{ Org, Channel string }
	ConfigKey  struct {
		ChannelKey
		Version int
	}

	Member struct {
		Email, Role string
		Teams       []string
	}
	AuditEvent struct{ Action string }
)

var (
	// Everything of one org is stored together. Indexes are global.
	Orgs    = table.NewGroup[string]("orgs")
	Members = table.NewTable[MemberKey, Member]("members", table.InGroup(Orgs))
	Configs = table.NewTable[ConfigKey, string]("configs", table.InGroup(Orgs))
	Active  = table.NewTable[ChannelKey, int]("active", table.InGroup(Orgs))
	Audit   = table.NewLog[string, AuditEvent]("audit", table.InGroup(Orgs))
	Usage   = table.NewCounter[string]("usage", table.InGroup(Orgs))
	Slugs   = table.NewTable[SlugKey, ConfigKey]("slugs", table.InGroup(Orgs))

	SlugsByName    = table.DeclareUniqueIndex[string](Slugs, "name", table.OnKeyField("Slug"))
	MembersByEmail = table.DeclareUniqueIndex[string](Members, "email", table.OnField("Email", table.LowerCase))
	MembersByTeam  = table.DeclareIndex[string](Members, "team", table.OnField("Teams[]"))
)

func publishConfig(ctx context.Context, db *ledger.DB, slug string, key ConfigKey, body string, options ...ledger.TransactionOption) (ledger.Commit, error) {
	return db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		Slugs.InsertRecord(tx, SlugKey{key.Org, slug}, key)
		Configs.InsertRecord(tx, key, body)
		Active.PutRecord(tx, key.ChannelKey, key.Version)
		Audit.AppendRecord(tx, key.Org, AuditEvent{Action: "published " + slug})
		return nil
	}, options...)
}

// checkResult keeps the examples short. A service returns its errors instead.
func checkResult[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func openExampleDatabase(ctx context.Context) *ledger.DB {
	db := checkResult(ledger.OpenDatabase(ctx, memstore.NewStore()))
	checkResult(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		Members.InsertRecord(tx, MemberKey{"acme", "ada"}, Member{Email: "ada@acme.test", Role: "owner", Teams: []string{"sre", "web"}})
		Members.InsertRecord(tx, MemberKey{"acme", "bob"}, Member{Email: "bob@acme.test", Role: "viewer", Teams: []string{"web"}})
		Members.InsertRecord(tx, MemberKey{"initech", "cy"}, Member{Email: "cy@initech.test", Role: "owner", Teams: []string{"sre"}})
		return nil
	}))
	return db
}

func Example() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	channel := ChannelKey{"acme", "stable"}
	checkResult(publishConfig(ctx, db, "production", ConfigKey{channel, 1}, "interval: 30s"))
	_, err := publishConfig(ctx, db, "production", ConfigKey{ChannelKey{"initech", "stable"}, 1}, "interval: 5s")
	fmt.Println(err)

	err = db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error {
		member, err := MembersByEmail.GetRecord(tx, "bob@acme.test")
		if err != nil {
			return err
		}
		active, err := Active.GetRecord(tx, ChannelKey{member.Key.Org, "stable"})
		if err != nil {
			return err
		}
		config, err := Configs.GetRecord(tx, ConfigKey{active.Key, active.Value})
		fmt.Println(member.Key.ID, "sees", config.Value)
		return err
	})
	fmt.Println(err)
	// Output:
	// table "orgs/slugs": unique index "name": value ("production"): key exists
	// bob sees interval: 30s
	// <nil>
}

func ExampleDeclareUniqueIndex() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		Members.InsertRecord(tx, MemberKey{"initech", "eve"}, Member{Email: "ada@acme.test"})
		return nil
	})
	if violation, isViolation := errors.AsType[*table.UniquenessError](err); isViolation {
		fmt.Println(violation.Index, violation.Value, errors.Is(err, ledger.ErrKeyExists))
	}

	// Only the final state has to be unique.
	checkResult(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		Members.PutRecord(tx, MemberKey{"acme", "ada"}, Member{Email: "bob@acme.test"})
		Members.PutRecord(tx, MemberKey{"acme", "bob"}, Member{Email: "ada@acme.test"})
		return nil
	}))
	fmt.Println(checkResult(MembersByEmail.LoadRecord(ctx, db, "ada@acme.test")).Key)
	// Output:
	// email ("ada@acme.test") true
	// {acme bob}
}

func ExampleIndex_ListPage() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	query := table.Query{Prefix: tuple.Tuple{"sre"}, Limit: 1}
	for cursor := ""; ; {
		page := checkResult(MembersByTeam.ListPage(ctx, db, query, cursor))
		fmt.Println(page.Records[0].Value.Email)
		if cursor = page.Cursor; cursor == "" {
			break
		}
	}
	// Output:
	// ada@acme.test
	// cy@initech.test
}

func ExampleTable_ScanRecords() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	for member, err := range Members.ScanRecords(ctx, db, table.Query{Prefix: tuple.Tuple{"acme"}, Reverse: true}) {
		fmt.Println(member.Key.ID, member.Value.Role, err)
	}
	// Output:
	// bob viewer <nil>
	// ada owner <nil>
}

func ExampleTable_ScanHistory() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	channel := ChannelKey{"acme", "stable"}
	first := checkResult(publishConfig(ctx, db, "first", ConfigKey{channel, 1}, "interval: 30s"))
	checkResult(publishConfig(ctx, db, "second", ConfigKey{channel, 2}, "interval: 10s"))

	for version, err := range Active.ScanHistory(ctx, db, channel, ledger.HistoryQuery{Reverse: true}) {
		fmt.Println(version.Value, err)
	}
	fmt.Println("earlier:", checkResult(Active.LoadRecord(ctx, db, channel, ledger.AsOf(first.Timestamp))).Value)
	// Output:
	// 2 <nil>
	// 1 <nil>
	// earlier: 1
}

func ExampleLog_LoadRange() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	// A consumer keeps the position of the last event that it has handled.
	query := table.Query{Prefix: tuple.Tuple{"acme"}}
	for version, slug := range []string{"first", "second"} {
		checkResult(publishConfig(ctx, db, slug, ConfigKey{ChannelKey{"acme", "stable"}, version}, ""))
		for _, event := range checkResult(Audit.LoadRange(ctx, db, query)) {
			fmt.Println(event.Value.Action)
			query.After = event.Position
		}
	}
	// Output:
	// published first
	// published second
}

func ExampleCounter_AddValue() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	for _, requestID := range []string{"request-1", "request-2", "request-1"} {
		checkResult(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			Usage.AddValue(tx, "acme", 10)
			return nil
		}, ledger.WithIdempotencyKey(requestID), Orgs.WithIdempotencyParent("acme")))
	}
	fmt.Println(checkResult(Usage.LoadRecord(ctx, db, "acme")).Value)
	// Output: 20
}

func ExampleIndex_BuildIndex() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	// The next release declares the same table with one more index.
	members := table.NewTable[MemberKey, Member]("members", table.InGroup(Orgs))
	table.DeclareUniqueIndex[string](members, "email", table.OnField("Email", table.LowerCase))
	table.DeclareIndex[string](members, "team", table.OnField("Teams[]"))
	byRole := table.DeclareIndex[string](members, "role", table.OnField("Role"))

	owners := table.Query{Prefix: tuple.Tuple{"owner"}}
	_, err := byRole.LoadRange(ctx, db, owners)
	fmt.Println("before:", errors.Is(err, table.ErrIndexNotReady))

	err = byRole.BuildIndex(ctx, db, table.BuildOptions{OnProgress: func(progress table.BuildProgress) {
		fmt.Println("indexed:", progress.RecordCount)
	}})
	fmt.Println("owners:", len(checkResult(byRole.LoadRange(ctx, db, owners))), err)
	fmt.Println("faults:", checkResult(members.VerifyIndexes(ctx, db)).FaultCount)
	fmt.Println("dropped:", members.DropIndex(ctx, db, byRole.GetName(), ledger.WithJobID("ticket-4711")))
	// Output:
	// before: true
	// indexed: 3
	// owners: 2 <nil>
	// faults: 0
	// dropped: <nil>
}

func ExampleDeclareIndex() {
	ctx := context.Background()
	db := checkResult(ledger.OpenDatabase(ctx, memstore.NewStore()))
	defer db.Close(ctx)
	members := table.NewTable[MemberKey, Member]("members", table.InGroup(Orgs))

	type OrgRole struct{ Org, Role string }
	byRole := table.DeclareIndex[OrgRole](members, "role",
		table.OnKeyField("Org"), table.OnField("Role", table.LowerCase), table.WithoutZeroValue())

	checkResult(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		members.InsertRecord(tx, MemberKey{"acme", "ada"}, Member{Role: "Owner"})
		members.InsertRecord(tx, MemberKey{"acme", "bob"}, Member{})
		members.InsertRecord(tx, MemberKey{"acme", "cy"}, Member{Role: "editor"})
		return nil
	}))
	for _, member := range checkResult(byRole.LoadRange(ctx, db, table.Query{Prefix: tuple.Tuple{"acme"}})) {
		fmt.Println(member.Key.ID, member.Value.Role)
	}
	// Output:
	// cy editor
	// ada Owner
}

// Priority was stored as a number before schema version 1.
type Priority string

func (p *Priority) UnmarshalJSON(data []byte) error {
	*p = Priority("P" + strings.Trim(string(data), `"P`))
	return nil
}

func ExampleWithSchemaVersion() {
	ctx := context.Background()
	db := checkResult(ledger.OpenDatabase(ctx, memstore.NewStore()))
	defer db.Close(ctx)
	checkResult(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		table.NewTable[string, map[string]int]("tasks").InsertRecord(tx, "deploy", map[string]int{"Priority": 2})
		return nil
	}))

	type Task struct{ Priority Priority }
	// Version 1 writes "P2" for the former 2, and removes the former field Owner.
	tasks := table.NewTable[string, Task]("tasks", table.WithSchemaVersion(1, "Priority", "Owner"))

	for _, declaration := range []*table.Table[string, Task]{table.NewTable[string, Task]("tasks"), tasks} {
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			task, err := declaration.GetRecord(tx, "deploy")
			declaration.PutRecord(tx, "deploy", task.Value)
			return err
		})
		fmt.Println("refused:", errors.Is(err, table.ErrSchemaMismatch))
	}
	// Output:
	// refused: true
	// refused: false
}
