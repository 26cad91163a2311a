package bench

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// A drawn phase is followed by one without faults, which is as long as the target for its recovery.
const drawnPhaseDuration, calmPhaseDuration = 10 * time.Second, maxRecoverySeconds * time.Second

// addRandomPhases appends RandomPhaseCount pairs of phases, which the seed determines, and sets that count to 0.
func (o *Options) addRandomPhases() error {
	random := rand.New(rand.NewPCG(o.Seed, 0))
	for ; o.RandomPhaseCount > 0; o.RandomPhaseCount-- {
		faults := drawFaults(random, o)
		name := fmt.Sprintf("%d-%s", len(o.Phases)+1, strings.NewReplacer("=", "", ",", "_").Replace(faults))
		if err := o.Phases.Set(fmt.Sprintf("%v,name=%.64s,%s", drawnPhaseDuration, name, faults)); err != nil {
			return err
		}
		if err := o.Phases.Set(calmPhaseDuration.String()); err != nil {
			return err
		}
	}
	return nil
}

// drawFaults returns the fields of a phase with a fault of some instances, one of the store, and a change of the fleet or its load.
func drawFaults(random *rand.Rand, o *Options) string {
	drawNumber := func(minimum, maximum int) int { return minimum + random.IntN(maximum-minimum+1) }
	fewPercent, zonePercent, latencyFactor := drawNumber(2, 10), drawNumber(10, 33), drawNumber(2, 5)
	instanceFaults := []string{
		fmt.Sprintf("freeze=%d", fewPercent), fmt.Sprintf("no-put=%d", fewPercent),
		fmt.Sprintf("slow-store=%d", fewPercent), fmt.Sprintf("slow-zone=%d", zonePercent),
	}
	if o.UsesPeers {
		instanceFaults = append(instanceFaults, fmt.Sprintf("freeze=%d,owners", fewPercent), fmt.Sprintf("flap=%d,owners", fewPercent), fmt.Sprintf("peer-cut=%d", zonePercent))
	}
	storeFaults := []string{
		fmt.Sprintf("refusals=%d", drawNumber(1, 3)), fmt.Sprintf("latency=%dms-%dms", 20*latencyFactor, 80*latencyFactor),
		fmt.Sprintf("bucket-limit=%.3g", max(o.Scale*float64(drawNumber(10, 20))/10, 0.001)),
	}
	changes := []string{fmt.Sprintf("kill=%d", drawNumber(2, 20)), fmt.Sprintf("roll=%d", drawNumber(3, 10)), fmt.Sprintf("load=1.%d", drawNumber(1, 9))}
	var fields []string
	for _, choices := range [][]string{instanceFaults, storeFaults, changes} {
		fields = append(fields, choices[random.IntN(len(choices))])
	}
	return strings.Join(fields, ",")
}
