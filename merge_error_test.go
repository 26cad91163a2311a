package ledger_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// The owner of the key runs the function for the other peers. Each successful merge changes the text of the later errors.
func TestCommitErrorMatchesErrorOfMergeFunction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errRefused := errors.New("refused")
		peers := ledgertest.NewDatabase(t).OpenPeers(3, ledger.WithMergeFunction("extend", 1, func(value []byte, _ bool, operand []byte) ([]byte, error) {
			if len(operand) == 0 {
				return nil, fmt.Errorf("%w at length %d", errRefused, len(value))
			}
			return append(value, operand...), nil
		}))
		runMerge := func(db *ledger.DB, operand string) {
			_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				tx.MergeValue("key", "extend", 1, []byte(operand))
				return nil
			})
			if isRefused := errors.Is(err, errRefused) && errors.Is(err, ledger.ErrConditionFailed); operand == "" && !isRefused || operand != "" && err != nil {
				t.Errorf("operand=%q: err=%v, expected errRefused and ErrConditionFailed only for an empty operand", operand, err)
			}
		}
		runMerge(peers[0].DB, "")
		var writers sync.WaitGroup
		for index := range 60 {
			writers.Go(func() { runMerge(peers[index%len(peers)].DB, "x"[:index%2]) })
		}
		writers.Wait()
	})
}

// The store fails between the refusal and the read of the function's input.
func TestMergeErrorIsNotDroppedAfterFailedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errRefused := errors.New("refused")
		var instance *ledgertest.Instance
		var startOutage sync.Once
		instance = ledgertest.NewDatabase(t).OpenInstance(ledger.WithMergeFunction("once", 1, func(_ []byte, exists bool, _ []byte) ([]byte, error) {
			if !exists {
				return nil, nil
			}
			startOutage.Do(instance.DisconnectStore)
			return nil, errRefused
		}))
		runMerge := func() error {
			_, err := instance.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				tx.MergeValue("key", "once", 1, nil)
				return nil
			})
			return err
		}
		if err := runMerge(); err != nil {
			t.Fatal(err)
		}
		if err := runMerge(); !errors.Is(err, errRefused) && (!errors.Is(err, ledger.ErrRetryable) || errors.Is(err, ledger.ErrConditionFailed)) {
			t.Errorf("err=%v, expected errRefused, or ErrRetryable without ErrConditionFailed", err)
		} else {
			t.Log(err)
		}
		instance.ReconnectStore()
		if err := runMerge(); !errors.Is(err, errRefused) || !errors.Is(err, ledger.ErrConditionFailed) {
			t.Errorf("err=%v after the outage, expected errRefused and ErrConditionFailed", err)
		}
	})
}
