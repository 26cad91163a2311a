package workload

import (
	"slices"
	"strconv"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
)

const (
	defaultTimeout = 20 * time.Second
	// maxAdminTimeout bounds a call whose cost grows with the database.
	maxAdminTimeout = 4 * time.Second
	// largePaddingSize puts a value above the small choice of MaxInlineValueSize.
	largePaddingSize = 40
	// sharedWarmUpCount is the number of requests that precede the first write to
	// the shared key, so that the library comes to validate it without locks.
	sharedWarmUpCount = 30
	// oldSchemaRequestCount is the number of requests that precede the first use of an online index.
	oldSchemaRequestCount = 12
	// bulkWriteNumber is the number of the request that writes Profile.bulkKeyCount keys.
	bulkWriteNumber = 20
)

// generator makes the requests of one Profile from the responses so far. The
// Driver's mutex guards it.
type generator struct {
	*Profile
	random         Random
	remainingCount int

	// requestID and instance belong to the request that is being generated.
	// Generating may move it to another instance.
	requestID, instance int

	// hasRunningFullWrite keeps a second full write from aborting the first.
	hasRunningFullWrite bool

	lastEntries        map[string]checker.Entry
	logPositions       map[string]string
	timestamps         []uint64
	idempotentRequests []checker.Request
	// tokens and cursors are the requests that continue earlier ones.
	tokens, cursors []checker.Request
	consumerGroups  []*consumerGroup
}

type generateFunction func(*generator) checker.Request

var writeGenerators = []weighted[generateFunction]{
	{(*generator).generateBlindTransaction, 3},
	{(*generator).generateSingleWrite, 2},
	{(*generator).generateReadWriteTransaction, 4},
	{(*generator).generateMixedTransaction, 3},
	{(*generator).generateHotClosure, 1},
	{(*generator).generateHotAndColdWrite, 2},
}

var readGenerators = []weighted[generateFunction]{
	{(*generator).generateReadTransaction, 5},
	{(*generator).generateReadTransaction, 3},
	{(*generator).generateGroupRead, 2},
	{(*generator).generateDependentRead, 2},
	{(*generator).generateGetEntry, 3},
	{(*generator).generateGetRange, 2},
	{(*generator).generateLogPage, 2},
	{(*generator).generateListPage, 4},
	{(*generator).generateScanEntries, 2},
	{(*generator).generateScanHistory, 1},
	{(*generator).generateWait, 0.5},
}

func (g *generator) generateRequest() checker.Request {
	if g.random.DrawBool(g.firstInstanceRate) {
		g.instance = 0
	}
	var request checker.Request
	switch r := g.random; {
	case len(g.tokens) > 0 && r.DrawBool(0.1):
		request = DrawElement(r, g.tokens...)
	case len(g.cursors) > 0 && r.DrawBool(0.15):
		index := r.IntN(len(g.cursors))
		// A cursor that stays is continued again, after more commits.
		if request = g.cursors[index]; r.DrawBool(0.4) {
			g.cursors = slices.Delete(g.cursors, index, index+1)
		}
	case len(g.idempotentRequests) > 0 && r.DrawBool(g.idempotencyRate/2):
		request = g.generateRepetition()
	case g.bulkKeyCount > 0 && g.requestCount-g.remainingCount == bulkWriteNumber:
		request = g.generateBulkWrite()
	case g.sharedReadRate > 0 && g.requestCount-g.remainingCount > sharedWarmUpCount && r.DrawBool(0.1):
		request = checker.Request{Kind: checker.KindTransaction, Steps: []checker.Step{{Action: checker.ActionPut, Key: g.sharedKey}}}
		request.Steps = g.appendWriteSteps(request.Steps, DrawElement(r, 0, 0, 1))
	case r.DrawBool(g.adminRate):
		request = checker.Request{
			Kind:        DrawElement(r, checker.KindCollectGarbage, checker.KindCollectGarbage, checker.KindVerify),
			IsFullSweep: r.DrawBool(0.5), Timeout: maxAdminTimeout,
		}
	case r.DrawBool(g.splitRate):
		request = checker.Request{Kind: checker.KindSplit, SplitKey: g.drawSplitKey()}
	case r.DrawBool(g.mergeRate):
		request = checker.Request{Kind: checker.KindMerge, SplitKey: g.drawSplitKey()}
	case g.tableRate > 0 && g.requestCount-g.remainingCount > oldSchemaRequestCount && r.DrawBool(g.schemaChangeRate):
		request = g.generateSchemaChange()
	case r.DrawBool(g.writeRequestRate):
		request = drawWeighted(r, g.writeGenerators)(g)
	default:
		request = drawWeighted(r, g.readGenerators)(g)
	}
	if slices.ContainsFunc(request.Steps, func(step checker.Step) bool { return step.Action == checker.ActionMerge }) &&
		!hasMergeFunction(g.instance) {
		g.instance--
	}
	request.HasOldSchema = g.drawOldSchema(&request)
	if request.Timeout == 0 {
		request.Timeout = defaultTimeout
		if g.random.DrawBool(g.shortTimeoutRate) {
			request.Timeout = g.random.DrawDuration(10*time.Millisecond, time.Second)
		}
	}
	return request
}

