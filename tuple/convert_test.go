package tuple_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/tuple"
)

// checkConversion requires that literal encodes as the one expected key of type K, or is refused if there is none.
func checkConversion[K any](t *testing.T, literal any, expected ...K) {
	t.Helper()
	codec, err := tuple.NewCodec[K]()
	if err != nil {
		t.Fatal(err)
	}
	key, err := codec.EncodePrefix(tuple.Tuple{literal})
	if len(expected) == 0 && !errors.Is(err, ledger.ErrInvalidArgument) || len(expected) == 1 && (err != nil || key != codec.EncodeKey(expected[0])) {
		t.Errorf("literal=%T(%[1]v) for %T: key=%q err=%v, expected the keys %[2]v", literal, expected, key, err)
	}
}

func TestEncodePrefixConvertsOrRefusesLiteral(t *testing.T) {
	type rate float32
	checkConversion[float32](t, 0.1, 0.1)
	checkConversion[rate](t, 0.1, 0.1)
	checkConversion(t, struct{ Rate float64 }{0.1}, struct{ Rate rate }{0.1})
	checkConversion[float32](t, 3, 3)
	checkConversion[float32](t, 16777217, 16777217)
	checkConversion(t, math.NaN(), float32(math.NaN()))
	checkConversion[float64](t, uint8(3), 3)
	checkConversion(t, float32(0.5), 0.5)
	checkConversion[float64](t, float32(0.1))
	checkConversion[float64](t, int64(1<<53+1))
	checkConversion[float64](t, uint64(math.MaxUint64))
	checkConversion[int64](t, 1e6, 1000000)
	checkConversion[int8](t, -2.0, -2)
	checkConversion[uint64](t, float64(1<<63), 1<<63)
	for _, number := range []float64{2.5, math.NaN(), math.Inf(1), -1e19, 1 << 64} {
		checkConversion[int](t, number)
	}
	checkConversion(t, []byte{1, 2}, [2]byte{1, 2})
	checkConversion[[2]byte](t, []byte{1})
	checkConversion[[2]byte](t, [3]byte{})
	checkConversion[[]byte](t, "ab")
	checkConversion[string](t, 'a')
	checkConversion[int](t, "1")
	checkConversion[int](t, tuple.TextPrefix("1"))
	checkConversion[bool](t, 1)
	checkConversion[time.Time](t, 1700000000)
}

func TestEncodeBoundKeepsOrderOfUnrepresentableBounds(t *testing.T) {
	floats, _ := tuple.NewCodec[float32]()
	for _, test := range []struct {
		below, above float32
		bound        float64
	}{{0, math.SmallestNonzeroFloat32, math.SmallestNonzeroFloat64}, {math.MaxFloat32, float32(math.Inf(1)), math.MaxFloat64}} {
		if bound, err := floats.EncodeBound(tuple.Tuple{test.bound}); err != nil || bound <= floats.EncodeKey(test.below) || bound >= floats.EncodeKey(test.above) {
			t.Errorf("bound=%v err=%v, expected a key between %v and %v", test.bound, err, test.below, test.above)
		}
	}
	arrays, _ := tuple.NewCodec[[2]byte]()
	if bound, err := arrays.EncodeBound(tuple.Tuple{[]byte{0x80}}); err != nil || bound <= arrays.EncodeKey([2]byte{0x7f, 0xff}) || bound > arrays.EncodeKey([2]byte{0x80}) {
		t.Errorf("bound=%q err=%v, expected the start of the arrays with the first byte 0x80", bound, err)
	}
}
