// Package indexing maintains and reads the index entries of a transaction's records, without their Go types.
package indexing
