package scenario_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// openWriterWithoutOracle returns an instance that commits like an earlier release: no oracle fence refuses it, and it knows no floor.
func (c *cluster) openWriterWithoutOracle() *instance {
	unrelated := newCluster(c.t, memstore.NewStore()).operator.getResolver().Partitions.Oracle
	unrelated.ObserveVersion(math.MaxUint32)
	writer := c.openInstance()
	writer.getResolver().Partitions.Oracle = unrelated
	return writer
}

// snapshotStep is the index of a PUT of an OpenSnapshot that runs a round of the oracle.
type snapshotStep int

const (
	stepFirstAdvance snapshotStep = iota
	stepBeginRound
	stepRaiseFence
	stepSelectTimestamp
	stepLastAdvance
)

// fastReaderCase has a reader whose clock is ahead, and writers without the oracle whose clocks are correct.
type fastReaderCase struct {
	offsets clockOffsets
	// During advanceStep, the last commit and then the clock of a reach the reader's time. During moveStep, the claim moves from a to b.
	advanceStep, moveStep snapshotStep
}

func (c *cluster) listClaimsOfFastReader(test fastReaderCase) []ledger.Entry {
	first, second, third := c.openWriterWithoutOracle(), c.openWriterWithoutOracle(), c.openWriterWithoutOracle()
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

func TestFastReaderSeesOneClaimOfWritersWithoutOracle(t *testing.T) {
	for lead := time.Duration(0); lead <= 2*time.Second; lead += 250 * time.Millisecond {
		offsets := clockOffsets{wall: lead, uncertainty: scenario.RoundTrip}
		for _, test := range []fastReaderCase{{offsets, stepFirstAdvance, stepSelectTimestamp}, {offsets, stepBeginRound, stepLastAdvance}} {
			t.Run(fmt.Sprintf("lead=%v/moveStep=%d", lead, test.moveStep), func(t *testing.T) {
				runScenario(t, threePartitions, func(c *cluster) {
					if claims := c.listClaimsOfFastReader(test); len(claims) > 1 {
						c.t.Errorf("the snapshot has %s, expected at most one claim", formatEntries(claims))
					}
				})
			})
		}
	}
}

func TestEveryFastReaderSeesOneClaimOfWritersWithoutOracle(t *testing.T) {
	const lead = 1900 * time.Millisecond
	for name, test := range map[string]fastReaderCase{
		"the store's time shows no lead":             {clockOffsets{wall: lead, store: lead}, stepFirstAdvance, stepLastAdvance},
		"other reads advance heads during the round": {clockOffsets{wall: lead}, stepBeginRound, stepSelectTimestamp},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				bug := knownbug.ExpectFailure(c.t, "fast-reader-beside-earlier-release")
				if claims := c.listClaimsOfFastReader(test); len(claims) > 1 {
					bug.Errorf("the snapshot has %s, expected at most one claim", formatEntries(claims))
				}
			})
		})
	}
}
