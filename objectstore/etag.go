package objectstore

import "github.com/nuvola-fleet/ledger/internal/base/storehint"

// ComputeETag returns the ETag that S3 assigns to an unencrypted single-part
// object: the quoted hexadecimal MD5 of body. It is for implementations of
// Store. A caller of a Store must also work with any other ETags.
func ComputeETag(body []byte) ETag { return ETag(storehint.NewDigests(body).GetETag()) }
