package codec

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"slices"
)

// signatureSize is that of a truncated HMAC-SHA-256.
const signatureSize = 16

// SigningKey authenticates text that an application gives to its clients. The zero value is no key.
type SigningKey [32]byte

// Signature is what OpenSignedText has found in a text. The zero value is that of an unsigned one.
type Signature struct {
	kind          Kind
	payload, code string
}

// IsPresent reports whether the text claims to be signed.
func (s Signature) IsPresent() bool { return s.code != "" }

func (k SigningKey) computeCode(kind Kind, payload []byte) []byte {
	hash := hmac.New(sha256.New, k[:])
	hash.Write([]byte{byte(kind)})
	hash.Write(payload)
	return hash.Sum(nil)[:signatureSize]
}

// SignText is SealText with a signature, which needs Format4. Without a key, the text is unsigned.
func (k SigningKey) SignText(kind Kind, payload []byte) string {
	if k == (SigningKey{}) {
		return SealText(kind, payload)
	}
	signed := slices.Concat(payload, k.computeCode(kind, payload))
	return base64.RawURLEncoding.EncodeToString(Envelope{Kind: kind, Version: Format4}.SealPayload(signed))
}

// VerifySignature reports whether SignText of k has made s.
func (k SigningKey) VerifySignature(s Signature) bool {
	return k != (SigningKey{}) && hmac.Equal([]byte(s.code), k.computeCode(s.kind, []byte(s.payload)))
}

// OpenSignedText is OpenText for the result of SignText. The caller must check the Signature.
func OpenSignedText(expectedKind Kind, text string) (*Decoder, Signature, error) {
	d, err := OpenText(expectedKind, text)
	if err != nil || d.GetVersion() < Format4 {
		return d, Signature{}, err
	}
	end := len(d.rest) - signatureSize
	if end < 0 {
		return nil, Signature{}, errMalformedText
	}
	signature := Signature{expectedKind, d.rest[:end], d.rest[end:]}
	d.rest = signature.payload
	return d, signature, nil
}
