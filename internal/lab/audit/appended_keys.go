package audit

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// listQueueGroups returns the groups of overwriteAppendedKeys, which have one partition each.
func listQueueGroups() (groups []string) {
	for index := range activeGroupCount {
		groups = append(groups, fmt.Sprintf("q%05d", index))
	}
	return groups
}

// overwriteAppendedKeys appends to a queue, writes the appended key and reads it, each in a random process, until ctx ends.
// No other call uses a queue, so the read must return that write. The calls are not in the record.
func (r *run) overwriteAppendedKeys(ctx context.Context) {
	sendRequest := func(request Request) Response {
		request.Timeout = requestTimeout
		response := r.sendRequest(rand.N(processCount), request).Response
		if response.Status == statusUnexpected {
			r.addViolation(ruleError, response.Error)
		}
		return response
	}
	// A transaction with reads in many partitions resolves its intents late. The partition with most writes is its status object.
	groups := listQueueGroups()
	appender := Request{Kind: kindTransaction, Writes: []Write{
		{Operation: operationAppend, Key: groups[0] + familyQueue},
		{Operation: operationAppend, Key: groups[1] + familyQueue}, {Operation: operationAppend, Key: groups[1] + familyQueue},
	}}
	for _, group := range groups {
		appender.Keys = append(appender.Keys, listKeys(group+familyAbsent)...)
	}
	for background.SleepFor(ctx, burstInterval/4) == nil {
		key := sendRequest(appender).AppendedKey
		if key == "" {
			continue
		}
		write := Write{Operation: []Operation{operationPut, operationDelete}[rand.N(2)], Key: key}
		written := sendRequest(Request{Kind: kindTransaction, Writes: []Write{write}})
		read := sendRequest(Request{Kind: kindGet, Keys: []string{key}})
		if written.Status != statusOK || read.Status != statusOK {
			continue
		}
		if version := read.Values[0]; version.Exists != (write.Operation == operationPut) || version.Exists && version.Transaction != written.Transaction {
			r.addViolation(ruleAtomicity, fmt.Sprintf("%+v was read after transaction %s had committed %+v", version, written.Transaction, write))
		}
		r.mutex.Lock()
		r.report.Counts["overwritten_appends"]++
		r.mutex.Unlock()
	}
}
