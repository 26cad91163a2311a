package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
)

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// In an exchange, each machine has a value for each other one. Many machines form a grid, and a value moves first along
// its sender's row and then along its receiver's column. 400 machines so write 15,200 objects instead of 159,600.

// maxDirectMachineCount is the count of machines up to which the grid has one column.
const maxDirectMachineCount = 16

// findRelay returns the machine in the column of receiver that passes on the value of sender.
func findRelay(sender, receiver, machineCount int) int {
	if machineCount <= maxDirectMachineCount {
		return sender
	}
	columnCount := int(math.Sqrt(float64(machineCount)))
	column := receiver % columnCount
	rowCount := (machineCount - column + columnCount - 1) / columnCount // The last row may be short.
	return sender/columnCount%rowCount*columnCount + column
}

// share is the value of one sender for one receiver.
type share[Value any] struct {
	Receiver int
	Value    Value
}

// shareBatch is what one machine sends to another in one hop.
type shareBatch[Value any] struct {
	Shares []share[Value]
	// MissingMachines have not sent their batches of the previous hop.
	MissingMachines []int
}

// exchangeValues sends getValue(receiver) to each machine, and returns the values for this
// machine that arrive in time. It removes the machines that do not send from d.machines.
func exchangeValues[Value any](ctx context.Context, d *driver, topic string, getValue func(receiver int) Value) (values []Value) {
	ownIndex, count := d.options.MachineIndex, d.options.MachineCount
	var held shareBatch[Value]
	var rowSenders, columnSenders []int
	for other := range count {
		held.Shares = append(held.Shares, share[Value]{other, getValue(other)})
		if findRelay(other, ownIndex, count) == ownIndex {
			rowSenders = append(rowSenders, other)
		}
		if findRelay(other, ownIndex, count) == other {
			columnSenders = append(columnSenders, other)
		}
	}
	if count > maxDirectMachineCount {
		held = passShares(ctx, d, topic+"-row", held, rowSenders, func(receiver int) int { return findRelay(ownIndex, receiver, count) })
	}
	for _, received := range passShares(ctx, d, topic, held, columnSenders, func(receiver int) int { return receiver }).Shares {
		values = append(values, received.Value)
	}
	return values
}

// passShares sends each of held to the machine that getNextHop names, and returns what senders send in the same way. Each call allows
// Options.MachineTimeout more than the last, because a machine may have spent the whole of the last one waiting for a third machine.
func passShares[Value any](ctx context.Context, d *driver, topic string, held shareBatch[Value], senders []int, getNextHop func(receiver int) int) (received shareBatch[Value]) {
	d.exchangeDeadline = getLaterTime(d.exchangeDeadline, time.Now()).Add(d.options.MachineTimeout)
	ctx, cancel := context.WithDeadline(ctx, d.exchangeDeadline)
	defer cancel()
	ownIndex, sharesByHop := d.options.MachineIndex, map[int][]share[Value]{}
	for _, passed := range held.Shares {
		sharesByHop[getNextHop(passed.Receiver)] = append(sharesByHop[getNextHop(passed.Receiver)], passed)
	}
	var group sync.WaitGroup
	defer group.Wait()
	for hop, shares := range sharesByHop {
		if hop != ownIndex && slices.Contains(d.machines, hop) {
			// A failure makes the receiver continue without this machine.
			group.Go(func() {
				_ = sendMessage(ctx, d, fmt.Sprint(topic, "-", hop), shareBatch[Value]{shares, held.MissingMachines})
			})
		}
	}
	senders = slices.DeleteFunc(senders, func(sender int) bool { return !slices.Contains(d.machines, sender) })
	batches := receiveMessages[shareBatch[Value]](ctx, d, fmt.Sprint(topic, "-", ownIndex), senders)
	batches[ownIndex] = shareBatch[Value]{Shares: sharesByHop[ownIndex]}
	for _, sender := range senders {
		batch, hasArrived := batches[sender]
		if !hasArrived {
			d.reportStep("Continuing without machine %d, which did not send %q", sender, topic)
			batch.MissingMachines = []int{sender}
		}
		received.Shares, received.MissingMachines = append(received.Shares, batch.Shares...), append(received.MissingMachines, batch.MissingMachines...)
	}
	d.machines = slices.DeleteFunc(slices.Clone(d.machines), func(index int) bool { return index != ownIndex && slices.Contains(received.MissingMachines, index) })
	return received
}

// exchangeAttempts sends each attempt to the machine that getReceiver names, and
// returns those that this machine receives. isComplete means that it has those of all machines.
func (d *driver) exchangeAttempts(ctx context.Context, topic string, attempts []*attempt, getReceiver func(*attempt) int) (received []*attempt, isComplete bool) {
	shares := make([][]*attempt, d.options.MachineCount)
	for _, a := range attempts {
		shares[getReceiver(a)] = append(shares[getReceiver(a)], a)
	}
	values := exchangeValues(ctx, d, topic, func(receiver int) []*attempt { return shares[receiver] })
	return slices.Concat(values...), len(values) == d.options.MachineCount
}

// getAllMachines returns the indexes of all machines.
func (o *Options) getAllMachines() []int {
	indexes := make([]int, o.MachineCount)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}
