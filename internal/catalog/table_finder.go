package catalog

import (
	"fmt"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

func (f *TableFinder) IsManifestKey(key string) (bool, error) {
	table, err := f.FindTable(key)
	return table != nil && table.IsManifestKey(key), err
}

// TableFinder finds the tables of ascending keys.
type TableFinder struct {
	Catalog *Catalog
	prefix  string
	Table   *BoundTable
}

// FindTable returns nil for a key of no table, and ErrUnknownTable for that of a table that the catalog lacks.
func (f *TableFinder) FindTable(key string) (_ *BoundTable, err error) {
	if f.prefix != "" && strings.HasPrefix(key, f.prefix) {
		return f.Table, nil
	}
	info, prefix := ParseCollectionKey(key)
	switch f.prefix, f.Table = prefix, nil; {
	case info.Kind != tabletype.KindTable:
	case f.Catalog.Tables[info.Name] == nil:
		err = ErrUnknownTable
	default:
		f.Table, err = f.Catalog.BindStoredTable(info.Name)
	}
	return f.Table, err
}

var ErrUnknownTable = fmt.Errorf("%w: a record is newer than the table catalog", ledger.ErrRetryable)
