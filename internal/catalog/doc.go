// Package catalog has the stored schema of tables and indexes, the layout of their keys, and the binding of declarations to both.
package catalog
