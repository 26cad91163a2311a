package scenario_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// snapshotStep is the index of a PUT of an OpenSnapshot that runs a round of the oracle.
type snapshotStep int

const (
	stepFirstAdvance snapshotStep = iota
	stepBeginRound
	stepRaiseFence
	stepSelectTimestamp
	stepLastAdvance
)

// fastReaderCase has a reader whose clock is ahead, and writers whose clocks are correct.
type fastReaderCase struct {
	offsets clockOffsets
	// During advanceStep, the last commit and then the clock of a reach the reader's time. During moveStep, the claim moves from a to b.
	advanceStep, moveStep snapshotStep
}

func (c *cluster) listClaimsOfFastReader(test fastReaderCase) []ledger.Entry {
	first, second, third := c.openInstance(), c.openInstance(), c.openInstance()
	reader := c.openClockedInstance(1, test.offsets)
	second.commitValues("b=" + absent)
	first.commitValues("a=claim")
	third.commitValues("c=1")
	advanceClock := func(key string) {
		_, err := reader.GetValue(c.t.Context(), key, ledger.AsOf(reader.GetTimestamp()))
		requireNoError(c.t, err)
	}
	matchHeadPut := c.matchHead(scenario.MethodPut, "b")
	matchers := map[snapshotStep]scenario.Matcher{
		stepBeginRound: matchOraclePut, stepRaiseFence: matchHeadPut, stepSelectTimestamp: matchOraclePut, stepLastAdvance: matchHeadPut,
	}
	nextPut, timestamps := reader.SuspendRequests(matchHeadPut), make(chan ledger.Timestamp, 1)
	go func() { timestamps <- reader.openSnapshot().GetTimestamp() }()
	for step := range test.moveStep + 1 {
		put := nextPut
		if <-put.GetMatched(); step == stepFirstAdvance {
			third.commitValues("c=2") // The call now needs a round.
		}
		switch step {
		case test.advanceStep:
			advanceClock("c")
			third.commitValues("c=3")
			advanceClock("a")
		case test.moveStep:
			first.commitValues("a=" + absent)
			second.commitValues("b=claim")
		default:
		}
		if step < test.moveStep {
			nextPut = reader.SuspendRequests(matchers[step+1])
		}
		put.ReleaseRequests()
	}
	return reader.listClaimsAt(<-timestamps)
}

func TestFastReaderSeesOneClaim(t *testing.T) {
	for lead := time.Duration(0); lead <= 2*time.Second; lead += 475 * time.Millisecond {
		offsets := clockOffsets{wall: lead, uncertainty: scenario.RoundTrip}
		for index, test := range []fastReaderCase{
			{offsets, stepFirstAdvance, stepSelectTimestamp},
			{offsets, stepBeginRound, stepLastAdvance},
			{clockOffsets{wall: lead, store: lead}, stepFirstAdvance, stepLastAdvance},
			{clockOffsets{wall: lead}, stepBeginRound, stepSelectTimestamp},
		} {
			t.Run(fmt.Sprintf("lead=%v/case=%d", lead, index), func(t *testing.T) {
				runScenario(t, threePartitions, func(c *cluster) {
					if claims := c.listClaimsOfFastReader(test); len(claims) > 1 {
						c.t.Errorf("the snapshot has %s, expected at most one claim", formatEntries(claims))
					}
				})
			})
		}
	}
}
