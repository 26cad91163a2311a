// Package recipes has the code of docs/recipes.md. Copy what you need: it uses only Ledger's public packages.
package recipes

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// Documents has the records that EditDocument changes.
var Documents = table.NewTable[string, string]("documents")

// ErrPreconditionFailed is HTTP status 412.
var ErrPreconditionFailed = errors.New("the document has changed")

func FormatETag(timestamp ledger.Timestamp) string { return fmt.Sprintf(`"%d"`, timestamp) }

func EditDocument(ctx context.Context, db *ledger.DB, id, ifMatch, text string) (eTag string, err error) {
	commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		record, err := Documents.GetRecord(tx, id)
		if err != nil {
			return err
		}
		if FormatETag(record.Timestamp) != ifMatch {
			return ErrPreconditionFailed
		}
		Documents.PutRecord(tx, id, text)
		return nil
	})
	return FormatETag(commit.Timestamp), err
}
