package peer

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// Pages of listings are most of the bytes between peers. Sending a byte costs a hundred times as much as compressing it.

// compressReplies returns serve for callers that use decompressReply.
func compressReplies(serve Handler) Handler {
	return func(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
		err := serve(ctx, d, e)
		if err == nil {
			e.Bytes = codec.CompressMessage(e.Bytes)
		}
		return err
	}
}

func decompressReply(d *codec.Decoder, err error) (*codec.Decoder, error) {
	if err != nil {
		return nil, err
	}
	if err = codec.DecompressMessage(d); err != nil {
		return nil, errors.Join(ErrNoOwner, err)
	}
	return d, nil
}
