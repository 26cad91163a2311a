package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	// loadTimeout bounds the wait for the other machines while they load the data.
	loadTimeout          = time.Hour
	exchangePollInterval = 100 * time.Millisecond
	// startDelay is the time in which the start time reaches the other machines.
	startDelay = 500 * time.Millisecond
	// initialRequestTimeout is short, because a lost poll delays one machine's start.
	initialRequestTimeout = 300 * time.Millisecond
)

var errMachineMissing = errors.New("a machine is missing")

// retryRequest repeats send until it succeeds, fails definitely, or ctx ends.
// The timeout doubles up to a minute, so that large objects get through.
func retryRequest(ctx context.Context, send func(context.Context) error) error {
	for timeout := initialRequestTimeout; ; timeout = min(2*timeout, time.Minute) {
		requestCtx, cancel := context.WithTimeout(ctx, timeout)
		err := send(requestCtx)
		cancel()
		if err == nil || errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrPreconditionFailed) ||
			errors.Is(err, objectstore.ErrRejected) || !sleepFor(ctx, exchangePollInterval) {
			return err
		}
	}
}

func readObject(ctx context.Context, store objectstore.Store, name string) (body []byte, err error) {
	err = retryRequest(ctx, func(ctx context.Context) error {
		object, err := store.GetObject(ctx, name, objectstore.NoETag)
		body = object.Body
		return err
	})
	return body, err
}

// createObject writes a new object. It fails if name has another content.
func createObject(ctx context.Context, store objectstore.Store, name string, body []byte) error {
	err := retryRequest(ctx, func(ctx context.Context) error {
		_, err := store.PutObject(ctx, name, body, objectstore.NoETag)
		return err
	})
	if !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return err
	}
	existing, err := readObject(ctx, store, name)
	if err == nil && !bytes.Equal(existing, body) {
		return fmt.Errorf("object %q belongs to another run; use a new --run-id", name)
	}
	return err
}

// message wraps a value, because gob cannot encode a nil pointer at the top level.
type message[Value any] struct{ Value Value }

// getMessageName gives each message a directory, because the stand-in keeps a directory on one shard.
func (d *driver) getMessageName(topic string, sender int) string {
	return fmt.Sprintf("bench/runs/%s/%s/%d/message", d.options.RunID, topic, sender)
}

// sendMessage publishes this machine's value for topic, as an object in the store.
func sendMessage[Value any](ctx context.Context, d *driver, topic string, value Value) error {
	if d.options.MachineCount == 1 {
		return nil
	}
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(message[Value]{value}); err != nil {
		return err
	}
	return createObject(ctx, d.platform.store, d.getMessageName(topic, d.options.MachineIndex), body.Bytes())
}

// readMessage returns the value that a machine has sent for topic, or ErrNotFound.
func readMessage[Value any](ctx context.Context, d *driver, topic string, sender int) (Value, error) {
	var received message[Value]
	body, err := readObject(ctx, d.platform.store, d.getMessageName(topic, sender))
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(body)).Decode(&received)
	}
	return received.Value, err
}

// receiveMessage waits for the value that a machine sends for topic.
func receiveMessage[Value any](ctx context.Context, d *driver, topic string, sender int) (Value, error) {
	return pollMessage[Value](ctx, d, topic, sender, exchangePollInterval)
}

func pollMessage[Value any](ctx context.Context, d *driver, topic string, sender int, interval time.Duration) (Value, error) {
	value, err := readMessage[Value](ctx, d, topic, sender)
	for errors.Is(err, objectstore.ErrNotFound) && sleepFor(ctx, interval) {
		value, err = readMessage[Value](ctx, d, topic, sender)
	}
	if err != nil {
		err = fmt.Errorf("receive %q from machine %d: %w", topic, sender, errors.Join(ctx.Err(), err))
	}
	return value, err
}

// receiveMessages returns the values that senders other than this machine send
// for topic before ctx ends, by machine index.
func receiveMessages[Value any](ctx context.Context, d *driver, topic string, senders []int) map[int]Value {
	values := map[int]Value{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	const maxIntervalFactor = 4 // Hundreds of machines may each be polling dozens.
	interval := exchangePollInterval * time.Duration(min(1+len(senders)/maxIntervalFactor, maxIntervalFactor))
	for _, sender := range senders {
		if sender == d.options.MachineIndex {
			continue
		}
		group.Go(func() {
			if value, err := pollMessage[Value](ctx, d, topic, sender, interval); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				values[sender] = value
			}
		})
	}
	group.Wait()
	return values
}

// waitForMachines returns when all machines have called it with topic. Machine 0
// collects the arrivals, so that each of the others polls one object.
func (d *driver) waitForMachines(ctx context.Context, topic string) error {
	if d.options.MachineIndex == 0 {
		if count := 1 + len(receiveMessages[bool](ctx, d, topic, d.machines)); count < d.options.MachineCount {
			return fmt.Errorf("only %d of %d machines sent %q: %w", count, d.options.MachineCount, topic, errors.Join(ctx.Err(), errMachineMissing))
		}
		return sendMessage(ctx, d, topic, true)
	}
	if err := sendMessage(ctx, d, topic, true); err != nil {
		return err
	}
	_, err := receiveMessage[bool](ctx, d, topic, 0)
	return err
}

// agreeOnStartTime returns the start of the warm-up. Machine 0 decides it when
// all machines have called this, or after Options.MachineTimeout.
func (d *driver) agreeOnStartTime(ctx context.Context) (time.Time, error) {
	const topic = "started"
	if d.options.MachineIndex != 0 {
		ctx, cancel := context.WithTimeout(ctx, loadTimeout)
		defer cancel()
		if err := sendMessage(ctx, d, topic, time.Time{}); err != nil {
			return time.Time{}, err
		}
		return receiveMessage[time.Time](ctx, d, topic, 0)
	}
	waitCtx, cancel := context.WithTimeout(ctx, d.options.MachineTimeout)
	defer cancel()
	startTime := time.Unix(d.options.StartAt, 0)
	if len(receiveMessages[time.Time](waitCtx, d, topic, d.machines)) > 0 {
		startTime = getLaterTime(startTime, time.Now().Add(startDelay))
	}
	startTime = getLaterTime(startTime, time.Now())
	return startTime, sendMessage(ctx, d, topic, startTime)
}
