package mesh

import (
	"bytes"
	"testing"
	"time"

	"go.opentelemetry.io/otel/trace"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/lab/fuzztest"
)

func FuzzDecodeMessage(f *testing.F) {
	span := trace.NewSpanContext(trace.SpanContextConfig{TraceID: trace.TraceID{1}, SpanID: trace.SpanID{2}})
	f.Add(encodeMessage(message{kind: kindPing}))
	f.Add(encodeMessage(message{kind: kindCall, method: 3, flags: flagCPULimited, rosterVersion: 9, lag: time.Second, span: span, payload: []byte("payload")}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeMessage(encoded); err == nil && !bytes.Equal(encodeMessage(decoded), encoded) {
			t.Fatalf("message %+v does not encode to its input", decoded)
		}
	})
}

func FuzzDecodeMembership(f *testing.F) {
	member := Member{ID: 7, Endpoint: transport.Endpoint{Address: "node-7", Key: transport.Key{1}}, SuspectedVersion: 2}
	f.Add(fuzztest.GetPayload(f, codec.KindRoster, encodeRoster(&roster{version: 3, members: []Member{member}})))
	f.Add(fuzztest.GetPayload(f, codec.KindJoinRecord, encodeJoinRecord(member, 5)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		rosterBody, recordBody := codec.SealEnvelope(codec.KindRoster, payload), codec.SealEnvelope(codec.KindJoinRecord, payload)
		fuzztest.CheckDecoder(t, len(payload), failure.ErrCorrupt, func() error {
			_, err := decodeRoster(rosterBody)
			return err
		})
		fuzztest.CheckDecoder(t, len(payload), failure.ErrCorrupt, func() error {
			_, err := decodeJoinRecord(recordBody)
			return err
		})
	})
}
