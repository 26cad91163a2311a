// Package tenant exports, imports and restores the records of one parent of a group.
package tenant
