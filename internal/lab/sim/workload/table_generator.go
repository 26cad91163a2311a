package workload

import (
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
)

// The attributes are few, so that records compete for unique values.
var (
	uniqueAttributes = []string{checker.NoAttribute, "a", "b", "c", "d", "e"}
	groupAttributes  = []string{checker.NoAttribute, "x", "x", "y"}
)

// drawTableQuery returns a query of the table, of a whole index or of one index value.
func (g *generator) drawTableQuery() checker.Query {
	r := g.random
	query := checker.Query{Table: g.table, Reverse: r.DrawBool(0.3), Limit: DrawElement(r, 0, 0, 0, 1, 2)}
	if r.DrawBool(0.15) {
		return query
	}
	query.Index = DrawElement(r, allIndexes...)
	if g.schemaChangeRate == 0 || g.requestCount-g.remainingCount < oldSchemaRequestCount {
		query.Index = DrawElement(r, checker.IndexUnique, checker.IndexGroup)
	}
	if r.DrawBool(0.5) && query.Index.IsUnique() {
		query.Prefix = DrawElement(r, uniqueAttributes[1:]...)
	} else if r.DrawBool(0.5) && !query.Index.IsUnique() {
		query.Prefix = DrawElement(r, groupAttributes[1:]...)
	}
	return query
}

func (g *generator) drawRecordWrite() checker.Step {
	r := g.random
	step := checker.Step{
		Action: DrawElement(r, checker.ActionPut, checker.ActionPut, checker.ActionPut, checker.ActionInsert, checker.ActionDelete),
		Key:    g.drawKey(g.records), IsFirstRunOnly: r.DrawBool(g.firstRunOnlyRate),
	}
	if step.Action != checker.ActionDelete {
		step.Suffix = g.drawPadding() + "~" + DrawElement(r, uniqueAttributes...) + DrawElement(r, groupAttributes...)
	}
	return step
}

func (g *generator) drawPadding() string {
	if g.random.DrawBool(g.largeValueRate) {
		return strings.Repeat("_", largePaddingSize)
	}
	return ""
}

func (g *generator) newTableRequest(kind checker.Kind, index checker.Index) checker.Request {
	return checker.Request{Kind: kind, Steps: []checker.Step{{Action: checker.ActionGetRange, Query: checker.Query{Table: g.table, Index: index}}}}
}

func (g *generator) generateSchemaChange() checker.Request {
	kind := DrawElement(g.random, checker.KindBuildIndex, checker.KindBuildIndex, checker.KindBuildIndex, checker.KindDropIndex, checker.KindVerifyIndexes)
	return g.newTableRequest(kind, DrawElement(g.random, checker.IndexOnlineUnique, checker.IndexOnlineGroup))
}

// drawOldSchema reports whether request comes from a program that does not declare
// the online indexes. The early requests do, so that the table starts without them.
func (g *generator) drawOldSchema(request *checker.Request) bool {
	if g.tableRate == 0 || g.NeedsSlowFlips || slices.ContainsFunc(request.Steps, func(step checker.Step) bool { return step.Query.Index.IsOnline() }) {
		return false
	}
	return g.schemaChangeRate == 0 || g.requestCount-g.remainingCount < oldSchemaRequestCount || g.random.DrawBool(0.2)
}

// indexEntryPrefix starts the internal keys of all index entries.
const indexEntryPrefix = keyrange.TableNamespace + "x"

// generateIndexSkewRequest is a drop or build of an online index, or either half of a write skew.
// One half reads the index and writes a register, and the other reads a register and writes
// a record. The first requests only read the index, which may come to be read without locks.
func (g *generator) generateIndexSkewRequest() checker.Request {
	r, key := g.random, g.DrawRegister(g.random)
	maxSleepTime := 2 * time.Second
	switch number := g.requestCount - g.remainingCount - sharedWarmUpCount; {
	case number == 1-sharedWarmUpCount: // The writes of the catalog then leave the head of the entries shared.
		return checker.Request{Kind: checker.KindSplit, SplitKey: indexEntryPrefix, IsExactSplit: true}
	case number < 0 && number >= -6: // These readers outlast the drop.
		maxSleepTime = 10 * time.Second
	case number == -12 && r.DrawBool(0.6):
		return checker.Request{Kind: checker.KindMarkShared, SplitKey: indexEntryPrefix}
	case number == 0 || number > 0 && r.DrawBool(0.04):
		return g.newTableRequest(checker.KindDropIndex, checker.IndexOnlineGroup)
	case number > 0 && r.DrawBool(0.04):
		return g.newTableRequest(checker.KindBuildIndex, checker.IndexOnlineGroup)
	case number > 0 && r.DrawBool(0.5):
		return g.buildTransaction([]checker.Step{{Action: checker.ActionGet, Keys: []string{key}}, g.drawRecordWrite()})
	}
	return g.buildTransaction([]checker.Step{
		{Action: checker.ActionGetRange, Query: checker.Query{Table: g.table, Index: checker.IndexOnlineGroup, Prefix: DrawElement(r, groupAttributes[1:]...)}},
		{Action: checker.ActionSleep, Duration: r.DrawDuration(10*time.Millisecond, maxSleepTime)},
		{Action: checker.ActionPut, Key: key},
	})
}
