package main

import (
	"context"
	"errors"
	"testing"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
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
		return errors.Join(err, db.EraseKey(ctx, "key"))
	})
	if err != nil {
		t.Errorf("erasure after the canceled command: %v", err)
	}
}
