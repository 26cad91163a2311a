package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

const (
	// throttledShare is the part of its earlier CPU use that FaultThrottle leaves an instance.
	throttledShare = 0.25
	// throttlePeriod is the default period of a Linux CPU quota.
	throttlePeriod = 100 * time.Millisecond
)

// limitCPU acts as a CPU quota does. Once the process has used the CPU time of a period, all its threads
// stop until the next one. An excess is deducted from the following periods, and unused time expires.
func (p *processInstance) limitCPU(ctx context.Context, coreCount float64, end time.Time) error {
	const checkInterval = time.Millisecond
	defer p.setPaused(false)
	quota, allowedTime := time.Duration(coreCount*float64(throttlePeriod)), p.readCPUTime()
	if allowedTime == 0 && !background.IsClosed(p.exited) {
		return fmt.Errorf("/proc has no CPU time of process %d", p.command.Process.Pid)
	}
	for periodEnd := time.Now(); periodEnd.Before(end) && sleepFor(ctx, time.Until(periodEnd)); {
		periodEnd, allowedTime = periodEnd.Add(throttlePeriod), min(allowedTime, p.readCPUTime())+quota
		for remaining := allowedTime - p.readCPUTime(); remaining > 0 && time.Now().Before(periodEnd); remaining = allowedTime - p.readCPUTime() {
			p.setPaused(false)
			time.Sleep(max(remaining/2, checkInterval))
		}
		p.setPaused(time.Now().Before(periodEnd))
	}
	return nil
}

// readCPUTime returns the sum of all threads, or 0 without /proc. /proc/PID/stat has a resolution of only 10 ms.
func (p *processInstance) readCPUTime() (total time.Duration) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.command.Process.Pid)) // The pattern is valid.
	for _, path := range paths {
		var threadTime time.Duration
		content, _ := os.ReadFile(path) // The thread may have exited.
		_, _ = fmt.Sscan(string(content), &threadTime)
		total += threadTime
	}
	return total
}
