package scenario_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/table"
)

// The editor writes the next version of the catalog in its turn, and fails after the reader has read that version.
func TestPredictedCatalogIsNotCached(t *testing.T) {
	names := table.NewTable[string, string]("names")
	byValue := table.NewUniqueIndex(names, "by_value", func(_, value string) string { return value })
	// The records share the head of the catalog, and so its turns.
	counts := table.NewTable[string, int]("counts")
	incrementCount := func(key string) closure {
		return func(tx *ledger.Tx) error {
			count, err := counts.GetRecord(tx, key)
			if counts.PutRecord(tx, key, count.Value+1); !errors.Is(err, ledger.ErrNotFound) {
				return err
			}
			return nil
		}
	}
	for name, readAbsentTable := range map[string]closure{
		"record": func(tx *ledger.Tx) error { _, err := names.GetRecords(tx, "acme"); return err },
		"index": func(tx *ledger.Tx) error {
			if _, err := byValue.GetRecord(tx, "Acme"); !errors.Is(err, ledger.ErrNotFound) {
				return err
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *cluster) {
				c.operator.commitTransaction(incrementCount("hot"))
				writer, rules, runCount := c.openInstance(), make(chan *scenario.Rule, 1), 0
				match := func(request scenario.Request) bool { return matchPut(request) && matchHeadOrNode(request) }
				hasReadCatalog, isEditorInTurn := make(chan struct{}), make(chan struct{})
				// A first run would wait for a commit of the catalog that has been sent, so that of the reader ends during the editor's turn.
				waitForEditor := sync.OnceFunc(func() {
					close(hasReadCatalog)
					<-isEditorInTurn
				})
				var maxReadVersion uint64
				reader := writer.startTransaction(joinClosures(incrementCount("hot"), readAbsentTable, func(tx *ledger.Tx) error {
					run := engine.UnwrapHandle(tx).GetRun()
					read, err := catalog.ReadCatalog(run.Context, run.Transaction)
					if waitForEditor(); err == nil {
						maxReadVersion = max(maxReadVersion, read.Version)
					}
					return err
				}))
				waitForChannel(c.t, "read of the catalog", hasReadCatalog)
				editor := writer.startTransaction(func(tx *ledger.Tx) error {
					if _, err := counts.GetRecord(tx, "stop"); !errors.Is(err, ledger.ErrNotFound) {
						return err
					}
					run := engine.UnwrapHandle(tx).GetRun()
					edited, err := catalog.ReadCatalogForEdit(run)
					if err != nil {
						return err
					}
					err = errors.Join(edited.WriteNextVersion(run.Transaction), incrementCount("hot")(tx))
					switch runCount++; runCount {
					case 1:
						c.operator.commitTransaction(incrementCount("hot"))
					case 2:
						close(isEditorInTurn)
						time.Sleep(time.Millisecond)
						rules <- writer.SuspendRequests(match)
					}
					return err
				})
				put := waitForChannel(c.t, "second run", rules)
				c.waitForMatch(put)
				time.Sleep(2 * scenario.RoundTrip)
				c.operator.commitTransaction(incrementCount("stop"))
				put.ReleaseRequests()
				editor.requireCommit()
				reader.requireCommit()
				stored, err := catalog.LoadCatalog(c.t.Context(), engine.UnwrapHandle(c.operator.DB))
				requireNoError(c.t, err)
				requireEqual(c.t, "maxReadVersion", maxReadVersion, stored.Version+1)
				requireEqual(c.t, "cachedVersion", catalog.GetCatalogCache(engine.UnwrapHandle(writer.DB)).Newest.Load().Version, stored.Version)
			})
		})
	}
}
