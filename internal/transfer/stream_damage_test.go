package transfer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// truncatingStore drops the last byte of its first damagedCount replies.
type truncatingStore struct {
	objectstore.Store
	damagedCount int64
	replyCount   atomic.Int64
}

func (s *truncatingStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	object, err := s.Store.GetObject(ctx, name, cachedETag)
	if err == nil && s.replyCount.Add(1) <= s.damagedCount {
		object.Body = object.Body[:len(object.Body)-1]
	}
	return object, err
}

func TestSegmentIsCorruptOnlyIfTwoRepliesAgree(t *testing.T) {
	for damagedCount, expected := range map[int64]error{1: nil, math.MaxInt64: failure.ErrCorrupt} {
		synctest.Test(t, func(t *testing.T) {
			client, err := storeio.NewClient(&truncatingStore{Store: memstore.NewStore(), damagedCount: damagedCount}, config.NewConfig())
			if err != nil {
				t.Fatal(err)
			}
			written := []byte("content")
			stream, writeErr := WriteStream(t.Context(), client, "stream/", func(writer io.Writer) error {
				_, err := writer.Write(written)
				return err
			})
			content, readErr := io.ReadAll(stream.NewReader(t.Context(), client))
			if err := errors.Join(writeErr, readErr, client.Close(t.Context())); !errors.Is(err, expected) || bytes.Equal(content, written) != (expected == nil) {
				t.Errorf("damagedCount=%d: content=%q error=%v, expected error %v", damagedCount, content, err, expected)
			}
		})
	}
}

// varyingStore replies with variantCount different damaged bodies in turn. It rejects request 100.
type varyingStore struct {
	objectstore.Store
	variantCount int64
	replyCount   atomic.Int64
}

func (s *varyingStore) GetObject(_ context.Context, name string, _ objectstore.ETag) (objectstore.Object, error) {
	count := s.replyCount.Add(1)
	if count >= 100 {
		return objectstore.Object{}, objectstore.ErrRejected
	}
	return objectstore.Object{Body: append([]byte(name), byte(count%s.variantCount)), ETag: `"1"`}, nil
}

func TestVaryingDamageEndsRead(t *testing.T) {
	for _, test := range []struct {
		prefix       string
		variantCount int64
		expected     error
	}{
		{"stream/", 2, failure.ErrCorrupt},
		{"stream/", 100, errDamagedInTransit},
		{"LG/", 2, failure.ErrCorrupt}, // The body has the magic of an envelope, so the client itself repeats the GET.
	} {
		synctest.Test(t, func(t *testing.T) {
			client, err := storeio.NewClient(&varyingStore{Store: memstore.NewStore(), variantCount: test.variantCount}, config.NewConfig())
			if err != nil {
				t.Fatal(err)
			}
			_, readErr := io.ReadAll(Stream{Prefix: test.prefix, SegmentCount: 1}.NewReader(t.Context(), client))
			if err := errors.Join(readErr, client.Close(t.Context())); !errors.Is(err, test.expected) {
				t.Errorf("prefix=%q variantCount=%d: error=%v, expected %v", test.prefix, test.variantCount, err, test.expected)
			}
		})
	}
}
