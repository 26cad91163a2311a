package recipes

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

const QueueShardCount = 8

type JobKey struct {
	Shard      int
	EnqueuedAt time.Time
	ID         string
}

var Jobs = table.NewTable[JobKey, string]("jobs")

func EnqueueJob(tx *ledger.Tx, payload string) {
	Jobs.InsertRecord(tx, JobKey{mathrand.IntN(QueueShardCount), time.Now(), rand.Text()}, payload)
}

func RunQueueShard(ctx context.Context, db *ledger.DB, shard int, holder string, handleJob func(*ledger.Tx, string) error) {
	RunRole(ctx, db, fmt.Sprint("queue-", shard), holder, func(ctx context.Context, commit Commit) (err error) {
		for err == nil {
			var jobs []table.Record[JobKey, string]
			err = db.WaitUntil(ctx, func(tx *ledger.ReadTx) (_ bool, err error) {
				jobs, err = Jobs.GetRange(tx, table.Query{Prefix: tuple.Tuple{shard}, Limit: 100})
				return len(jobs) > 0, err
			})
			for index := 0; index < len(jobs) && err == nil; index++ {
				err = commit(func(tx *ledger.Tx) error {
					current, err := Jobs.GetRecords(tx, jobs[index].Key) // The job may have been deleted or edited since its listing.
					if err != nil || !current[0].Exists {
						return err
					}
					Jobs.DeleteRecord(tx, current[0].Key)
					return handleJob(tx, current[0].Value)
				})
			}
		}
		return err
	})
}
