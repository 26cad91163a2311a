package table_test

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func ExampleDeclareSum() {
	ctx := context.Background()
	db := checkResult(ledger.OpenDatabase(ctx, memstore.NewStore()))
	defer db.Close(ctx)

	type FileKey struct{ Org, Path string }
	type File struct{ Size int64 }
	files := table.NewTable[FileKey, File]("files", table.InGroup(Orgs))
	fileCounts := table.DeclareCount[string](files, "count", table.OnKeyField("Org"))
	fileSizes := table.DeclareSum[string](files, "size", "Size", table.OnKeyField("Org"))

	const quota = 1000
	errQuota := errors.New("the quota is exceeded")
	for _, path := range []string{"logo.png", "logs/1", "logs/2"} {
		key, file := FileKey{"acme", path}, File{Size: 400}
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			size, err := fileSizes.GetTotal(tx, key.Org)
			if err == nil && size+file.Size > quota {
				return errQuota
			}
			files.InsertRecord(tx, key, file)
			return err
		})
		fmt.Println(path, err)
	}

	count, err := fileCounts.LoadTotal(ctx, db, "acme")
	fmt.Println("files:", count, err)
	count, err = files.CountRange(ctx, db, table.Query{Prefix: tuple.Tuple{"acme", tuple.TextPrefix("logs/")}})
	fmt.Println("logs:", count, err)
	// Output:
	// logo.png <nil>
	// logs/1 <nil>
	// logs/2 the quota is exceeded
	// files: 2 <nil>
	// logs: 1 <nil>
}
