// Package transfer is the pipeline of all exports and imports. Packages admin and table supply only
// what differs between a database and a parent: the fields of a line, and the transaction that applies a batch.
//
//   - [Export] scans ranges in parallel, and writes their lines in order between a header and a trailer.
//   - [Input] provides a stream several times, [Reader] checks the sequence of its lines, and [Batcher] divides its records into transactions.
//   - [Stream] keeps the lines of one part of a backup in a store.
package transfer