func (g *generator) recordResponse(request *checker.Request, response *checker.Response) {
	if request.Kind == checker.KindTransaction {
		g.hasRunningFullWrite = false
	}
	if response.Commit.Timestamp != 0 {
		g.timestamps = append(g.timestamps, response.Commit.Timestamp)
	}
	if request.Kind == checker.KindTransaction && response.Status == checker.StatusUnknown {
		g.tokens = append(g.tokens, checker.Request{Kind: checker.KindResolveToken, ParentID: request.ID, Continuation: response.Continuation})
	}
	if response.Status != checker.StatusOK {
		return
	}
	if request.Kind == checker.KindListPage && response.Continuation != "" {
		g.cursors = append(g.cursors, checker.Request{
			Kind: checker.KindListPage, Steps: request.Steps, ParentID: request.ID, Continuation: response.Continuation,
		})
	}
	for stepIndex, entries := range response.Reads {
		step := &request.Steps[stepIndex]
		if step.Action == checker.ActionPut {
			value := checker.FormatValue(request.ID, response.RunIndex, stepIndex, step.Suffix)
			g.lastEntries[step.Key] = checker.Entry{Value: value, Timestamp: response.Commit.Timestamp}
		}
		for _, entry := range entries {
			if entry.Timestamp >= g.lastEntries[entry.Key].Timestamp {
				g.lastEntries[entry.Key] = entry
			}
			if step.Action == checker.ActionGetRange && !step.Query.Reverse {
				g.logPositions[step.Query.Prefix] = entry.Key
			}
		}
	}
}

func (g *generator) drawKey(keys []string) string {
	if g.random.DrawBool(g.hotKeyRate) {
		return keys[0]
	}
	return DrawElement(g.random, keys...)
}

func (g *generator) drawReadKey() string {
	switch r := g.random; {
	case r.DrawBool(g.sharedReadRate / 4):
		return g.sharedKey
	case r.DrawBool(0.15):
		return g.drawKey(g.counters)
	default:
		return g.drawKey(g.registers)
	}
}

// drawSplitKey returns an internal key in a partition that the profile uses.
func (g *generator) drawSplitKey() string {
	switch r := g.random; {
	case r.DrawBool(g.tableRate):
		return keyrange.TableNamespace + string(rune('a'+r.IntN(26)))
	case r.DrawBool(0.15):
		return keyrange.StatusNamespace + string(rune(r.IntN(128)))
	default:
		return keyrange.UserNamespace + g.drawReadKey()
	}
}

// drawKeyOrRecord is drawReadKey for calls that also exist on tables.
func (g *generator) drawKeyOrRecord() string {
	if g.random.DrawBool(g.tableRate) {
		return g.drawKey(g.records)
	}
	return g.drawReadKey()
}

func (g *generator) drawQuery() checker.Query {
	if g.random.DrawBool(g.tableRate) {
		return g.drawTableQuery()
	}
	return g.drawKeyQuery()
}

func (g *generator) drawKeyQuery() checker.Query {
	r := g.random
	query := checker.Query{Prefix: g.prefix, Reverse: r.DrawBool(0.3), Limit: DrawElement(r, 0, 0, 1, 2, 4)}
	first, second := g.drawReadKey(), g.drawReadKey()
	switch r.IntN(6) {
	case 0:
		query.Prefix = first[:len(g.prefix)+2]
	case 1:
		query.Prefix = g.drawKey(g.logs)
	case 2:
		query.Start, query.End = min(first, second), max(first, second)+"\x00"
	case 3:
		query.After = first
	}
	return query
}

