package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestAuditOfMixedFleetHasNoViolation(t *testing.T) {
	command := exec.CommandContext(t.Context(), "ledger", "audit", "--duration", "4s", "--peers")
	command.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	output, err := command.CombinedOutput()
	for _, expected := range []string{"violations: 0\n", "\nfault:", "\nchecked_values:", "\nresumed:", "\ndelayed_outbox:commits:", "\nrejected_outbox:commits:"} {
		if err != nil || !strings.Contains(string(output), expected) {
			t.Fatalf("err=%v output=%s, expected %q", err, output, expected)
		}
	}
}
