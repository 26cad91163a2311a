package transfer

import (
	"bytes"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

const inputBlockSize = 32 << 10

// ErrInputChanged means that a VerifiedInput differs from its first read.
var ErrInputChanged = fmt.Errorf("%w: the input has changed during the import", failure.ErrInvalidArgument)

// VerifiedInput is an input whose readers all return the same bytes. A reader fails with
// ErrInputChanged before the first block that differs, so an import commits no unchecked change.
type VerifiedInput struct {
	Source *Input
	// blockDigests has the digest of each block as it was first read. The last block of Source is shorter than inputBlockSize, and may be empty.
	blockDigests []uint64
}

// NewReader returns a reader of the whole input.
func (i *VerifiedInput) NewReader() io.Reader {
	return &verifiedReader{input: i, source: i.Source.NewReader()}
}

type verifiedReader struct {
	input  *VerifiedInput
	source io.Reader
	// block has the unread bytes of the last of blockCount blocks, and err follows them.
	block      bytes.Buffer
	blockCount int
	err        error
}

func (r *verifiedReader) Read(buffer []byte) (int, error) {
	for r.block.Len() == 0 {
		if r.err != nil {
			return 0, r.err
		}
		if r.err = r.loadBlock(); r.err != nil {
			r.block.Reset()
		} else if r.block.Len() < inputBlockSize {
			r.err = io.EOF
		}
	}
	return r.block.Read(buffer)
}

func (r *verifiedReader) loadBlock() error {
	if _, err := r.block.ReadFrom(io.LimitReader(r.source, inputBlockSize)); err != nil {
		return err
	}
	digest := xxhash.Sum64(r.block.Bytes())
	if r.blockCount == len(r.input.blockDigests) {
		r.input.blockDigests = append(r.input.blockDigests, digest)
	}
	if r.input.blockDigests[r.blockCount] != digest {
		return ErrInputChanged
	}
	r.blockCount++
	return nil
}
