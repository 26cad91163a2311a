package table_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// Each call is the quota recipe of docs/counts.md. It commits, unless the quota is used up.
func TestWritersOfOneQuotaAllCommit(t *testing.T) {
	const writerCount = 300
	sizes := table.NewTable[int, struct{ Size int64 }]("sizes")
	total := table.DeclareSum[struct{}](sizes, "total", "Size")
	errQuota := errors.New("the quota is exceeded")
	for _, test := range []struct {
		hasPeers bool
		quota    int64
	}{{false, writerCount}, {true, writerCount}, {false, 200}, {true, 200}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runDeployment(t, 1, func(t *testing.T, d deployment) {
				instances := d.openWriterInstances(test.hasPeers)
				var writers sync.WaitGroup
				var commitCount atomic.Int64
				for index := range writerCount {
					writers.Go(func() {
						_, err := instances[index%len(instances)].RunTransaction(t.Context(), func(tx *ledger.Tx) error {
							size, err := total.GetTotal(tx, struct{}{})
							if err == nil && size >= test.quota {
								return errQuota
							}
							sizes.InsertRecord(tx, index, struct{ Size int64 }{1})
							return err
						})
						if err == nil {
							commitCount.Add(1)
						} else if !errors.Is(err, errQuota) {
							t.Errorf("call %d: %v", index, err)
						}
					})
				}
				writers.Wait()
				if size := requireResult(total.LoadTotal(t.Context(), instances[0], struct{}{}))(t); size != test.quota || commitCount.Load() != test.quota {
					t.Errorf("size=%d commitCount=%d, expected %d", size, commitCount.Load(), test.quota)
				}
			})
		})
	}
}