func (g *generator) drawReadStep() checker.Step {
	if g.random.DrawBool(g.rangeReadRate) {
		return checker.Step{Action: checker.ActionGetRange, Query: g.drawQuery()}
	}
	if g.random.DrawBool(g.tableRate) {
		return DrawElement(g.random, checker.Step{Action: checker.ActionGetRange, Query: g.drawTableQuery()},
			checker.Step{Action: checker.ActionGet, Keys: []string{g.drawKey(g.records), g.drawKey(g.records)}})
	}
	step := checker.Step{Action: checker.ActionGet}
	for range DrawElement(g.random, 1, 1, 2, 3) {
		step.Keys = append(step.Keys, g.drawReadKey())
	}
	step.IsValueOnly = len(step.Keys) == 1 && g.random.DrawBool(0.3)
	return step
}

// appendReadSteps adds reads, some of them followed by a sleep.
func (g *generator) appendReadSteps(steps []checker.Step, count int) []checker.Step {
	for range count {
		steps = append(steps, g.drawReadStep())
		if g.random.DrawBool(g.sleepRate) {
			steps = append(steps, checker.Step{Action: checker.ActionSleep, Duration: g.random.DrawDuration(10*time.Millisecond, time.Second)})
		}
	}
	return steps
}

// appendWriteSteps adds writes. A second write to one key is a delete only if the
// first was unconditional, so that a commit's effect shows which conditions held.
func (g *generator) appendWriteSteps(steps []checker.Step, count int) []checker.Step {
	r := g.random
	for range count {
		step := checker.Step{Action: drawWeighted(r, g.writeActions), Key: g.drawKey(g.registers), IsFirstRunOnly: r.DrawBool(g.firstRunOnlyRate)}
		switch step.Action {
		case checker.ActionMerge:
			step.Key = g.registers[slices.Index(g.registers, step.Key)&^1]
		case checker.ActionCompareAndSet:
			step.Expected = g.lastEntries[step.Key].Value
		case checker.ActionAppend:
			step.Key = g.drawKey(g.logs)
		case checker.ActionAdd:
			// The delta is unique, so that a counter's history identifies its writers.
			step.Key, step.Delta = g.drawKey(g.counters), DrawElement[int64](r, 1, 1, -1)*int64(g.requestID*100+len(steps))
			step.Bound = DrawElement(r, 0, 0, int64(g.requestID*200))
		case checker.ActionDelete:
			if r.DrawBool(0.1) {
				step.Key = g.drawKey(g.counters)
			}
		default:
		}
		// A merge refuses an external value, so the registers at even indexes have none.
		if slices.Index(g.registers, step.Key)&1 == 1 {
			step.Suffix = g.drawPadding()
		}
		if r.DrawBool(g.tableRate) {
			step = g.drawRecordWrite()
		}
		isConditional := func(other checker.Step) bool { return other.Key == step.Key && other.Action != checker.ActionPut }
		if step.Action != checker.ActionDelete || !slices.ContainsFunc(steps, isConditional) {
			steps = append(steps, step)
		}
	}
	return steps
}

func (g *generator) drawStepCount() int { return g.random.DrawInt(1, g.maxStepCount) }

// buildTransaction adds the options that any transaction can have.
func (g *generator) buildTransaction(steps []checker.Step) checker.Request {
	r := g.random
	if r.DrawBool(g.sharedReadRate) {
		steps = slices.Insert(steps, 0, checker.Step{Action: checker.ActionGet, Keys: []string{g.sharedKey}})
	}
	request := checker.Request{Kind: checker.KindTransaction, Steps: steps}
	if r.DrawBool(g.closureFailureRate) {
		request.ClosureExit = DrawElement(r, checker.ExitError, checker.ExitError, checker.ExitError, checker.ExitPanic)
	} else if r.DrawBool(g.idempotencyRate) {
		g.addIdempotencyKey(&request)
	}
	return request
}

func (g *generator) generateBlindTransaction() checker.Request {
	return g.buildTransaction(g.appendWriteSteps(nil, 1+g.drawStepCount()))
}

func (g *generator) generateSingleWrite() checker.Request {
	return g.buildTransaction(g.appendWriteSteps(nil, 1))
}

// generateFullWrite writes every register, so that any two keys reveal a partial commit.
func (g *generator) generateFullWrite() checker.Request {
	if g.hasRunningFullWrite {
		return g.generateSlowRead()
	}
	g.hasRunningFullWrite = true
	var steps []checker.Step
	for _, key := range g.registers {
		steps = append(steps, checker.Step{Action: checker.ActionPut, Key: key})
	}
	return g.buildTransaction(steps)
}

