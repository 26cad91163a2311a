package table

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// decodeCountingCodec counts the calls of DecodeValue.
type decodeCountingCodec[V any] struct {
	JSONCodec[V]
	decodeCount *int
}

func (c decodeCountingCodec[V]) DecodeValue(data []byte) (V, error) {
	*c.decodeCount++
	return c.JSONCodec.DecodeValue(data)
}

// numbersText is written as a string, and also reads its former form, an array.
type numbersText string

func (n *numbersText) UnmarshalJSON(data []byte) error {
	var numbers []int
	if json.Unmarshal(data, &numbers) != nil {
		return json.Unmarshal(data, (*string)(n))
	}
	*n = numbersText(fmt.Sprint(numbers))
	return nil
}

const probedArrayCount, probedElementCount = 80, 1000

func makeProbedRecord() []byte {
	array := "[" + strings.Repeat("1,", probedElementCount-1) + "1]"
	return []byte("[" + strings.Join(slices.Repeat([]string{array}, probedArrayCount), ",") + "]")
}

func TestProbesOfOneRecordShareOneLimit(t *testing.T) {
	codec, stored := decodeCountingCodec[[]numbersText]{decodeCount: new(int)}, makeProbedRecord()
	_, err := restoreUnknownFields(codec, stored, getKnownPart(codec, stored))
	if limit := probedArrayCount * probedElementCount / 4; err != nil || *codec.decodeCount > limit {
		t.Errorf("err=%v, decodeCount=%d, expected no error and at most %d", err, *codec.decodeCount, limit)
	}
}

func TestPutChangesArraysThatBecameByteSlices(t *testing.T) {
	values := slices.Repeat([][]byte{slices.Repeat([]byte{1}, probedElementCount)}, probedArrayCount)
	values[probedArrayCount-1] = []byte{2}
	next, _ := json.Marshal(values)
	if merged, err := restoreUnknownFields(JSONCodec[[][]byte]{}, makeProbedRecord(), next); err != nil || !slices.Equal(merged, next) {
		t.Errorf("err=%v, merged=%.40s, expected the new value", err, merged)
	}
}
