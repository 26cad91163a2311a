package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
)

const (
	// The load is on activeGroupCount groups. Each groupInterval, a new one replaces the oldest.
	activeGroupCount = 8
	groupInterval    = 6 * time.Second
	// emptiedGroupRank selects, from the oldest, the group whose registers are only deleted, so that their partitions merge.
	emptiedGroupRank = 1
	requestTimeout   = 3 * time.Second
	burstInterval    = 400 * time.Millisecond
)

func countGroups(duration time.Duration) int {
	return int(duration/groupInterval) + activeGroupCount + 1
}

// listBoundaries gives each group four partitions of registers, and one for its log and counter.
// With needsSplits, half of the groups before the last share the partition of a lower one instead.
func listBoundaries(groupCount int, needsSplits bool) (boundaries []string) {
	for groupIndex := range groupCount {
		if needsSplits && groupIndex%activeGroupCount >= activeGroupCount/2 && groupIndex < groupCount-1 {
			continue
		}
		group := formatGroup(groupIndex)
		boundaries = append(boundaries, group, group+familyRegister+"2", group+familyRegister+"4", group+familyRegister+"6", group+"/l")
	}
	return boundaries
}

// generator draws requests. Some of their arguments come from earlier responses.
type generator struct {
	mutex  sync.Mutex
	random *rand.Rand
	// knownValues has the last known tag of each register, and the last key that was read from each log.
	knownValues   map[string]string
	lastTimestamp ledger.Timestamp
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func (g *generator) drawChance(percent int) bool { return g.random.IntN(100) < percent }

// drawKeys returns count distinct keys with prefix.
func (g *generator) drawKeys(prefix string, count int) []string {
	keys := listKeys(prefix)
	g.random.Shuffle(len(keys), func(first, second int) { keys[first], keys[second] = keys[second], keys[first] })
	return keys[:count]
}

func (g *generator) drawRequest(elapsed time.Duration) Request {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	oldestIndex, rank := int(elapsed/groupInterval), g.random.IntN(activeGroupCount)
	group := formatGroup(oldestIndex + rank)
	if g.drawChance(55) {
		return g.drawRead(group, formatGroup(oldestIndex+g.random.IntN(activeGroupCount)))
	}
	request := Request{Kind: kindTransaction, Timeout: g.drawTimeout()}
	g.drawTransaction(&request, group, rank == emptiedGroupRank)
	return request
}

func (g *generator) drawTimeout() time.Duration {
	if g.drawChance(15) {
		return time.Duration(100+g.random.IntN(400)) * time.Millisecond
	}
	return requestTimeout
}

// drawRead draws a read of group. A read transaction also reads a register of otherGroup.
func (g *generator) drawRead(group, otherGroup string) Request {
	request := Request{Timeout: g.drawTimeout()}
	request.Kind = drawElement(g.random, kindReadTransaction, kindReadTransaction, kindListPage, kindListPage, kindGetRange, kindScan, kindGet, kindHistory)
	switch request.Kind {
	case kindHistory:
		request.Keys, request.Limit = g.drawKeys(group+drawElement(g.random, familyRegister, familyCounter, familyMember), 1), 5
		return request
	case kindReadTransaction:
		g.drawReads(&request, group)
		request.Keys = append(request.Keys, g.drawKeys(otherGroup+familyRegister, 1)...)
	case kindGet:
		request.Keys = g.drawKeys(group+drawElement(g.random, familyRegister, familyCounter), 1)
	case kindListPage:
		request.Limit = 2 + g.random.IntN(6)
		fallthrough
	default:
		g.drawRange(&request, group+drawElement(g.random, familyRegister, familyRegister, familyLog))
	}
	if g.drawChance(10) {
		request.AsOf = g.lastTimestamp
	} else if g.drawChance(5) {
		request.MaxStaleness, request.After = 500*time.Millisecond, ""
	}
	return request
}

// drawBurst returns three independent puts, and reads that overlap the instants at which those become visible.
// Reads can contradict each other only there. The group is the next to become active, so nothing else delays them.
func (g *generator) drawBurst(elapsed time.Duration) (requests []Request) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	prefix := formatGroup(countGroups(elapsed)-1) + familyRegister
	keys := g.drawKeys(prefix, 3)
	for index, key := range keys {
		requests = append(requests,
			Request{Kind: kindTransaction, Writes: []Write{{Operation: operationPut, Key: key}}},
			Request{Kind: kindReadTransaction, Keys: []string{key, keys[(index+1)%len(keys)]}},
			Request{Kind: kindGet, Keys: []string{key}}, Request{Kind: kindGetRange, Prefix: prefix},
			Request{Kind: kindListPage, Prefix: prefix}, Request{Kind: kindScan, Prefix: prefix})
	}
	for index := range requests {
		requests[index].Timeout = requestTimeout
	}
	return requests
}

