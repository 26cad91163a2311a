package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/table"
)

const (
	simulatedLeaseDuration = 2 * time.Second
	// leaseTenant has the lease, so that its restores and erasures write that too.
	leaseTenant = "t1"
)

var (
	accountLeases = table.NewLeaseTable[string]("leases", table.InGroup(accounts))
	// fencedWrites has the token of each transaction that has checked the lease.
	fencedWrites = table.NewLog[struct{}, ledger.Timestamp]("fenced")
)

// leaseAcquisition is a call that has returned token.
type leaseAcquisition struct {
	token              ledger.Timestamp
	startedAt, endedAt time.Time
}

// holdLeases acquires the lease, and writes with it whether or not it has expired.
func (c deletionClient) holdLeases() {
	c.repeatUntilFinished("hold_lease", []error{table.ErrLeaseHeld, table.ErrLeaseLost}, func(ctx context.Context, db *ledger.DB) error {
		startedAt := time.Now()
		useLease := func(ctx context.Context, lease table.Lease[string]) error {
			c.recordAcquisition(lease, startedAt)
			return c.writeWithLease(ctx, db, lease)
		}
		if c.random.DrawBool(0.3) {
			return accountLeases.RunWithLease(ctx, db, leaseTenant, c.name, simulatedLeaseDuration, useLease)
		}
		lease, err := accountLeases.AcquireLease(ctx, db, leaseTenant, c.name, simulatedLeaseDuration)
		if err != nil {
			return err
		}
		return useLease(ctx, lease)
	})
}

func (c deletionClient) recordAcquisition(lease table.Lease[string], startedAt time.Time) {
	c.countEvent("acquisition")
	c.run.mutex.Lock()
	defer c.run.mutex.Unlock()
	c.run.acquisitions = append(c.run.acquisitions, leaseAcquisition{lease.Token, startedAt, time.Now()})
}

func (c deletionClient) writeWithLease(ctx context.Context, db *ledger.DB, lease table.Lease[string]) error {
	for remainingCount := c.random.DrawInt(1, 3); remainingCount > 0; remainingCount-- {
		checkLease := accountLeases.CheckLease
		if remainingCount == 1 && c.random.DrawBool(0.5) {
			checkLease = accountLeases.ReleaseLease
		}
		if err := background.SleepFor(ctx, c.random.DrawDuration(100*time.Millisecond, 4*simulatedLeaseDuration)); err != nil {
			return err
		}
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			fencedWrites.AppendRecord(tx, struct{}{}, lease.Token)
			return checkLease(tx, lease)
		})
		if err != nil {
			c.countEvent("refused_fenced_write")
			return err
		}
		c.countEvent("fenced_write")
	}
	return nil
}

// checkFencing requires that tokens rise in real time, and that no write of a holder follows a later acquisition. A token is a timestamp.
func (s *deletionRun) checkFencing(ctx context.Context, db *ledger.DB) error {
	writes, err := fencedWrites.LoadRange(ctx, db, table.Query{})
	for index, later := range s.acquisitions {
		for _, earlier := range s.acquisitions[:index] {
			if earlier.token == later.token || earlier.endedAt.Before(later.startedAt) && earlier.token > later.token {
				return fmt.Errorf("acquisition %+v follows %+v", later, earlier)
			}
		}
		for _, write := range writes {
			if write.Value < later.token && write.Timestamp > later.token {
				return fmt.Errorf("the holder of token %d has committed at %d, after the acquisition %d", write.Value, write.Timestamp, later.token)
			}
		}
	}
	return err
}
