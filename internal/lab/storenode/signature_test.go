package storenode

import (
	"net/http"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

func TestVerifyRequestRefusesOldSignature(t *testing.T) {
	request, err := control.NewSignedRequest(t.Context(), LoopbackCredentials, http.MethodGet, "http://127.0.0.1:1/ledger/a", nil)
	if err != nil {
		t.Fatal(err)
	}
	verifier := &signatureVerifier{credentials: LoopbackCredentials}
	if failure := verifier.verifyRequest(request, time.Now()); failure != nil {
		t.Fatalf("failure=%+v, expected none", failure)
	}
	if failure := verifier.verifyRequest(request, time.Now().Add(16*time.Minute)); failure == nil || failure.code != "RequestTimeTooSkewed" {
		t.Fatalf("failure=%+v, expected RequestTimeTooSkewed", failure)
	}
}
