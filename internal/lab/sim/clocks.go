package sim

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
)

// storeMaxClockOffset stores a bound of the seed's clock offsets if they are small. The checker then requires timestamp order across instances.
func (s *simulation) storeMaxClockOffset(ctx context.Context) error {
	if s.faults.maxClockOffset == 0 || s.faults.maxClockOffset >= time.Second {
		return nil
	}
	operator := &process{random: workload.NewRandom(s.seed, streamClocks)}
	db, err := ledger.OpenDatabase(ctx, s.store, ledger.WithLogger(s.logger), func(c *config.Config) { c.GetRandom = operator.getRandom })
	if err != nil {
		return err
	}
	s.storedClockOffset = 2 * s.faults.maxClockOffset
	return errors.Join(admin.SetMaxClockOffset(ctx, db, s.storedClockOffset), db.Close(ctx))
}

// drawClockOffset returns the next error of the wall clock of p. The caller holds simulation.mutex.
func (p *process) drawClockOffset(r workload.Random) time.Duration {
	s := p.simulation
	if offset := s.faults.drawClockOffset(r); !s.hasOneWrongClock || p.number == 0 && s.isInjectingFaults {
		return offset
	}
	return 0
}
