package table_test

import (
	"encoding/json"
	"testing"
)

func TestRawMessageReadsBackAsWrittenOrIsRefused(t *testing.T) {
	type rule struct {
		Body json.RawMessage `json:",omitempty"`
	}
	checkRefused(t, json.RawMessage(nil))
	checkRefused(t, json.RawMessage(`{"alert": 1}`))
	checkAccepted(t, rule{})
	checkAccepted(t, json.RawMessage(`null`))
	written := rule{json.RawMessage(`["cpu > 90","\u003e"]`)}
	checkPutOver(t, "escapes", `{}`, written, `{"Body":["cpu > 90","\u003e"]}`)
	checkPutOver(t, "escapes beside an unknown field", `{"x":"<"}`, written, `{"Body":["cpu > 90","\u003e"],"x":"<"}`)
}

// escapingRule has a MarshalJSON that escapes characters for HTML.
type escapingRule struct{ Body json.RawMessage }

func (r escapingRule) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct{ Body json.RawMessage }(r))
}

func TestRawMessageIsRefusedIfEnclosingEncoderEscapesIt(t *testing.T) {
	checkRefused(t, escapingRule{json.RawMessage(`"cpu > 90"`)})
	checkAccepted(t, escapingRule{json.RawMessage(`"cpu \u003e 90"`)})
}
