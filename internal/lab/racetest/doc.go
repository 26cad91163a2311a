// Package racetest limits a test binary to one processor if it has the race
// detector. Import it in the tests of a package that runs a database inside
// testing/synctest.
//
// In Go 1.26, the timers of a bubble share one context of the race detector, which
// crashes when two threads fire such timers at once (https://go.dev/issue/78156).
// The detector compares happens-before order, so it needs no second processor.
package racetest

import "runtime"

// WorkerCount is the count of child processes among which a test may divide its work.
var WorkerCount = runtime.GOMAXPROCS(0)

// SlowdownFactor is a lower bound of the factor by which the race detector slows this binary down.
var SlowdownFactor = 1