// generateBulkWrite writes more keys than a default page holds, so that a range read without a limit can be incomplete.
func (g *generator) generateBulkWrite() checker.Request {
	request := checker.Request{Kind: checker.KindTransaction}
	for index := range g.bulkKeyCount {
		step := checker.Step{Action: checker.ActionPut, Key: g.prefix + "bulk/" + strconv.Itoa(index)}
		if g.tableRate > 0 {
			step.Key, step.Suffix = g.table+"bulk"+strconv.Itoa(index), checker.NoAttribute+"x"
		}
		request.Steps = append(request.Steps, step)
	}
	return request
}

// generateFullListing reads every partition of the profile, in one page or two.
func (g *generator) generateFullListing() checker.Request {
	query := checker.Query{Prefix: g.prefix, Reverse: g.random.DrawBool(0.3), Limit: DrawElement(g.random, 0, len(g.registers)/2)}
	kind := DrawElement(g.random, checker.KindListPage, checker.KindListPage, checker.KindScanEntries, checker.KindGetRange)
	return checker.Request{Kind: kind, Steps: []checker.Step{{Action: checker.ActionGetRange, Query: query}}}
}

func (g *generator) generateReadWriteTransaction() checker.Request {
	return g.buildTransaction(g.appendWriteSteps(g.appendReadSteps(nil, g.drawStepCount()), g.drawStepCount()))
}

// generateMixedTransaction interleaves reads and writes, and may have no write.
func (g *generator) generateMixedTransaction() checker.Request {
	var steps []checker.Step
	for range 1 + g.drawStepCount() {
		steps = DrawElement(g.random, g.appendReadSteps, g.appendWriteSteps)(steps, 1)
	}
	return g.buildTransaction(steps)
}

// generateHotAndColdWrite writes keys that never conflict in one partition, which
// becomes hot, and in some transactions one key that is probably in another.
func (g *generator) generateHotAndColdWrite() checker.Request {
	steps := []checker.Step{{Action: checker.ActionAppend, Key: g.logs[0]}}
	if g.random.DrawBool(0.2) {
		steps = g.appendReadSteps(steps, 1)
	}
	return g.buildTransaction(g.appendWriteSteps(steps, DrawElement(g.random, 0, 1, 1)))
}

// generateHotClosure reads and rewrites one key, mostly in one instance.
func (g *generator) generateHotClosure() checker.Request {
	if g.random.DrawBool(0.8) {
		g.instance = 0
	}
	key := g.registers[0]
	steps := []checker.Step{{Action: checker.ActionGet, Keys: []string{key}, IsValueOnly: g.random.DrawBool(0.9)}, {Action: checker.ActionPut, Key: key}}
	return g.buildTransaction(g.appendWriteSteps(steps, DrawElement(g.random, 0, 0, 0, 1)))
}

// generateContendedRewrite reads and rewrites one key, among other reads and writes in any order.
func (g *generator) generateContendedRewrite() checker.Request {
	r, key := g.random, g.registers[0]
	steps := append(g.appendReadSteps(nil, r.IntN(2)), checker.Step{Action: checker.ActionGet, Keys: []string{key}, IsValueOnly: r.DrawBool(0.3)})
	steps = append(g.appendReadSteps(steps, r.IntN(2)), checker.Step{Action: checker.ActionPut, Key: key})
	return g.buildTransaction(g.appendWriteSteps(steps, r.IntN(3)))
}

// buildRead adds the options that any read can have.
func (g *generator) buildRead(kind checker.Kind, steps ...checker.Step) checker.Request {
	request := checker.Request{Kind: kind, Steps: steps}
	if r := g.random; len(g.timestamps) > 0 && r.DrawBool(g.asOfRate) {
		request.AsOf, request.IsFutureRead = g.drawTimestamp(), r.DrawBool(0.3)
		if request.IsFutureRead {
			request.AsOf += uint64(r.DrawDuration(100*time.Millisecond, DrawElement(r, 5*time.Second, 9*time.Hour)).Microseconds())
		}
	} else if r.DrawBool(g.stalenessRate) {
		request.MaxStaleness = r.DrawDuration(10*time.Millisecond, 3*time.Second)
	}
	return request
}

// drawTimestamp returns a commit timestamp, mostly a recent one, or its predecessor.
func (g *generator) drawTimestamp() uint64 {
	recent := g.timestamps[max(0, len(g.timestamps)-DrawElement(g.random, 1, 3, 1000)):]
	return DrawElement(g.random, recent...) - g.random.Uint64N(2)
}

func (g *generator) generateReadTransaction() checker.Request {
	return g.buildRead(checker.KindReadTransaction, g.appendReadSteps(nil, 1+g.drawStepCount())...)
}

