// Command application is one instance of the rollout test. It uses only the API that the second release has too.
//
// It commits, reads and waits until its standard input ends. For each line of input, and
// at its end, it prints what it has done since the last one. Its argument is the store directory.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/filestore"
)

// operationTimeout leaves room for a machine that runs other tests.
const operationTimeout = time.Minute

// accounts are in different partitions, and sum to 0.
var accounts = []string{"a/balance", "b/balance", "c/balance", "d/balance", "e/balance", "f/balance"}

// recorder is a store that notes the heads to which it sends a PUT.
type recorder struct {
	objectstore.Store `json:"-"`

	mutex        sync.Mutex
	CommitCount  int
	WrittenHeads map[string]bool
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
		r.CommitCount, r.WrittenHeads = 0, map[string]bool{}
	})
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	store, err := filestore.OpenStore(os.Args[1])
	exitOnError(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	exitOnError(err)
	r := &recorder{Store: store, WrittenHeads: map[string]bool{}}
	db, err := ledger.OpenDatabase(context.Background(), r, ledger.WithPeers(listener, ""), ledger.WithOperationTimeout(operationTimeout))
	exitOnError(err)
	input, endInput := context.WithCancel(context.Background())
	go func() {
		defer endInput()
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			r.printReport()
		}
	}()
	for ; input.Err() == nil; time.Sleep(20 * time.Millisecond) {
		exitOnError(runOperations(db))
		r.updateState(func() { r.CommitCount++ })
	}
	exitOnError(db.Close(context.Background()))
	r.printReport()
}

// runOperations commits one transfer, for which a wait is pending, and checks the sum.
func runOperations(db *ledger.DB) error {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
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
	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		indexes := rand.Perm(len(accounts))
		tx.AddValue(accounts[indexes[0]], 1)
		tx.AddValue(accounts[indexes[1]], -1)
		tx.AddValue("transfers", 1)
		tx.InsertValue(key, []byte("1"))
		return nil
	})
	if err != nil {
		return err
	}
	return errors.Join(<-waited, db.RunReadTransaction(ctx, checkSum))
}

func checkSum(tx *ledger.ReadTx) error {
	entries, err := tx.GetEntries(accounts...)
	sum := 0
	for _, entry := range entries {
		balance, _ := strconv.Atoi(string(entry.Value)) // An absent account has 0.
		sum += balance
	}
	if sum != 0 {
		return fmt.Errorf("the accounts sum to %d, expected 0", sum)
	}
	return err
}
