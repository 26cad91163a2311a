package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// tenantState is all records of one tenant.
type tenantState struct {
	members          memberState
	sessionToken     string
	sessionTimestamp ledger.Timestamp
}

// tenantStep is one operation of a tenantClient.
type tenantStep struct {
	startTime, endTime time.Time
	before, after      tenantState
	// partialTarget is set if the step may take several transactions, and has the members that those write.
	partialTarget memberState
	// retainedMembers has the members that none of those transactions may delete.
	retainedMembers memberState
}

// observation is what a call has seen of all tenants, by name.
type observation struct {
	source             string
	startTime, endTime time.Time
	members            map[string]memberState
	// sessionTokens is nil if the call has read no sessions.
	sessionTokens map[string]string
}

func (o *observation) setMember(key tenantKey, member tenantMember) {
	if o.members[key.Tenant] == nil {
		o.members[key.Tenant] = memberState{}
	}
	o.members[key.Tenant][key.Number] = member
}

// matchesState accepts the absence of a session only once that has reached its age.
func (o *observation) matchesState(tenant string, state tenantState) bool {
	token := o.sessionTokens[tenant]
	return maps.Equal(o.members[tenant], state.members) &&
		(o.sessionTokens == nil || token == state.sessionToken || token == "" && o.endTime.Sub(state.sessionTimestamp.GetTime()) >= sessionMaxAge)
}

func (o *observation) matchesStep(tenant string, step *tenantStep) bool {
	if step.partialTarget == nil {
		return o.matchesState(tenant, step.before)
	}
	for number := range step.retainedMembers {
		if _, exists := o.members[tenant][number]; !exists {
			return false
		}
	}
	for number, member := range o.members[tenant] {
		if member != step.before.members[number] && member != step.partialTarget[number] {
			return false
		}
	}
	return o.sessionTokens[tenant] == "" || o.sessionTokens[tenant] == step.before.sessionToken
}

func (c *tenantClient) getState() tenantState {
	return tenantState{maps.Clone(c.members), c.sessionToken, c.sessionTimestamp}
}

func (c *tenantClient) runStep(operation func()) {
	step := &tenantStep{startTime: time.Now(), before: c.getState()}
	c.steps = append(c.steps, step)
	operation()
	step.endTime, step.after = time.Now(), c.getState()
}

// markPartialStep declares that the current step may take several transactions, unless that is known.
func (c *tenantClient) markPartialStep(target memberState) {
	step := c.steps[len(c.steps)-1]
	if step.partialTarget == nil {
		step.partialTarget, step.retainedMembers = maps.Clone(target), maps.Clone(step.before.members)
	}
	maps.DeleteFunc(step.retainedMembers, func(number int, _ tenantMember) bool { return target[number] == tenantMember{} })
}

// checkObservation requires that the tenant had the observed state at some time during the call.
func (c *tenantClient) checkObservation(o *observation) {
	var expected []tenantState
	for _, step := range slices.Backward(c.steps) {
		if step.startTime.After(o.endTime) {
			continue
		}
		hasEnded := step.endTime.Before(o.startTime)
		if o.matchesState(c.name, step.after) || !hasEnded && o.matchesStep(c.name, step) {
			return
		}
		if expected = append(expected, step.after); hasEnded {
			break
		}
	}
	c.addViolation("%s from %v to %v has members %v and session %q, expected one of %v",
		o.source, o.startTime.Sub(c.startTime), o.endTime.Sub(c.startTime), o.members[c.name], o.sessionTokens[c.name], expected)
}
