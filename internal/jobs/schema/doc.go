// Package schema builds, verifies and drops indexes, and drops tables.
package schema
