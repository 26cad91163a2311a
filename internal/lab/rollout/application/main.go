// Command application is one instance of the rollout test. It uses only the API that version 0.4 has too.
//
// It commits, reads and waits until its standard input ends. For each line of input, and
// at its end, it prints what it has done since the last one. Its arguments are the store
// directory and the mode, "peer" or "store-only". After ErrNewerFormat it keeps trying.
// In the mode "create" it only creates the database, in the format of its release.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/filestore"
)

// operationTimeout leaves room for a machine that runs other tests.
const operationTimeout = time.Minute

// isReleased is set to "true" in the builds of earlier releases, which shed a read beside a lagging owner at any deadline.
var isReleased string

// accounts are in different partitions, and sum to 0.
var accounts = []string{"a/balance", "b/balance", "c/balance", "d/balance", "e/balance", "f/balance"}

// recorder is a store that notes the heads to which it sends a PUT.
type recorder struct {
	objectstore.Store `json:"-"`

	mutex        sync.Mutex
	CommitCount  int
	WrittenHeads map[string]bool
	// IsFenced means that an operation has returned ErrNewerFormat, or has ended for errUnreadableHead. Tokens has those of its unknown outcomes.
	IsFenced          bool
	Tokens            []string
	MaxCommitDuration time.Duration
	// cancelOperations ends the current call of runOperations.
	cancelOperations context.CancelCauseFunc
}

// errUnreadableHead ends the operations of an earlier release. If it has posted a request to an owner
// when the upgrade is finalized, it waits for the result until the deadline, and only logs the format.
var errUnreadableHead = errors.New("a background reload has found a head in a newer format")

// Write receives the log of an earlier release.
func (r *recorder) Write(line []byte) (int, error) {
	if text := string(line); strings.Contains(text, "reload head") && strings.Contains(text, ledger.ErrNewerFormat.Error()) {
		r.updateState(func() { r.cancelOperations(errUnreadableHead) })
	}
	return os.Stderr.Write(line)
}

func (r *recorder) PutObject(ctx context.Context, name string, body []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	if strings.Contains(name, "/heads/") {
		r.updateState(func() { r.WrittenHeads[name] = true })
	}
	return r.Store.PutObject(ctx, name, body, expected)
}

func (r *recorder) updateState(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

func (r *recorder) printReport() {
	r.updateState(func() {
		exitOnError(json.NewEncoder(os.Stdout).Encode(r))
		r.CommitCount, r.WrittenHeads, r.Tokens, r.MaxCommitDuration = 0, map[string]bool{}, nil, 0
	})
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// createDatabase gives each account a partition.
func createDatabase(store objectstore.Store) {
	plan, err := admin.NewLoadPlan([]string{"b", "c", "d", "e", "f"}, 0)
	exitOnError(err)
	for index := range plan.GetPartitionCount() {
		exitOnError(plan.LoadPartition(context.Background(), store, index, slices.Values([]admin.Record{})))
	}
	exitOnError(plan.CreateDatabase(context.Background(), store))
}

func main() {
	store, err := filestore.OpenStore(os.Args[1])
	exitOnError(err)
	if os.Args[2] == "create" {
		createDatabase(store)
		return
	}
	options := []ledger.Option{ledger.WithOperationTimeout(operationTimeout)}
	if os.Args[2] == "peer" {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		exitOnError(err)
		options = append(options, ledger.WithPeers(listener, ""))
	}
	r := &recorder{Store: store, WrittenHeads: map[string]bool{}, cancelOperations: func(error) {}}
	if isReleased == "true" {
		options = append(options, ledger.WithLogger(slog.New(slog.NewTextHandler(r, nil))))
	}
	db, err := ledger.OpenDatabase(context.Background(), r, options...)
	exitOnError(err)
	input, endInput := context.WithCancel(context.Background())
	go func() {
		defer endInput()
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			r.printReport()
		}
	}()
	for ; input.Err() == nil; time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithCancelCause(context.Background())
		r.updateState(func() { r.cancelOperations = cancel })
		r.runOperations(ctx, db)
		cancel(nil)
	}
	exitOnError(db.Close(context.Background()))
	r.printReport()
}

// checkResult exits unless err is nil or a fence. err must be that of one call: errors.Is would accept any part of joined errors.
func (r *recorder) checkResult(ctx context.Context, err error) {
	if !errors.Is(err, ledger.ErrNewerFormat) && (!errors.Is(err, context.Canceled) || !errors.Is(context.Cause(ctx), errUnreadableHead)) {
		exitOnError(err)
		return
	}
	if isReleased != "true" {
		log.Fatalf("the current release is fenced: %v", err)
	}
	r.updateState(func() {
		r.IsFenced = true
		if unknown, isUnknown := errors.AsType[*ledger.UnknownOutcomeError](err); isUnknown {
			r.Tokens = append(r.Tokens, unknown.Token)
		}
	})
}

// runOperations commits one transfer, for which a wait is pending, and checks the sum.
func (r *recorder) runOperations(ctx context.Context, db *ledger.DB) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	key, waited := fmt.Sprint("transfer/", rand.Uint64()), make(chan error, 1)
	go func() {
		waited <- db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
			_, err := tx.GetValue(key)
			if errors.Is(err, ledger.ErrNotFound) {
				return false, nil
			}
			return true, err
		})
	}()
	startedAt := time.Now()
	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		indexes := rand.Perm(len(accounts))
		tx.AddValue(accounts[indexes[0]], 1)
		tx.AddValue(accounts[indexes[1]], -1)
		tx.AddValue("transfers", 1)
		tx.InsertValue(key, []byte("1"))
		return nil
	})
	if r.checkResult(ctx, err); err != nil {
		return
	}
	r.updateState(func() {
		r.CommitCount, r.MaxCommitDuration = r.CommitCount+1, max(r.MaxCommitDuration, time.Since(startedAt))
	})
	r.checkResult(ctx, <-waited)
	err = db.RunReadTransaction(ctx, checkSum)
	for isReleased == "true" && err != nil && strings.Contains(err.Error(), "the database is overloaded") {
		err = db.RunReadTransaction(ctx, checkSum)
	}
	r.checkResult(ctx, err)
}

func checkSum(tx *ledger.ReadTx) error {
	entries, err := tx.GetEntries(accounts...)
	if err != nil {
		return err
	}
	sum := 0
	for _, entry := range entries {
		if !entry.Exists {
			continue
		}
		balance, err := strconv.Atoi(string(entry.Value))
		if err != nil {
			return err
		}
		sum += balance
	}
	if sum != 0 {
		return fmt.Errorf("the accounts sum to %d, expected 0", sum)
	}
	return nil
}