// generateSlowRead pins one head, and reads its other keys after a sleep.
func (g *generator) generateSlowRead() checker.Request {
	return checker.Request{Kind: checker.KindReadTransaction, Steps: []checker.Step{
		{Action: checker.ActionGet, Keys: []string{g.DrawRegister(g.random)}},
		{Action: checker.ActionSleep, Duration: g.random.DrawDuration(200*time.Millisecond, 2*time.Second)},
		{Action: checker.ActionGetRange, Query: checker.Query{Prefix: g.prefix}},
	}}
}

// generateDependentRead reads two keys and sleeps. Only if one of them changes meanwhile, its rerun reads two more, mostly their successors.
func (g *generator) generateDependentRead() checker.Request {
	r, keys := g.random, slices.Sorted(slices.Values(g.registers))
	first, second := r.IntN(len(keys)-1), r.IntN(len(keys)-1)
	return checker.Request{Kind: checker.KindReadTransaction, Steps: []checker.Step{
		{Action: checker.ActionGet, Keys: []string{keys[first], keys[second]}},
		{Action: checker.ActionSleep, Duration: r.DrawDuration(200*time.Millisecond, 2*time.Second), IsFirstRunOnly: true},
		{Action: checker.ActionGet, Keys: []string{keys[first+1], DrawElement(r, keys[second+1], g.DrawRegister(r))}, IsRerunOnly: true},
	}}
}

func (g *generator) generateGetEntry() checker.Request {
	return g.buildRead(checker.KindGetEntry, checker.Step{Action: checker.ActionGet, Keys: []string{g.drawKeyOrRecord()}})
}

func (g *generator) generateGetRange() checker.Request {
	return g.buildRead(checker.KindGetRange, checker.Step{Action: checker.ActionGetRange, Query: g.drawQuery()})
}

// drawGroupQuery selects adjacent keys, which one head is likely to own.
func (g *generator) drawGroupQuery() checker.Query {
	return checker.Query{Prefix: DrawElement(g.random, g.registers...)[:len(g.prefix)+len("a/r")], Reverse: g.random.DrawBool(0.3)}
}

func (g *generator) generateGroupRead() checker.Request {
	return checker.Request{Kind: checker.KindReadTransaction, Steps: []checker.Step{{Action: checker.ActionGetRange, Query: g.drawGroupQuery()}}}
}

func (g *generator) generateGroupListing() checker.Request {
	query := g.drawGroupQuery()
	query.Limit = 1
	return checker.Request{Kind: checker.KindListPage, Steps: []checker.Step{{Action: checker.ActionGetRange, Query: query}}}
}

// generateLogPage is a consumer that pages through appends by last key.
func (g *generator) generateLogPage() checker.Request {
	log := g.drawKey(g.logs)
	query := checker.Query{Prefix: log, After: g.logPositions[log], Limit: DrawElement(g.random, 0, 2)}
	return checker.Request{Kind: g.logPageKind, Steps: []checker.Step{{Action: checker.ActionGetRange, Query: query}}}
}

func (g *generator) generateListPage() checker.Request {
	query := g.drawQuery()
	query.Limit = DrawElement(g.random, 1, 2, 3, 8)
	return g.buildRead(checker.KindListPage, checker.Step{Action: checker.ActionGetRange, Query: query})
}

func (g *generator) generateScanEntries() checker.Request {
	return g.buildRead(checker.KindScanEntries, checker.Step{Action: checker.ActionGetRange, Query: g.drawQuery()})
}

func (g *generator) generateScanHistory() checker.Request {
	r := g.random
	query := checker.Query{Reverse: r.DrawBool(0.5), Limit: DrawElement(r, 0, 0, 1, 3)}
	request := checker.Request{Kind: checker.KindScanHistory, Steps: []checker.Step{{Key: g.drawKeyOrRecord(), Query: query}}}
	if len(g.timestamps) > 0 && r.DrawBool(0.4) {
		request.AfterTimestamp = g.drawTimestamp()
	}
	return request
}

func (g *generator) generateWait() checker.Request {
	request := checker.Request{Timeout: g.random.DrawDuration(300*time.Millisecond, 2*time.Second)}
	if g.random.DrawBool(0.3) {
		query := g.drawKeyQuery()
		query.Limit = 0
		request.Kind, request.Steps = checker.KindWaitForChange, []checker.Step{{Action: checker.ActionGetRange, Query: query}}
		return request
	}
	request.Kind, request.Steps = checker.KindWaitUntil, g.appendReadSteps(nil, g.drawStepCount())
	if len(g.timestamps) > 0 {
		request.AfterTimestamp = g.timestamps[len(g.timestamps)-1]
	}
	return request
}
