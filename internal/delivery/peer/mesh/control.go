package mesh

import (
	"cmp"
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// The methods of kindControl, which the mesh serves itself, also in a member that takes no work.
const (
	controlProveAccess Method = iota + 1
	controlProbeStore
	controlReport
	controlFetchAssignment
	controlInstallAssignment
	controlPrepareMoves
	controlLeave
)

// callControl returns the reply of a member.
func (c *Caller) callControl(ctx context.Context, id MemberID, method Method, payload []byte) ([]byte, error) {
	var reply message
	var err error
	if request := (message{kind: kindControl, method: method, payload: payload}); id == c.self.ID {
		reply = c.server.serveControl(ctx, request)
	} else {
		reply, err = c.sendCall(ctx, id, request)
	}
	switch reply.kind {
	case kindSuccess:
		return reply.payload, nil
	case kindFailure:
		return nil, RemoteError(reply.payload)
	default:
		return nil, cmp.Or(err, ErrUnavailable)
	}
}

func (s *server) serveControl(ctx context.Context, request message) message {
	ctx, cancel := context.WithTimeout(ctx, s.getCallTimeout())
	defer cancel()
	var e codec.Encoder
	var err error
	switch d := codec.TakeBytes(request.payload); request.method {
	case controlProveAccess:
		err = s.membership.serveProof(ctx, d)
	case controlProbeStore:
		err = s.fitness.serveProbe(ctx, d)
	case controlReport:
		err = s.coordinator.serveReport(d)
	case controlFetchAssignment:
		e.Bytes = s.getTable().GetEncoding()
	case controlLeave:
		err = s.coordinator.serveLeave(ctx, d)
		e.Bytes = s.getTable().GetEncoding()
	case controlPrepareMoves:
		err = s.coordinator.prepareMoves(ctx, request.payload)
	case controlInstallAssignment:
		err = s.coordinator.receiveAssignment(request.payload)
	default:
		err = fmt.Errorf("control method %d is unknown", request.method)
	}
	if err != nil {
		return message{kind: kindFailure, payload: fmt.Appendf(nil, "%.1000s", err)}
	}
	return message{kind: kindSuccess, payload: e.Bytes}
}
