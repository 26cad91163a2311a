package main

import (
	"context"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/objectstore/filestore"
)

func TestResolveCommandAcceptsTokenOfErrorMessage(t *testing.T) {
	loseReply := func(context.Context) error { return config.ErrNoCommitReply }
	for expectedText, fault := range map[string]ledger.Option{
		`{"committed":true,"timestamp":`: func(c *config.Config) { c.AfterFlip = loseReply },
		`{"committed":false}`:            func(c *config.Config) { c.BeforeFlip = loseReply },
	} {
		directory := t.TempDir()
		store, err := filestore.OpenStore(directory)
		if err != nil {
			t.Fatal(err)
		}
		db, err := ledger.OpenDatabase(t.Context(), store, fault)
		if err != nil {
			t.Fatal(err)
		}
		_, commitErr := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			tx.PutValue("key", nil)
			return nil
		})
		if err := db.Close(t.Context()); err != nil {
			t.Fatal(err)
		}
		_, commandLine, _ := strings.Cut(explainCommitError(commitErr).Error(), ": ledger ")
		exitStatus, stdout, stderr := runStoreCommand(t, append([]string{"--store", "file://" + directory, "--json=true"}, strings.Fields(commandLine)...)...)
		if exitStatus != exitSuccess || !strings.HasPrefix(stdout, expectedText) {
			t.Errorf("ledger %s: exitStatus=%d stdout=%s stderr=%s, expected %s", commandLine, exitStatus, stdout, stderr, expectedText)
		}
	}
}
