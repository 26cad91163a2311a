package chaos

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
)

// openTimeout outlasts any sequence of faults.
const openTimeout = 5 * time.Minute

// instanceSettings is the first message to an instance.
type instanceSettings struct {
	StoreURL               string
	Seed                   uint64
	InstanceIndex          int
	IsFinalReader          bool
	IsPeer, UsesReadLeases bool
	// Boundaries, if set, makes the instance create the database with these partitions.
	Boundaries []string
}

// requestMessage is every later message to an instance.
type requestMessage struct {
	Request     *checker.Request
	ClockOffset time.Duration
	// PeerFault, if set, replaces the other fields.
	PeerFault *peerFault
}

type responseMessage struct {
	RequestID int
	Response  checker.Response
	// ForwardedCount is how many calls to peers have succeeded since the previous message.
	ForwardedCount uint64
}

// ServeInstance is the body of an instance process. It executes the requests of
// input concurrently, and returns without closing the database when input ends.
func ServeInstance(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder, encoder := gob.NewDecoder(input), gob.NewEncoder(output)
	var settings instanceSettings
	if err := decoder.Decode(&settings); err != nil {
		return err
	}
	store, err := storeurl.OpenStore(ctx, settings.StoreURL)
	if err != nil {
		return err
	}
	options := workload.GetInstanceOptions(settings.Seed, settings.InstanceIndex)
	var peers *faultyTransport
	if settings.IsPeer {
		if peers, err = listenForPeers(ctx); err != nil {
			return err
		}
		options = append(options, peers.enablePeers)
	}
	if settings.UsesReadLeases {
		options = append(options, workload.WithEagerReadLeases(config.RecommendedReadLeaseDuration))
	}
	var clockOffset atomic.Int64
	var reportedCount atomic.Uint64
	openDatabase := sync.OnceValues(func() (*ledger.DB, error) {
		ctx, cancel := context.WithTimeout(ctx, openTimeout)
		defer cancel()
		if len(settings.Boundaries) > 0 {
			if err := workload.CreateDatabase(ctx, store, settings.Seed, settings.Boundaries); err != nil {
				return nil, err
			}
		}
		return ledger.OpenDatabase(ctx, store, append(options,
			func(c *config.Config) {
				c.GetWallTime = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
				c.Logger = slog.New(slog.DiscardHandler)
				c.DeclineCombinerRole = c.DeclineCombinerRole || settings.IsFinalReader
				// A batch of 341 bytes is too slow for the feeds that must finish, which run on instance 1 and the final reader.
				if settings.InstanceIndex%2 == 0 && !settings.IsFinalReader {
					c.MinFeedBatchSize = 1
				}
			})...)
	})
	for {
		var message requestMessage
		if err := decoder.Decode(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if message.PeerFault != nil {
			peers.injectFault(message.PeerFault)
			continue
		}
		clockOffset.Store(int64(message.ClockOffset))
		go func() {
			reply := responseMessage{RequestID: message.Request.ID}
			if db, err := openDatabase(); err != nil {
				reply.Response = checker.Response{Status: checker.StatusUnexpectedError, Error: "OpenDatabase: " + err.Error()}
			} else {
				reply.Response = workload.ExecuteRequest(ctx, store, db, message.Request)
				totalCount := db.GetStats().Counters["ledger.peer.calls:succeeded"]
				reply.ForwardedCount = totalCount - reportedCount.Swap(totalCount) // The sum is right even if this wraps.
			}
			_ = encoder.Encode(reply) // It fails only if the parent has exited.
		}()
	}
}
