// Package treecost measures the node requests of one owned partition under the fleet workload.
// It runs the library's flush planning and trees, without a store, a clock or the commit protocol.
package treecost
