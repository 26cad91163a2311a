package storehint

import (
	"context"
	"crypto/fips140"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"sync"
)

// Digests computes each digest of one body once. It is safe for concurrent use.
type Digests struct {
	body                []byte
	md5Once, sha256Once sync.Once
	md5                 [md5.Size]byte
	sha256              [sha256.Size]byte
}

type digestsKey struct{}

// NewDigests returns the Digests of body, which must not change.
func NewDigests(body []byte) *Digests { return &Digests{body: body} }

// ShareDigests returns a context whose requests use digests for its body, so that the copies of a PUT hash it once.
func ShareDigests(ctx context.Context, digests *Digests) context.Context {
	return context.WithValue(ctx, digestsKey{}, digests)
}

// GetDigests returns the Digests of body. They are those in ctx only for the same memory, because a Store that wraps an adapter may replace the body.
func GetDigests(ctx context.Context, body []byte) *Digests {
	if shared, found := ctx.Value(digestsKey{}).(*Digests); found && len(body) > 0 && len(shared.body) == len(body) && &shared.body[0] == &body[0] {
		return shared
	}
	return NewDigests(body)
}

// GetMD5 also works in FIPS mode, because it is not used as a security function.
func (d *Digests) GetMD5() [md5.Size]byte {
	d.md5Once.Do(func() { fips140.WithoutEnforcement(func() { d.md5 = md5.Sum(d.body) }) })
	return d.md5
}

// GetSHA256 returns the SHA-256 of the body.
func (d *Digests) GetSHA256() [sha256.Size]byte {
	d.sha256Once.Do(func() { d.sha256 = sha256.Sum256(d.body) })
	return d.sha256
}

// GetETag returns the quoted hexadecimal MD5.
func (d *Digests) GetETag() string {
	digest := d.GetMD5()
	return `"` + hex.EncodeToString(digest[:]) + `"`
}
