package tlsnet

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

// maxIdleWorkerCount bounds the goroutines that keep their grown stack for a later call.
const maxIdleWorkerCount = 32

type receivedCall struct {
	transport.Call
	session *session
	tag     tag
}

func (t *Transport) startHandler(call receivedCall) {
	select {
	case t.idleWorkers <- call:
	default:
		t.startWorker(call)
	}
}

func (t *Transport) startWorker(call receivedCall) {
	t.tasks.StartGoroutine(func(ctx context.Context) {
		defer t.idleWorkerCount.Add(-1)
		for call.serveCall(); t.idleWorkerCount.Add(1) <= maxIdleWorkerCount; call.serveCall() {
			call = receivedCall{}
			select {
			case call = <-t.idleWorkers:
				t.idleWorkerCount.Add(-1)
			case <-ctx.Done():
				return
			}
		}
	})
}

func (c *receivedCall) serveCall() {
	background.GrowStack[[10 << 10]byte]()
	if reply, isAuthorized := c.RunHandler(c.session.ctx, c.session.server); isAuthorized {
		c.session.sendReply(c.tag, reply)
	} else {
		c.session.cancel()
	}
}
