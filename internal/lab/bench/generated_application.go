package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
)

// Bounds of a generated application.
const (
	maxTableCount, maxIndexCount, maxKindCount = 5, 4, 5
	maxTransactionKeyCount                     = 300
	minValueSize, maxValueSize                 = 64, 16 << 10
	minTableRecordCount, maxTableRecordCount   = 20, 5000
	// maxTableSize bounds the bytes of a table's initial values.
	maxTableSize = 2 << 20

	maxHandleLifetime = 10 * time.Second
)

// action is what one step of a generated transaction does.
type action string

const (
	actionInsert action = "insert"
	// actionUpdate reads and rewrites initial records.
	actionUpdate action = "update"
	// actionDelete reads initial records, deletes those that exist and inserts the others again.
	actionDelete action = "delete"
	actionAdd    action = "add"
	actionRange  action = "range"
)

// application is what a seed of the workload generated determines.
type application struct {
	tables        []tableShape
	kinds         []transactionKind
	instanceCount int
	// lifetime, unless it is 0, is how long a database handle accepts transactions.
	lifetime time.Duration
	// skipsClose makes such a handle exit without finishing its background work.
	skipsClose             bool
	minLatency, maxLatency time.Duration
}

type tableShape struct {
	// The initial records have the keys 0 to recordCount-1.
	recordCount, counterCount, valueSize int
	// skew is the Zipf exponent of the records and of the counters.
	skew              float64
	hasOrderedInserts bool
	indexes           []indexShape
}

type indexShape struct {
	// cardinality is 0 for a unique index.
	cardinality int
	// isStable means that an update keeps the record's value in the index.
	isStable bool
}

type transactionKind struct {
	name   string
	weight int
	steps  []stepShape
}

type stepShape struct {
	action               action
	tableIndex, keyCount int
	// indexNumber is the index that actionRange reads, from 1, or 0 for the table itself.
	indexNumber int
}

func (k transactionKind) isReadOnly() bool {
	return !slices.ContainsFunc(k.steps, func(step stepShape) bool { return step.action != actionRange })
}

// drawLogUniform returns an integer from minimum to maximum whose logarithm is uniform.
func drawLogUniform(random *rand.Rand, minimum, maximum int) int {
	return min(maximum, int(float64(minimum)*math.Pow(float64(maximum+1)/float64(minimum), random.Float64())))
}

func drawApplication(seed uint64) *application {
	random := rand.New(rand.NewPCG(dataset.HashNumbers(seed), seed))
	app := &application{instanceCount: drawLogUniform(random, 2, 100)}
	if random.IntN(3) == 0 {
		app.lifetime, app.skipsClose = time.Duration(drawLogUniform(random, 100, int(maxHandleLifetime.Milliseconds())))*time.Millisecond, random.IntN(2) == 0
	}
	maxLatency := drawLogUniform(random, 2, 400)
	app.minLatency, app.maxLatency = time.Duration(max(1, maxLatency/(2+random.IntN(7))))*time.Millisecond, time.Duration(maxLatency)*time.Millisecond
	for range 1 + random.IntN(maxTableCount) {
		app.tables = append(app.tables, drawTable(random))
	}
	actions := []action{actionInsert, actionUpdate, actionDelete, actionAdd, actionRange}
	for kindIndex := range 2 + random.IntN(maxKindCount-1) {
		kind, stepCount := transactionKind{name: fmt.Sprint("kind_", kindIndex), weight: 1 + random.IntN(4)}, drawLogUniform(random, 1, 3)
		keyCount := drawLogUniform(random, 1, maxTransactionKeyCount)
		for stepIndex := range stepCount {
			step := stepShape{action: actions[random.IntN(len(actions))], tableIndex: random.IntN(len(app.tables)), keyCount: max(1, keyCount/stepCount)}
			if kindIndex+stepIndex == 0 {
				step.action = actionUpdate // Its conflicts give the application a finite capacity on any store.
			}
			if step.action == actionRange {
				step.indexNumber = random.IntN(len(app.tables[step.tableIndex].indexes) + 1)
			}
			kind.steps = append(kind.steps, step)
		}
		app.kinds = append(app.kinds, kind)
	}
	return app
}

func drawTable(random *rand.Rand) tableShape {
	shape := tableShape{
		valueSize: drawLogUniform(random, minValueSize, maxValueSize), counterCount: drawLogUniform(random, 1, 1000),
		skew: float64(random.IntN(13)) / 10, hasOrderedInserts: random.IntN(2) == 0,
	}
	shape.recordCount = min(drawLogUniform(random, minTableRecordCount, maxTableRecordCount), maxTableSize/shape.valueSize)
	for range random.IntN(maxIndexCount + 1) {
		index := indexShape{isStable: random.IntN(2) == 0}
		if random.IntN(4) > 0 {
			index.cardinality = drawLogUniform(random, 1, 100_000)
		}
		shape.indexes = append(shape.indexes, index)
	}
	return shape
}

// hasDeletes reports whether an initial record of a table can be absent.
func (app *application) hasDeletes(tableIndex int) bool {
	return slices.ContainsFunc(app.kinds, func(kind transactionKind) bool {
		return slices.ContainsFunc(kind.steps, func(step stepShape) bool { return step.action == actionDelete && step.tableIndex == tableIndex })
	})
}

// String returns the shape on one line, in the notation of docs/benchmarks/workloads.md.
func (app *application) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "store %v-%v, %d instances", app.minLatency, app.maxLatency, app.instanceCount)
	if app.lifetime > 0 {
		fmt.Fprintf(&text, " (lifetime %v, close=%t)", app.lifetime, !app.skipsClose)
	}
	for tableIndex, shape := range app.tables {
		fmt.Fprintf(&text, "; t%d %dx%dB zipf %g", tableIndex, shape.recordCount, shape.valueSize, shape.skew)
		for _, index := range shape.indexes {
			cardinality := fmt.Sprint(index.cardinality)
			if index.cardinality == 0 {
				cardinality = "unique"
			}
			if index.isStable {
				cardinality += " stable"
			}
			fmt.Fprintf(&text, " [%s]", cardinality)
		}
	}
	for _, kind := range app.kinds {
		fmt.Fprintf(&text, "; %s*%d", kind.name, kind.weight)
		for _, step := range kind.steps {
			fmt.Fprintf(&text, " %s(%d of t%d", step.action, step.keyCount, step.tableIndex)
			switch shape := app.tables[step.tableIndex]; {
			case step.indexNumber > 0:
				fmt.Fprintf(&text, " index %d", step.indexNumber)
			case step.action == actionAdd:
				fmt.Fprintf(&text, ", %d counters", shape.counterCount)
			case step.action == actionInsert && shape.hasOrderedInserts:
				text.WriteString(", ordered")
			}
			text.WriteString(")")
		}
	}
	return text.String()
}
