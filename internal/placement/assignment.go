// Package placement decides which member serves each unit of work, and which members are fit to serve. A unit is
// a head or a read replica, and is known by a 64-bit ID alone, so no key appears in anything that this package encodes.
//
// Every decision is a pure function of measurements. All of them are hints: no result depends on where a unit is served.
package placement
