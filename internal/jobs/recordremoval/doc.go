// Package recordremoval deletes and erases records, streams and tenants, with their index entries.
package recordremoval
