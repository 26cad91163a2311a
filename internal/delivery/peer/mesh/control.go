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

// callControl returns the reply of a member, which must not be a legacy one.
func (m *Mesh) callControl(ctx context.Context, id MemberID, method Method, payload []byte) ([]byte, error) {
	var reply message
	var err error
	if request := (message{kind: kindControl, method: method, payload: payload}); id == m.self.ID {
		reply = m.serveControl(ctx, request)
	} else {
		reply, err = m.sendCall(ctx, id, request)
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

func (m *Mesh) serveControl(ctx context.Context, request message) message {
	ctx, cancel := context.WithTimeout(ctx, m.getCallTimeout())
	defer cancel()
	var e codec.Encoder
	var err error
	switch d := codec.TakeBytes(request.payload); request.method {
	case controlProveAccess:
		err = m.serveProof(ctx, d)
	case controlProbeStore:
		err = m.serveProbe(ctx, d)
	case controlReport:
		err = m.serveReport(d)
	case controlFetchAssignment:
		e.Bytes = m.getTable().GetEncoding()
	case controlLeave:
		err = m.serveLeave(ctx, d)
		e.Bytes = m.getTable().GetEncoding()
	case controlPrepareMoves:
		err = m.prepareMoves(ctx, request.payload)
	case controlInstallAssignment:
		err = m.receiveAssignment(request.payload)
	default:
		err = fmt.Errorf("control method %d is unknown", request.method)
	}
	if err != nil {
		return message{kind: kindFailure, payload: fmt.Appendf(nil, "%.1000s", err)}
	}
	return message{kind: kindSuccess, payload: e.Bytes}
}
