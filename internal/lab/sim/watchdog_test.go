package sim

import (
	"testing"
	"testing/synctest"
	"time"
)

// startWatchdog calls onExpiry after timeout, unless the process has been waiting for a processor:
// it has then used less than 90% of timeout in CPU time, but at least 1% since the last check.
// A livelock exceeds the first limit, and a deadlock stays below the second.
func startWatchdog(timeout time.Duration, getCPUTime func() time.Duration, onExpiry func(cpuTime time.Duration)) (stop func()) {
	startCPUTime, ticker, stopped := getCPUTime(), time.NewTicker(timeout), make(chan struct{})
	go func() {
		defer ticker.Stop()
		for previousCPUTime := time.Duration(0); ; {
			select {
			case <-stopped:
				return
			case <-ticker.C:
			}
			cpuTime := getCPUTime() - startCPUTime
			if cpuTime >= timeout*9/10 || cpuTime-previousCPUTime < timeout/100 {
				onExpiry(cpuTime)
				return
			}
			previousCPUTime = cpuTime
		}
	}()
	return func() { close(stopped) }
}

func TestWatchdogExcludesWaitsForProcessor(t *testing.T) {
	for name, test := range map[string]struct {
		// The process has 1/cpuDivisor of a processor until blockTime, and then uses none.
		cpuDivisor                int64
		blockTime, expectedExpiry time.Duration
	}{
		"livelock":         {1, time.Hour, time.Minute},
		"starved livelock": {5, time.Hour, 5 * time.Minute},
		"deadlock":         {1, 0, time.Minute},
		"later deadlock":   {1, 10 * time.Second, 2 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime, expiries := time.Now(), make(chan time.Duration)
			getCPUTime := func() time.Duration {
				return min(time.Since(startTime), test.blockTime) / time.Duration(test.cpuDivisor)
			}
			defer startWatchdog(time.Minute, getCPUTime, func(time.Duration) { expiries <- time.Since(startTime) })()
			if expiry := <-expiries; expiry != test.expectedExpiry {
				t.Errorf("%s: the watchdog expired after %v, expected %v", name, expiry, test.expectedExpiry)
			}
		})
	}
}
