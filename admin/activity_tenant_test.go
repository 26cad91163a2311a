package admin_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// The tenant appends to one stream, which no split can divide, faster than its head can flush.
func TestActivityAndErrorsNameRefusedTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const prefix, subject = "orgs/heavy/", `"orgs/heavy/"`
		f := &observedFleet{t: t, database: ledgertest.NewDatabase(t)}
		for index, peer := range f.database.OpenPeers(3, func(c *config.Config) { c.FlushSize, c.MaxHeadSize = 1<<10, 32<<10 }) {
			f.instances = append(f.instances, peer.Instance)
			f.setLatency(index, usualStoreLatency)
		}
		var refusal atomic.Pointer[error]
		var writers sync.WaitGroup
		t.Cleanup(writers.Wait)
		appendEvents := func(db *ledger.DB) {
			_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				for range 10 {
					tx.AppendValue(prefix+"log", []byte(strings.Repeat("v", 3500)))
				}
				return nil
			})
			if ledger.GetDelayCause(err) == ledger.CauseBusyTenant {
				refusal.Store(&err)
			}
		}
		writers.Go(func() {
			for index := 0; background.SleepFor(t.Context(), 50*time.Millisecond) == nil; index++ {
				writers.Go(func() { appendEvents(f.instances[index%len(f.instances)].DB) })
			}
		})
		findings := f.loadActivity().Findings
		if !slices.ContainsFunc(findings, func(row admin.Finding) bool { return row.Cause == ledger.CauseBusyTenant && row.Subject == subject }) {
			t.Errorf("findings=%+v, expected one with the tenant %s", findings, subject)
		}
		if err := refusal.Load(); err == nil || !errors.Is(*err, ledger.ErrRetryable) || !strings.Contains(fmt.Sprint(*err), subject) {
			t.Errorf("refusal=%v, expected an ErrRetryable that names %s", err, subject)
		}
	})
}
