package tlsnet

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestManualStatesHandshakeTimeout(t *testing.T) {
	page, err := os.ReadFile("../../../../docs/internals/members.md")
	if err != nil {
		t.Fatal(err)
	}
	if expected := fmt.Sprintf("| An unfinished handshake | Disconnected after %v s", handshakeTimeout.Seconds()); !strings.Contains(string(page), expected) {
		t.Errorf("members.md lacks %q", expected)
	}
}