// getBurstDelay starts the reads of a burst about one round trip after its puts.
func getBurstDelay(request Request) time.Duration {
	if request.Kind == kindTransaction {
		return 0
	}
	return 30*time.Millisecond + rand.N(60*time.Millisecond)
}

func (g *generator) drawRange(request *Request, prefix string) {
	if request.Prefix = prefix; getFamily(prefix) == familyLog {
		request.After = g.knownValues[prefix]
	} else {
		request.Reverse = g.drawChance(30)
	}
}

func (g *generator) drawReads(request *Request, group string) {
	for range 1 + g.random.IntN(2) {
		family := drawElement(g.random, familyRegister, familyRegister, familyRegister, familyCounter, familyMember, familyEmail)
		request.Keys = append(request.Keys, g.drawKeys(group+family, 1)...)
	}
	if g.drawChance(25) {
		g.drawRange(request, group+drawElement(g.random, familyRegister, familyLog, familyMember))
	}
}

// drawTransaction draws a single deletion, a transaction without writes, or one that writes its tag at least once.
func (g *generator) drawTransaction(request *Request, group string, isEmptied bool) {
	registers := g.drawKeys(group+familyRegister, familySizes[familyRegister])
	if isEmptied || g.drawChance(15) {
		if index := slices.IndexFunc(registers, func(key string) bool { return g.knownValues[key] != "" }); index >= 0 {
			request.Writes = []Write{{Operation: operationDelete, Key: registers[index]}}
		} else {
			g.drawReads(request, group)
		}
		return
	}
	if g.drawChance(30) {
		g.drawReads(request, group)
	}
	if g.drawChance(15) {
		emails := g.drawKeys(group+familyEmail, 2)
		for index, key := range g.drawKeys(group+familyMember, 1+g.random.IntN(2)) {
			request.Writes = append(request.Writes, Write{Operation: drawElement(g.random, operationPut, operationPut, operationDelete), Key: key, Email: emails[index]})
		}
	}
	for _, key := range registers[:drawElement(g.random, 0, 1, 1, 1, 2, 3)] {
		operation := drawElement(g.random, operationPut, operationPut, operationPut, operationPut, operationDelete, operationInsert, operationCompareAndSet)
		request.Writes = append(request.Writes, Write{Operation: operation, Key: key, Expected: g.knownValues[key]})
	}
	if g.drawChance(25) || !slices.ContainsFunc(request.Writes, func(write Write) bool { return write.Operation != operationDelete }) {
		request.Writes = append(request.Writes, Write{Operation: operationAppend, Key: group + familyLog})
	}
	g.drawTransactionOptions(request, group)
}

// drawTransactionOptions may add a read of an absent key or its range deletion, an increment, an error of the closure and an idempotency key.
func (g *generator) drawTransactionOptions(request *Request, group string) {
	if g.drawChance(15) {
		request.Keys = append(request.Keys, listKeys(group+familyAbsent)...)
	} else if g.drawChance(10) {
		request.Writes = append(request.Writes, Write{Operation: operationDeleteAbsent, Key: group + familyAbsent})
	}
	if g.drawChance(20) {
		request.Writes = append(request.Writes, Write{Operation: operationIncrement, Key: group + familyCounter + "0"})
	}
	if request.FailsInClosure = g.drawChance(3); g.drawChance(30) {
		request.IdempotencyKey, request.HasPrefix = fmt.Sprint(g.random.Uint64()), g.drawChance(70)
	}
}

func (g *generator) observeCall(call *Call) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	request, response := &call.Request, &call.Response
	if response.Status != statusOK || request.AsOf != 0 {
		return
	}
	if response.Timestamp != 0 {
		g.lastTimestamp = response.Timestamp
	}
	for _, write := range request.Writes {
		if write.Operation == operationDelete {
			delete(g.knownValues, write.Key)
		} else if getFamily(write.Key) == familyRegister {
			g.knownValues[write.Key] = response.Result
		}
	}
	if request.Prefix == "" {
		return
	}
	for _, version := range response.Listing {
		if getFamily(request.Prefix) == familyLog {
			g.knownValues[request.Prefix] = version.Key
		} else {
			g.knownValues[version.Key] = version.Value
		}
	}
}
