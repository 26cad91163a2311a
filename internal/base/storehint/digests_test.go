package storehint

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"testing"
)

func TestDigestsAreSharedOnlyForSameBody(t *testing.T) {
	body := []byte("revision 1")
	shared := NewDigests(body)
	ctx := ShareDigests(t.Context(), shared)
	if GetDigests(ctx, body) != shared {
		t.Error("the same body has new Digests, expected those of the context")
	}
	for _, sent := range [][]byte{body, bytes.ToUpper(body), body[:4], body[1:], nil} {
		if digests := GetDigests(ctx, sent); digests.GetMD5() != md5.Sum(sent) || digests.GetSHA256() != sha256.Sum256(sent) {
			t.Errorf("body=%q has the digests of another body", sent)
		}
	}
}
