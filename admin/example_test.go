package admin_test

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// openExampleDatabase returns a database with two versions of one key.
func openExampleDatabase(ctx context.Context, store objectstore.Store) *ledger.DB {
	db, err := ledger.OpenDatabase(ctx, store)
	if err != nil {
		log.Fatal(err)
	}
	for _, version := range []string{"v1", "v2"} {
		if _, err := putValue(ctx, db, "org/acme/active", []byte(version)); err != nil {
			log.Fatal(err)
		}
	}
	return db
}

// Back up a database with its history, and restore it to another store.
func ExampleExportRecords() {
	ctx := context.Background()
	db := openExampleDatabase(ctx, memstore.NewStore())
	defer db.Close(ctx)

	var backup bytes.Buffer
	if _, err := admin.ExportRecords(ctx, db, &backup, admin.ExportOptions{History: true}); err != nil {
		fmt.Println(err)
		return
	}
	report, err := admin.ImportRecords(ctx, memstore.NewStore(), bytes.NewReader(backup.Bytes()), admin.ImportOptions{JobID: "import"})
	fmt.Println(report.RecordCount, report.IsBulkLoad, err)
	// Output: 2 true <nil>
}

// Importing the same records again applies only those that are not committed yet.
func ExampleImportRecords() {
	ctx, store := context.Background(), memstore.NewStore()
	db := openExampleDatabase(ctx, store)
	defer db.Close(ctx)

	const records = `{"key":"slug/production","value":"acme"}
{"key":"org/acme/active","deleted":true}`
	for range 2 {
		report, err := admin.ImportRecords(ctx, store, strings.NewReader(records), admin.ImportOptions{JobID: "import", Overwrite: true})
		fmt.Println(report.RecordCount, report.ResumedCount, err)
	}
	// Output:
	// 2 0 <nil>
	// 2 2 <nil>
}

func ExampleLoadPlan() {
	ctx, store := context.Background(), memstore.NewStore()
	plan, err := admin.NewLoadPlan([]string{"org/m"}, 0)
	if err != nil {
		log.Fatal(err)
	}
	for index, key := range []string{"org/acme/name", "org/zenith/name"} {
		records := []admin.Record{{Key: key, Versions: []admin.Version{{Value: []byte(key)}}}}
		if err := plan.LoadPartition(ctx, store, index, slices.Values(records)); err != nil {
			log.Fatal(err)
		}
	}
	fmt.Println(plan.CreateDatabase(ctx, store))
	// Output: <nil>
}

func ExampleVerifyDatabase() {
	ctx, store := context.Background(), memstore.NewStore()
	db := openExampleDatabase(ctx, store)
	defer db.Close(ctx)

	report, err := admin.VerifyDatabase(ctx, store, admin.VerifyOptions{})
	fmt.Println(report.Faults, err)
	// Output: [] <nil>
}

func ExampleCollectGarbage() {
	ctx := context.Background()
	db := openExampleDatabase(ctx, memstore.NewStore())
	defer db.Close(ctx)

	report, err := admin.CollectGarbage(ctx, db, admin.GCOptions{Full: true})
	fmt.Println(report.ReclaimedCount, err)
	// Output: 0 <nil>
}

func ExampleInspectDatabase() {
	ctx := context.Background()
	db := openExampleDatabase(ctx, memstore.NewStore())
	defer db.Close(ctx)

	inspection, err := admin.InspectDatabase(ctx, db)
	if err != nil {
		fmt.Println(err)
		return
	}
	hottest := inspection.GetHottestPartitions(1)[0]
	fmt.Println(hottest.Namespace, hottest.LiveEntryCount, len(inspection.Intents))
	// Output: user 1 0
}
