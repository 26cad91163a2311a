package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// baselineSeconds of the light fleet alone precede the application's load.
	baselineSeconds = 40
	// The load starts at one transaction per initialRoundTrips mean round trips, and doubles
	// after each step. A step lasts stepRoundTrips, within the bounds in seconds.
	initialRoundTrips, stepRoundTrips = 40, 200
	minStepSeconds, maxStepSeconds    = 2, 20
	maxRisingStepCount                = 14
	// The overload and the recovery last whole steps, and at least these times.
	minOverloadSeconds, minRecoverySeconds = 12, 25
	// timeoutRoundTrips replaces defaultTimeout where it is longer.
	timeoutRoundTrips = 50

	// A kind lags if its answers are below sustainedShare of its arrivals. A rate at which one lags by
	// minSuspectedDeficit is repeated, for up to maxRepeatCount steps or until it lags by minDeficit in those.
	sustainedShare                                  = 0.8
	minSuspectedDeficit, minDeficit, maxRepeatCount = 2, 10, 4
)

// loadStep is an interval with a constant arrival rate of the application.
type loadStep struct {
	// start and end are seconds from the start of the warm-up.
	start, end int
	rate       float64
	// arrivalCounts and answerCounts are indexed by kind. An answer counts in the step in
	// which it is given, and commitCount counts those of transactions that write.
	arrivalCounts, answerCounts [maxKindCount]int
	commitCount                 int
}

// getMaxDeficit returns the most answers that a kind lacks in steps, among the kinds that lag.
func getMaxDeficit(steps ...loadStep) (maxDeficit int) {
	for kindIndex := range maxKindCount {
		var arrivalCount, answerCount int
		for _, step := range steps {
			arrivalCount, answerCount = arrivalCount+step.arrivalCounts[kindIndex], answerCount+step.answerCounts[kindIndex]
		}
		if float64(answerCount) < sustainedShare*float64(arrivalCount) {
			maxDeficit = max(maxDeficit, arrivalCount-answerCount)
		}
	}
	return maxDeficit
}

// isPastCapacity calls runStep, whose rate is constant, until it can tell whether that rate is past the capacity of some kind.
//
// One step cannot tell. A rare kind has too few arrivals in it. And the first step at a rate also
// lags by the growth of the running transactions, and by those that wait for a split or a combiner.
func isPastCapacity(runStep func() loadStep) bool {
	var repeats []loadStep
	deficit := getMaxDeficit(runStep())
	for deficit >= minSuspectedDeficit && len(repeats) < maxRepeatCount {
		repeats = append(repeats, runStep())
		if deficit = getMaxDeficit(repeats...); deficit >= minDeficit {
			return true
		}
	}
	return false
}

// loadRamp raises the load of an application past its capacity, and lowers it again.
type loadRamp struct {
	app *application

	mutex sync.Mutex
	steps []loadStep
	// steps[saturatedIndex] is the first step past capacity, and steps[recoveryIndex] the
	// first after the overload. Both are 0 if the load never passed the capacity.
	saturatedIndex, recoveryIndex int
}

// startRamp calls execute in a new goroutine for each arrival, and ends the load of d after the last step.
func (r *loadRamp) startRamp(ctx context.Context, d *driver, app *application, execute func(a arrival, kindIndex int, timeout time.Duration) Response) {
	r.app = app
	roundTrip, random := app.getMeanRoundTrip(), d.newRandom()
	stepSeconds := min(max(int((stepRoundTrips*roundTrip).Seconds()), minStepSeconds), maxStepSeconds)
	stepSeconds = max(stepSeconds, int(d.options.MinStepDuration.Seconds()))
	timeout := app.getTimeout()
	handleArrival := func(a arrival, kindIndex int) {
		r.updateCurrentStep(func(step *loadStep) { step.arrivalCounts[kindIndex]++ })
		if response := execute(a, kindIndex, timeout); response.ErrorClass == "" && time.Since(a.time) <= timeout {
			r.updateCurrentStep(func(step *loadStep) {
				if step.answerCounts[kindIndex]++; response.CommitTimestamp != 0 {
					step.commitCount++
				}
			})
		}
	}
	second := int(d.options.WarmUp.Seconds()) + baselineSeconds
	// runSteps holds rate for at least minSeconds, and returns the last step.
	runSteps := func(rate float64, minSeconds int) (last loadStep) {
		for end := second + minSeconds; second < end; second += stepSeconds {
			last = r.runStep(ctx, d, loadStep{start: second, end: second + stepSeconds, rate: rate}, random, handleArrival)
		}
		return last
	}
	d.tasks.Go(func() {
		defer d.endLoad()
		rate := 1 / (initialRoundTrips * roundTrip).Seconds()
		for index := 0; index < maxRisingStepCount; index, rate = index+1, 2*rate {
			if firstIndex := len(r.steps); isPastCapacity(func() loadStep { return runSteps(rate, stepSeconds) }) {
				runSteps(2*rate, max(minOverloadSeconds, 2*stepSeconds))
				r.saturatedIndex, r.recoveryIndex = firstIndex, len(r.steps)
				runSteps(rate/4, minRecoverySeconds) // Nothing that happens past the capacity lowers this load.
				return
			}
		}
	})
}

func (app *application) getMeanRoundTrip() time.Duration {
	return (app.minLatency + app.maxLatency) / 2
}

func (app *application) getTimeout() time.Duration {
	return max(defaultTimeout, timeoutRoundTrips*app.getMeanRoundTrip())
}

// plannedArrival is a transaction at offset seconds from the start of the warm-up.
type plannedArrival struct {
	offset    float64
	kindIndex int
}

// drawArrivals returns the arrivals of step, in order. Those of each kind are a Poisson process that is
// conditioned on its expected count. Chance would otherwise vary the load, and with it the goodput, between steps.
func (app *application) drawArrivals(step loadStep, random *rand.Rand) (arrivals []plannedArrival) {
	totalWeight := 0
	for _, kind := range app.kinds {
		totalWeight += kind.weight
	}
	duration := float64(step.end - step.start)
	for index, kind := range app.kinds {
		for range int(step.rate*duration*float64(kind.weight)/float64(totalWeight) + random.Float64()) {
			arrivals = append(arrivals, plannedArrival{float64(step.start) + duration*random.Float64(), index})
		}
	}
	slices.SortFunc(arrivals, func(first, second plannedArrival) int { return cmp.Compare(first.offset, second.offset) })
	return arrivals
}

// runStep sends the arrivals of step, and returns it with its counts.
func (r *loadRamp) runStep(ctx context.Context, d *driver, step loadStep, random *rand.Rand, handle func(a arrival, kindIndex int)) loadStep {
	r.mutex.Lock()
	r.steps = append(r.steps, step)
	r.mutex.Unlock()
	for _, planned := range r.app.drawArrivals(step, random) {
		d.sendArrival(random, planned.offset, func(a arrival) { handle(a, planned.kindIndex) })
	}
	sleepFor(ctx, time.Until(d.startTime.Add(time.Duration(step.end)*time.Second)))
	r.updateCurrentStep(func(current *loadStep) { step = *current })
	kindCount := len(r.app.kinds)
	d.reportStep("Application at %.1f/s until %d s: arrivals by kind %v, answers %v", step.rate, step.end, step.arrivalCounts[:kindCount], step.answerCounts[:kindCount])
	return step
}

func (r *loadRamp) updateCurrentStep(update func(*loadStep)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.steps[len(r.steps)-1])
}
