package tlsnet

import (
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

type receivedCall struct {
	transport.Call
	session *session
	tag     tag
}

func (c receivedCall) serveCall() {
	background.GrowStack[[10 << 10]byte]()
	if reply, isAuthorized := c.RunHandler(c.session.ctx, c.session.server); isAuthorized {
		c.session.sendReply(c.tag, reply)
	} else {
		c.session.cancel()
	}
}
