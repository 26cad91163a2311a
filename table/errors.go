package table

import (
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// Errors besides those of package ledger, to be tested with errors.Is.
var (
	// ErrIndexNotReady means that an index has not been built, is being built or
	// dropped, or was not complete at the timestamp of the read. A write gets it
	// for a new value in a unique index that has not been built.
	ErrIndexNotReady = catalog.ErrIndexNotReady
	// ErrIndexDropped means that DropIndex has removed the index. It matches ErrIndexNotReady.
	ErrIndexDropped = catalog.ErrIndexDropped
	// ErrSchemaMismatch means that the program's declarations do not fit the
	// database: it lacks an index that writes must maintain, defines a key or an
	// index differently, cannot decode a record or cannot keep its unknown fields. Nothing was written.
	ErrSchemaMismatch = catalog.ErrSchemaMismatch
)

// UniquenessError means that a commit would have given two records the same key,
// or the same value in a unique index. It matches ledger.ErrKeyExists.
type UniquenessError = tabletype.UniquenessError
