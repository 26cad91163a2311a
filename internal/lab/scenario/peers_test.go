package scenario_test

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
)

// joinTime is enough for every member to learn of a new one.
const joinTime = 3 * time.Second

// fleet is the instances of a cluster that run in peer mode. All others are store-only.
type fleet struct {
	*cluster
	network *memnet.Network
	members []*member
}

// member is an instance in peer mode. It is the transport of that instance, and can suspend and repeat its calls.
type member struct {
	*instance
	*memnet.Node

	mutex sync.Mutex
	rules []*callRule
	// resends has a function for each message so far, which sends it again.
	resends []func()
}

func (c *cluster) openFleet(memberCount int, options ...ledger.Option) *fleet {
	c.t.Helper()
	f := &fleet{cluster: c, network: memnet.NewNetwork(1, memnet.Conditions{Delay: 100 * time.Microsecond})}
	for range memberCount {
		f.members = append(f.members, f.openMember(options...))
	}
	time.Sleep(joinTime)
	for _, m := range f.members {
		requireEqual(c.t, "memberCount", m.getMesh().GetMemberCount(), memberCount)
	}
	return f
}

// openMember returns before the instance has sent its first PUT.
func (f *fleet) openMember(options ...ledger.Option) *member {
	f.t.Helper()
	m := &member{Node: f.network.AddNode()}
	m.instance = f.openInstance(append(slices.Clip(options), func(settings *config.Config) { settings.Peers = m })...)
	return m
}

func (m *member) getMesh() *mesh.Mesh { return m.getResolver().Partitions.Peers.Mesh }

// findOwner returns the member that observer considers the owner of key's head.
func (f *fleet) findOwner(observer *member, key string) *member {
	f.t.Helper()
	id, _ := observer.getMesh().FindOwner(peer.HashHead(f.loadHead(key).Keys.Start))
	index := slices.IndexFunc(f.members, func(m *member) bool { return m.getMesh().GetSelf() == id })
	if index < 0 {
		f.t.Fatalf("key=%q has no owner", key)
	}
	return f.members[index]
}

// rankMembers returns the members in the order in which they become the owner of key's head.
func (f *fleet) rankMembers(key string) []*member {
	hash := peer.HashHead(f.loadHead(key).Keys.Start)
	return slices.SortedFunc(slices.Values(f.members), func(first, second *member) int {
		if id := first.getMesh().GetSelf(); mesh.FindOwnerAmong([]mesh.MemberID{id, second.getMesh().GetSelf()}, hash) == id {
			return -1
		}
		return 1
	})
}

// selectRoles returns the owner of the first key's head, and a member that owns the head of no key.
func (f *fleet) selectRoles(keys ...string) (owner, caller *member) {
	f.t.Helper()
	callers := slices.Clone(f.members)
	for _, key := range slices.Backward(keys) {
		owner = f.findOwner(f.members[0], key)
		callers = slices.DeleteFunc(callers, func(m *member) bool { return m == owner })
	}
	return owner, callers[0]
}

func (m *member) killMember() {
	m.killProcess()
	m.KillNode()
}

// callRule suspends the calls that contain a text, or their replies. Pings pass.
type callRule struct {
	text              []byte
	suspendsReply     bool
	matchOnce         sync.Once
	matched, released chan struct{}
}

// suspendCalls delivers matching calls at releaseCalls, even if their callers have stopped waiting.
func (m *member) suspendCalls(text string) *callRule { return m.addCallRule(text, false) }

func (m *member) suspendCallReplies(text string) *callRule { return m.addCallRule(text, true) }

func (m *member) addCallRule(text string, suspendsReply bool) *callRule {
	rule := &callRule{text: []byte(text), suspendsReply: suspendsReply, matched: make(chan struct{}), released: make(chan struct{})}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.rules = append(m.rules, rule)
	return rule
}

func (r *callRule) releaseCalls() { close(r.released) }

func (m *member) waitForRelease(rules []*callRule, request []byte, isReply bool) {
	for _, rule := range rules {
		if rule.suspendsReply == isReply && bytes.Contains(request, rule.text) {
			rule.matchOnce.Do(func() { close(rule.matched) })
			select {
			case <-rule.released:
			case <-m.t.Context().Done():
			}
		}
	}
}

// delayedContext gives a request that the network has delayed the timeout with which it was sent.
type delayedContext struct {
	context.Context
	delay time.Duration
}

func (c delayedContext) Deadline() (time.Time, bool) {
	deadline, hasDeadline := c.Context.Deadline()
	return deadline.Add(c.delay), hasDeadline
}

// SendRequest implements transport.Transport.
func (m *member) SendRequest(ctx context.Context, target transport.Endpoint, request []byte) ([]byte, error) {
	m.mutex.Lock()
	rules := m.rules
	m.resends = append(m.resends, func() { _, _ = m.Node.SendRequest(m.t.Context(), target, request) }) // Nobody reads the reply to a duplicate.
	m.mutex.Unlock()
	var reply []byte
	var err error
	done, sentAt := make(chan struct{}), time.Now()
	go func() {
		defer close(done)
		m.waitForRelease(rules, request, false)
		reply, err = m.Node.SendRequest(delayedContext{ctx, time.Since(sentAt)}, target, request)
		m.waitForRelease(rules, request, true)
	}()
	select {
	case <-done:
		return reply, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// repeatCalls sends a duplicate of every message so far, one at a time.
func (m *member) repeatCalls() {
	m.mutex.Lock()
	resends := m.resends
	m.mutex.Unlock()
	for _, resend := range resends {
		resend()
	}
}

// startReading reads keys in one transaction, in parallel. The channel receives their pairs or the error.
func (i *instance) startReading(keys ...string) <-chan string {
	results := make(chan string, 1)
	go func() {
		var entries []ledger.Entry
		err := i.RunReadTransaction(i.t.Context(), func(tx *ledger.ReadTx) (err error) {
			entries, err = tx.GetEntries(keys...)
			return err
		})
		if err != nil {
			results <- err.Error()
		} else {
			results <- formatEntries(entries)
		}
	}()
	return results
}
