// Package tabletype declares the options, reports and errors of package table that have no type parameters.
// Package table has an alias of each, so applications need not import this package.
package tabletype
