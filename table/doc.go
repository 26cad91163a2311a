// Package table stores typed records in a Ledger database and maintains their
// secondary indexes.
//
// A program declares its schema as package-level variables: [NewTable] for records
// with a key, [NewLog] for events in commit order, [NewCounter] for sums,
// [DeclareIndex] or [DeclareUniqueIndex] for lookups by other values, and [DeclareCount]
// or [DeclareSum] for totals. A declaration does no I/O,
// serves any number of databases, and panics if it is invalid. Keys and
// index values are any type that package tuple supports. [InGroup] stores tables
// beside each other under a parent key, so that a transaction on one parent takes
// one PUT.
//
// Methods that take a transaction are part of it, and mix freely with its raw
// operations. As with those, a write is buffered and reports its errors at commit.
// Methods that take a *ledger.DB read in a transaction or snapshot of their own.
// Tables have their own key space, which the raw operations cannot reach.
//
// The database records a table, with the indexes that are declared then, at its
// first use. A later index needs [Index.BuildIndex], which runs beside live traffic.
// Until then a unique index refuses new values, unless it has [WithStagedRollout].
package table
