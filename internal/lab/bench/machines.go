package bench

import (
	"context"
	"fmt"
	"sync"
	"time"
)

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// exchangeValues sends getValue(receiver) to each machine, and returns the values
// for this machine by sender. It removes a machine that does not send in time from
// d.machines. Each call allows Options.MachineTimeout more than the last, because a
// machine may have spent the whole of the last one waiting for a third machine.
func exchangeValues[Value any](ctx context.Context, d *driver, topic string, getValue func(receiver int) Value) map[int]Value {
	d.exchangeDeadline = getLaterTime(d.exchangeDeadline, time.Now()).Add(d.options.MachineTimeout)
	ctx, cancel := context.WithDeadline(ctx, d.exchangeDeadline)
	defer cancel()
	var senders sync.WaitGroup
	defer senders.Wait()
	ownIndex := d.options.MachineIndex
	for _, receiver := range d.machines {
		if receiver != ownIndex {
			// A failure makes the receiver continue without this machine.
			senders.Go(func() { _ = sendMessage(ctx, d, fmt.Sprint(topic, "-", receiver), getValue(receiver)) })
		}
	}
	values := receiveMessages[Value](ctx, d, fmt.Sprint(topic, "-", ownIndex), d.machines)
	values[ownIndex] = getValue(ownIndex)
	var remaining []int
	for _, sender := range d.machines {
		if _, exists := values[sender]; exists {
			remaining = append(remaining, sender)
		} else {
			d.reportStep("Continuing without machine %d, which did not send %q", sender, topic)
		}
	}
	d.machines = remaining
	return values
}

// exchangeAttempts sends each attempt to the machine that getReceiver names, and
// returns those that this machine receives.
func (d *driver) exchangeAttempts(ctx context.Context, topic string, attempts []*attempt, getReceiver func(*attempt) int) (received []*attempt) {
	shares := make([][]*attempt, d.options.MachineCount)
	for _, a := range attempts {
		shares[getReceiver(a)] = append(shares[getReceiver(a)], a)
	}
	for _, share := range exchangeValues(ctx, d, topic, func(receiver int) []*attempt { return shares[receiver] }) {
		received = append(received, share...)
	}
	return received
}

// getAllMachines returns the indexes of all machines.
func (o *Options) getAllMachines() []int {
	indexes := make([]int, o.MachineCount)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}
