package objectstore

import (
	"crypto/fips140"
	"crypto/md5"
	"encoding/hex"
)

// ComputeETag returns the ETag that S3 assigns to an unencrypted single-part
// object: the quoted hexadecimal MD5 of body. It is for implementations of
// Store. A caller of a Store must also work with any other ETags.
func ComputeETag(body []byte) ETag {
	var digest [md5.Size]byte
	fips140.WithoutEnforcement(func() { digest = md5.Sum(body) }) // An ETag is not a security function.
	var quoted [2*md5.Size + 2]byte
	quoted[0], quoted[len(quoted)-1] = '"', '"'
	hex.Encode(quoted[1:], digest[:])
	return ETag(quoted[:])
}
