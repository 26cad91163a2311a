//go:build race

package racetest

import "runtime"

func init() {
	SlowdownFactor = 5
	WorkerCount = max(runtime.GOMAXPROCS(1)/SlowdownFactor, 1) // Each worker also needs several times the memory.
}
