package table_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

// nonceCodec starts each value with random bytes, as an encrypting codec does.
type nonceCodec struct{}

const nonceSize = 8

func (nonceCodec) EncodeValue(value string) ([]byte, error) {
	data, err := json.Marshal(value)
	return append([]byte(rand.Text()[:nonceSize]), data...), err
}

func (nonceCodec) DecodeValue(data []byte) (value string, err error) {
	err = json.Unmarshal(data[nonceSize:], &value)
	return value, err
}

var nonceCards = table.NewTableWithCodec[int]("cards", nonceCodec{})

const cardCount = 200

func loadCards(ctx context.Context, t *testing.T, store objectstore.Store, text string) error {
	load := table.NewBulkLoad(table.BulkLoadOptions{JobID: "cards", TemporaryDirectory: t.TempDir()}, nonceCards)
	defer load.Close()
	for key := range cardCount {
		_ = nonceCards.StageRecord(load, key, fmt.Sprintf("%s-%d-%s", text, key, strings.Repeat("x", 1000))) // CreateDatabase returns it.
	}
	return load.CreateDatabase(ctx, store, withoutLog)
}

// The first call is paused at each of its PUTs in turn. It continues after the second call has completed.
func TestLoadWithRandomizedCodecResumes(t *testing.T) {
	for putNumber, wasPaused := 1, true; wasPaused && !t.Failed(); putNumber++ {
		synctest.Test(t, func(t *testing.T) {
			database, putCount, result := ledgertest.NewDatabase(t), 0, make(chan error, 1)
			store := database.GetStore()
			connection := scenario.NewConnection(store)
			rule := connection.SuspendRequests(func(request scenario.Request) bool {
				if request.Method == scenario.MethodPut {
					putCount++
				}
				return putCount >= putNumber
			})
			go func() { result <- loadCards(t.Context(), t, connection, "secret") }()
			select {
			case <-rule.GetMatched():
			case err := <-result:
				wasPaused, result = false, make(chan error, 1)
				result <- err
			}
			requireSuccess(t, loadCards(t.Context(), t, store, "secret"))
			rule.ReleaseRequests()
			if err := <-result; err != nil {
				requireError(t, err, ledger.ErrRetryable)
			}
			requireSuccess(t, loadCards(t.Context(), t, store, "secret"))
			requireError(t, loadCards(t.Context(), t, store, "public"), ledger.ErrJobIDReused)
			if report := requireResult(admin.VerifyDatabase(t.Context(), store, admin.VerifyOptions{}))(t); len(report.Faults) > 0 {
				t.Fatalf("putNumber=%d: faults=%v", putNumber, report.Faults)
			}
			db := database.OpenInstance().DB
			if records := requireResult(nonceCards.LoadRange(t.Context(), db, table.Query{}))(t); len(records) != cardCount {
				t.Fatalf("putNumber=%d: recordCount=%d, expected %d", putNumber, len(records), cardCount)
			}
			requireSuccess(t, nonceCards.EraseRecord(t.Context(), db, 7, ledger.WithJobID("erasure")))
			if found := requireResult(remnants.SearchStore(t.Context(), store, regexp.MustCompile("secret-7-")))(t); len(found.ObjectNames) > 0 {
				t.Fatalf("putNumber=%d: remnants=%v, expected none", putNumber, found.ObjectNames)
			}
		})
	}
}
