package table_test

import (
	"encoding/json"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

func TestRawMessageIsStoredInCompactForm(t *testing.T) {
	type rule struct {
		Body json.RawMessage `json:",omitempty"`
	}
	checkRefused(t, json.RawMessage(`{"alert":`))
	checkPutOver(t, "nil", `{}`, struct{ Body json.RawMessage }{}, `{"Body":null}`)
	checkPutOver(t, "whitespace", `{}`, rule{json.RawMessage(" {\"b\": \"x > y\",\n\"a\": 1.50}\n")}, `{"Body":{"b":"x > y","a":1.50}}`)
	checkRefused(t, struct{ body json.RawMessage }{json.RawMessage(`1`)})
	checkAccepted(t, rule{})
	checkAccepted(t, json.RawMessage(`null`))
	written := rule{json.RawMessage(`["cpu > 90","\u003e"]`)}
	checkPutOver(t, "escapes", `{}`, written, `{"Body":["cpu > 90","\u003e"]}`)
	checkPutOver(t, "escapes beside an unknown field", `{"x":"<"}`, written, `{"Body":["cpu > 90","\u003e"],"x":"<"}`)
}

func TestRawMessageReadsBackAsWritten(t *testing.T) {
	bug, codec := knownbug.ExpectFailure(t, "raw-message-changes"), table.JSONCodec[json.RawMessage]{}
	for _, written := range []json.RawMessage{nil, json.RawMessage(`{"alert": 1}`)} {
		if decoded := requireResult(codec.DecodeValue(requireResult(codec.EncodeValue(written))(t)))(t); string(decoded) != string(written) {
			bug.Errorf("decoded=%q, expected %q", decoded, written)
		}
	}
}
