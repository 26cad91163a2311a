package main

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

func TestCanceledCommandReleasesErasureDelay(t *testing.T) {
	t.Parallel()
	storeURL := "file://" + t.TempDir()
	runCall := func(ctx context.Context, call func(*ledger.DB) error) error {
		root := newRootCommand()
		root.AddCommand(&cobra.Command{Use: "call", RunE: func(command *cobra.Command, _ []string) error { return runWithDatabase(command, call) }})
		root.SetArgs([]string{"call", "--store", storeURL})
		return root.ExecuteContext(ctx)
	}
	signalContext, sendSignal := context.WithCancel(t.Context())
	defer sendSignal()
	err := runCall(signalContext, func(db *ledger.DB) error {
		_, err := removal.NewRemover(engine.UnwrapHandle(db)).RepeatPass(signalContext, policy.MaxUndelayedPassCount, policy.MaxUndelayedPassCount+1, func() (bool, error) {
			sendSignal()
			return false, signalContext.Err()
		})
		return err
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("err=%v, expected context.Canceled", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), policy.ErasureDelayDuration*3/4)
	defer cancel()
	err = runCall(ctx, func(db *ledger.DB) error {
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tx.PutValue("key", []byte("secret"))
			return nil
		})
		return errors.Join(err, db.EraseKey(ctx, "key", jobtest.WithNewID()))
	})
	if err != nil {
		t.Errorf("erasure after the canceled command: %v", err)
	}
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(text []byte) (int, error) { return write(text) }

// A second signal terminates the process during Close.
func TestTokenIsPrintedBeforeDatabaseIsClosed(t *testing.T) {
	t.Parallel()
	var opened *ledger.DB
	var output strings.Builder
	root := newRootCommand()
	root.AddCommand(&cobra.Command{Use: "call", RunE: func(command *cobra.Command, _ []string) error {
		return runWithDatabase(command, func(db *ledger.DB) error {
			opened = db
			return explainCommitError(&ledger.UnknownOutcomeError{Token: "TOKEN", Err: context.Canceled})
		})
	}})
	root.SetArgs([]string{"call", "--store", "file://" + t.TempDir()})
	root.SetErr(writerFunc(func(text []byte) (int, error) {
		if _, err := opened.GetValue(t.Context(), "key"); !errors.Is(err, ledger.ErrNotFound) {
			t.Errorf("err=%v while %q is printed, expected ErrNotFound from an open database", err, text)
		}
		return output.Write(text)
	}))
	if status := executeCommand(t.Context(), root); status != exitFailure || strings.Count(output.String(), "ledger resolve TOKEN") != 1 {
		t.Errorf("status=%d output=%q, expected %d and the token once", status, output.String(), exitFailure)
	}
}
