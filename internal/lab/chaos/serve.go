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
	StoreURL      string
	Seed          uint64
	InstanceIndex int
	IsFinalReader bool
	// Boundaries, if set, makes the instance create the database with these partitions.
	Boundaries []string
}

// requestMessage is every later message to an instance.
type requestMessage struct {
	Request     *checker.Request
	ClockOffset time.Duration
}

type responseMessage struct {
	RequestID int
	Response  checker.Response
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
	var clockOffset atomic.Int64
	openDatabase := sync.OnceValues(func() (*ledger.DB, error) {
		ctx, cancel := context.WithTimeout(ctx, openTimeout)
		defer cancel()
		if len(settings.Boundaries) > 0 {
			if err := workload.CreateDatabase(ctx, store, settings.Seed, settings.Boundaries); err != nil {
				return nil, err
			}
		}
		return ledger.OpenDatabase(ctx, store, append(workload.GetInstanceOptions(settings.Seed, settings.InstanceIndex),
			func(c *config.Config) {
				c.GetWallTime = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
				c.Logger = slog.New(slog.DiscardHandler)
				c.DeclineCombinerRole = c.DeclineCombinerRole || settings.IsFinalReader
			})...)
	})
	for {
		var message requestMessage
		if err := decoder.Decode(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		clockOffset.Store(int64(message.ClockOffset))
		go func() {
			var response checker.Response
			if db, err := openDatabase(); err != nil {
				response = checker.Response{Status: checker.StatusUnexpectedError, Error: "OpenDatabase: " + err.Error()}
			} else {
				response = workload.ExecuteRequest(ctx, store, db, message.Request)
			}
			_ = encoder.Encode(responseMessage{message.Request.ID, response}) // It fails only if the parent has exited.
		}()
	}
}
