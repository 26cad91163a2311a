package storecluster

import (
	"os"
	"path/filepath"
	"testing"
)

// A crash during a write in place would leave an empty file, and so change the store URL.
func TestRestartReplacesPortsFileAtomically(t *testing.T) {
	directory := t.TempDir()
	var files [2]os.FileInfo
	for index := range files {
		var reservations portReservations
		_, err := reservations.assignAddresses(t.Context(), directory, "127.0.0.1:0", 3)
		reservations.releasePorts()
		if err == nil {
			files[index], err = os.Stat(filepath.Join(directory, "ports"))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if os.SameFile(files[0], files[1]) {
		t.Error("the ports file was rewritten in place, expected a replacement")
	}
}
