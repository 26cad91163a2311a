package tlsnet

import (
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

type receivedCall struct {
	transport.Call
	connection *connection
	tag        tag
}

func (c receivedCall) serveCall() {
	background.GrowStack[[10 << 10]byte]()
	if reply, isAuthorized := c.RunHandler(c.connection.ctx, *c.connection.transport.server.Load()); isAuthorized {
		c.connection.sendReply(c.tag, reply, true)
	} else {
		c.connection.release()
	}
}
