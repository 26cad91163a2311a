package bench

import (
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// configurePeers gives the instance's main handle a transport, in peer mode.
func (s *server) configurePeers(settings *config.Config) {
	if s.settings.PeerHost != "" {
		peers, err := s.host.listenForPeers(s.settings.PeerHost)
		settings.Peers, settings.OptionError = faultyTransport{peers, &s.store.faults}, err
		settings.Logger = slog.New(moveHandler{settings.Logger.Handler(), &s.moves})
		if err == nil {
			s.peerAddress = peers.GetEndpoint().Address
		}
	}
}

func (m *member) pauseFor(ctx context.Context, duration time.Duration) {
	m.setPaused(true)
	sleepFor(ctx, duration)
	m.setPaused(false)
}

// startPauses pauses random instances for timeShare of the time from start to end, as a busy host does to a virtual machine.
func (d *driver) startPauses(ctx context.Context, timeShare float64, start, end time.Duration) {
	// The durations are log-uniform.
	const minDuration, maxFactor = 50 * time.Millisecond, 32
	meanSeconds, random := minDuration.Seconds()*(maxFactor-1)/math.Log(maxFactor), d.newRandom()
	d.tasks.Go(func() {
		d.sendArrivals(random, timeShare*float64(len(d.pool.slots))/meanSeconds, start.Seconds(), end.Seconds(), func(a arrival) {
			if target, _ := d.pool.slots[a.slotIndex].getMember(); target != nil {
				target.pauseFor(ctx, time.Duration(float64(minDuration)*math.Pow(maxFactor, a.random.Float64())))
			}
		})
	})
}

// isNextInstanceStoreOnly spreads StoreOnlyPercent evenly over the instances, in the order of their starts.
func (d *driver) isNextInstanceStoreOnly() bool {
	count, percent := d.startedInstanceCount.Add(1), d.options.StoreOnlyPercent
	return count*percent/100 > (count-1)*percent/100
}
