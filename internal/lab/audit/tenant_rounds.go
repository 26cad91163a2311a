package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
)

// Two further processes run the operations on tenants. Their only faults are those of the store, and the pause of the first.
const (
	stalledProcessIndex = processCount + iota
	repeatingProcessIndex
	totalProcessCount
)

const ruleResumedCall Rule = "resumed-call"

var seatNames = []string{"a", "b", "c", "d"}

// runTenantRounds starts one round of each kind, and more until loadContext ends. ctx bounds the last one.
func (r *run) runTenantRounds(ctx, loadContext context.Context) error {
	kinds := []Kind{kindImportTenant, kindRestoreTenant, kindDeleteTenant}
	err := errors.Join(r.restartProcess(ctx, stalledProcessIndex, false), r.restartProcess(ctx, repeatingProcessIndex, false))
	for number := 0; err == nil && (number < len(kinds) || loadContext.Err() == nil); number++ {
		// The first commit of an import or a restore takes the tenant's claim, and the second changes its records.
		err = r.runTenantRound(ctx, Request{Kind: kinds[number%len(kinds)], Prefix: fmt.Sprint("tenant", number), StalledFlipNumber: 1 + number%2})
	}
	return err
}

// runTenantRound pauses operation before a commit, repeats it in another process, and writes the tenant. The first call must then change nothing.
func (r *run) runTenantRound(ctx context.Context, operation Request) error {
	var err error
	repeatRequest := func(request Request) Response {
		if request.Prefix = operation.Prefix; err == nil {
			var response *Response
			if response, err = r.repeatUntilOK(ctx, repeatingProcessIndex, request); err == nil {
				return *response
			}
		}
		return Response{}
	}
	operation.Timeout, operation.AsOf = recoveryTimeout, repeatRequest(Request{Kind: kindWriteTenant, Keys: seatNames, IdempotencyKey: "first"}).Timestamp
	if repeatRequest(Request{Kind: kindWriteTenant, Keys: seatNames, IdempotencyKey: "second"}); err != nil {
		return err
	}
	stalled := r.processes[stalledProcessIndex].Load()
	if start := r.sendRequest(stalledProcessIndex, operation); start.Response.Status != statusOK {
		return fmt.Errorf("%v has not reached a commit point: %s", start, start.Response.Error)
	}
	err = stalled.Signal(syscall.SIGSTOP)
	repeatRequest(Request{Kind: operation.Kind, AsOf: operation.AsOf})
	repeatRequest(Request{Kind: kindWriteTenant, Keys: seatNames[:1], IdempotencyKey: "third"})
	err = errors.Join(err, stalled.Signal(syscall.SIGCONT))
	resumed := r.sendRequest(stalledProcessIndex, Request{Kind: kindResumeCall, Timeout: recoveryTimeout}).Response
	actual, expected := repeatRequest(Request{Kind: kindReadTenant}).Listing, []Version{{Key: seatNames[0], Value: "third"}}
	if err != nil {
		return err
	}
	if operation.Kind != kindDeleteTenant {
		expected = append(expected, convertAll(seatNames[1:], func(name string) Version { return Version{Key: name, Value: "first"} })...)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.report.Counts["resumed:"+string(operation.Kind)]++; !slices.Equal(actual, expected) || resumed.Status == statusUnexpected {
		r.report.addViolation(ruleResumedCall, "%s of %s has resumed at commit %d after its repetition, with status %s %q; the tenant has %v, expected %v",
			operation.Kind, operation.Prefix, operation.StalledFlipNumber, resumed.Status, resumed.Error, actual, expected)
	}
	return nil
}
