package head

import (
	"reflect"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/fuzztest"
)

// storeSampleRequests stores requests that fill most fields of a head, and returns them.
func (w *writer) storeSampleRequests() (requests []*Request) {
	store := func(r *Request) {
		w.storeRequest(r)
		requests = append(requests, r)
	}
	store(w.makeRequest(KindCommit, "a"))
	store(w.makeRequest(KindCommit, "a"))
	store(w.makeRequest(KindHold, "b"))
	store(&Request{Kind: KindRaiseFence, Fences: []Fence{{"a", 1, "subject"}}})
	prewrite := w.makeRequest(KindPrewrite, "c")
	prewrite.Span.End, prewrite.Reads = "", []Read{{Keys: keyrange.ForPrefix("d"), Observed: []tree.TransactionID{{1}}}}
	prewrite.Owner.Participants, prewrite.Owner.UnlockedReads = []string{"c"}, prewrite.Reads
	prewrite.Writes = append(prewrite.Writes, Write{Operation: OperationAppend, Key: "e", Value: "event"})
	store(prewrite)
	rejected := w.makeRequest(KindCommit, "f")
	rejected.Writes[0].Operation = OperationCompareAndSet
	store(rejected)
	merge := w.makeRequest(KindCommit, "g")
	merge.Writes[0] = Write{Operation: OperationMerge, Key: "g", Merge: config.MergeID{Name: "sum", Version: 1}}
	store(merge)
	store(&Request{Kind: KindResolve, Status: Status{State: StateAborted}})
	store(&Request{Kind: KindSplit, ID: 1000, BaseRevision: w.Revision, Edit: &Edit{
		Head: GetID(""), Pieces: []Piece{{}, {Start: "m"}}, Flushed: []string{"a"}, Replaced: []tree.ObjectID{{BaseRevision: 1}},
	}})
	return requests
}

func FuzzDecodeHead(f *testing.F) {
	w := newWriter(f)
	f.Add(fuzztest.GetPayload(f, codec.KindHead, EncodeHead(w.Head)))
	w.storeSampleRequests()
	payload := fuzztest.GetPayload(f, codec.KindHead, EncodeHead(w.Head))
	f.Add(payload)
	f.Add(payload[:len(payload)/2])
	f.Fuzz(func(t *testing.T, payload []byte) {
		var h *Head
		if !fuzztest.CheckDecoder(t, len(payload), failure.ErrCorrupt, func() (err error) {
			h, _, err = DecodeHead("", codec.SealEnvelope(codec.KindHead, payload))
			return err
		}) {
			return
		}
		if decoded, _, err := DecodeHead("", EncodeHead(h)); err != nil || !reflect.DeepEqual(decoded, h) {
			t.Fatalf("round trip gave %+v, %v; expected %+v", decoded, err, h)
		}
	})
}

func encodeRequest(r *Request) string {
	var e codec.Encoder
	PutRequest(&e, r)
	return string(e.Bytes)
}

// A combiner applies whatever decodes, so that must not panic either.
func FuzzGetRequest(f *testing.F) {
	w := newWriter(f)
	for _, request := range w.storeSampleRequests() {
		f.Add(encodeRequest(request))
	}
	f.Fuzz(func(t *testing.T, payload string) {
		var request *Request
		if !fuzztest.CheckDecoder(t, len(payload), failure.ErrCorrupt, func() error {
			d := codec.NewDecoder(payload)
			request = GetRequest(d)
			return d.FinishDecoding()
		}) {
			return
		}
		if decoded := GetRequest(codec.NewDecoder(encodeRequest(request))); !reflect.DeepEqual(decoded, request) {
			t.Fatalf("round trip gave %+v, expected %+v", decoded, request)
		}
		w.MakeNextRevision().ApplyRequest(t.Context(), request, &w.environment)
	})
}

func FuzzDecodeExternalValue(f *testing.F) {
	f.Add(fuzztest.GetPayload(f, codec.KindValue, EncodeExternalValue(ExternalValue{Key: "key", MinTimestamp: 1, Bytes: "value"})))
	f.Add([]byte(EncodeReference(Reference{ID: tree.ObjectID{BaseRevision: 1}})))
	f.Fuzz(func(t *testing.T, payload []byte) {
		body := codec.SealEnvelope(codec.KindValue, payload)
		fuzztest.CheckDecoder(t, len(payload), failure.ErrCorrupt, func() error {
			_, err := DecodeReference(string(payload))
			return err
		})
		if fuzztest.CheckDecoder(t, len(payload), failure.ErrCorrupt, func() error {
			_, err := Reference{}.DecodeValue(body)
			return err
		}) {
			t.Fatal("a value was accepted for a reference with another digest")
		}
	})
}

func FuzzHistoryKeyKeepsOrder(f *testing.F) {
	f.Add("a", uint64(2), "a\x00", uint64(1))
	f.Add("a\x00\x01v", uint64(1), "a", uint64(1<<8))
	f.Fuzz(func(t *testing.T, key string, timestamp uint64, otherKey string, otherTimestamp uint64) {
		historyKey := GetVersionKey(key, timestamp)
		if parsed, isVersion := ParseHistoryKey(historyKey); parsed != key || !isVersion {
			t.Fatalf("key=%q: parsed=%q isVersion=%v", key, parsed, isVersion)
		}
		isBefore := key < otherKey || key == otherKey && timestamp < otherTimestamp
		if (historyKey < GetVersionKey(otherKey, otherTimestamp)) != isBefore || GetHistoryRange(keyrange.ForKey(otherKey)).ContainsKey(historyKey) != (key == otherKey) {
			t.Fatalf("the history keys of (%q, %d) and (%q, %d) are out of order", key, timestamp, otherKey, otherTimestamp)
		}
	})
}
