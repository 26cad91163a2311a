package directory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// A database keeps the format of its creation marker until FinalizeUpgrade. Until then, these rules
// keep the instances of the earlier release running, and a rollback possible:
//
//   - No PUT reaches an object that the earlier release reads.
//   - A read that would advance a head's clock instead reads a state that has lasted for quietPeriod after its timestamp.
//
// Only an operator finalizes an upgrade, because an idle instance of the earlier release leaves no trace. The second
// release converted format 1 without that step and kept the marker, so a head in a later format counts as finalization.

// quietPeriod is how long all heads must stay unchanged to show that no instance is writing.
const quietPeriod = 5 * time.Second

// errUpgradePending matches objectstore.ErrRejected, because all layers already handle credentials that cannot write.
var errUpgradePending error = pendingError{}

type pendingError struct{}

func (pendingError) Error() string {
	return fmt.Sprintf(`%v: the database has storage format 1; stop all instances of the first release, and run "ledger upgrade --finalize"`, failure.ErrUpgradePending)
}

func (pendingError) Unwrap() []error {
	return []error{failure.ErrUpgradePending, objectstore.ErrRejected}
}

var errHeadConverted = errors.New("a head has a later format than 1")

// observation is the result of two listings of all heads, quietPeriod apart.
type observation struct {
	// eTags has the ETag of each head by object name, or is nil if one has changed.
	eTags map[string]objectstore.ETag
	// startMicros is the wall time before the first listing.
	startMicros uint64
	endedAt     time.Time
}

// IsUpgradePending reports whether the database has a format that this release does not write.
func (f *Format) IsUpgradePending() bool { return f.GetVersion() < codec.FormatVersion }

// FinalizeUpgrade lets all instances write the current format. It cannot be undone.
func (f *Format) FinalizeUpgrade(ctx context.Context) error {
	if !f.IsUpgradePending() {
		return nil
	}
	return f.RecordLegacyValues(ctx)
}

// checkPut is the client's write gate. It passes the side objects that an export needs.
func (f *Format) checkPut(ctx context.Context, name string) error {
	if name == creationMarkerName || name == f.names.GetRegistryName() || strings.HasPrefix(name, f.names.GetExportPrefix()) {
		return nil
	}
	return f.RequireCurrentFormat(ctx)
}

// RequireCurrentFormat returns ErrUpgradePending until the upgrade is finalized.
func (f *Format) RequireCurrentFormat(ctx context.Context) error {
	if !f.IsUpgradePending() {
		return nil
	}
	if err := f.RefreshState(ctx); err != nil || !f.IsUpgradePending() {
		return err
	}
	return errUpgradePending
}

// RefreshState notices that another instance has finalized the upgrade or, once per instance, converted a head.
func (f *Format) RefreshState(ctx context.Context) error {
	if err := f.ReloadMarker(ctx); err != nil || f.GetVersion() != 1 || f.hasSearchedHeads.Load() {
		return err
	}
	return f.runShared(ctx, "search", func(ctx context.Context) error {
		eTags, err := f.listHeads(ctx)
		if err == nil {
			err = f.finalizeIfConverted(ctx, slices.Sorted(maps.Keys(eTags)))
		}
		f.hasSearchedHeads.Store(err == nil)
		return err
	})
}

// ConfirmUnchanged reports whether a read may treat the clock of a head as timestamp. It is false
// if the upgrade is final. loadHead is called after the observation with which it is compared.
func (f *Format) ConfirmUnchanged(ctx context.Context, timestamp uint64, loadHead func() (name string, eTag objectstore.ETag, err error)) (bool, error) {
	if !f.IsUpgradePending() {
		return false, nil
	}
	timestamp = min(timestamp, f.client.Settings.GetWallMicros()) // Format 1 left clocks ahead of the real time.
	current, err := f.getObservation(ctx, func(last *observation) bool {
		return last.eTags != nil && last.startMicros >= timestamp || last.eTags == nil && time.Since(last.endedAt) < quietPeriod
	})
	if err != nil || !f.IsUpgradePending() {
		return false, err
	}
	name, eTag, err := loadHead()
	if err != nil || current.eTags[name] == eTag {
		return err == nil, err
	}
	if err := f.ReloadMarker(ctx); err != nil || !f.IsUpgradePending() {
		return false, err
	}
	if current.eTags != nil {
		f.lastObservation.CompareAndSwap(current, &observation{endedAt: time.Now()})
	}
	return false, errUpgradePending
}

// getObservation returns an observation that isUsable accepts, unless the upgrade has become final.
func (f *Format) getObservation(ctx context.Context, isUsable func(*observation) bool) (*observation, error) {
	for {
		err := f.RefreshState(ctx)
		if last := f.lastObservation.Load(); err != nil || !f.IsUpgradePending() || last != nil && isUsable(last) {
			return last, err
		}
		if err := f.runShared(ctx, "observe", f.observeHeads); err != nil {
			return nil, err
		}
	}
}

// runShared waits for work, which concurrent callers share. It outlives them, so calls with short deadlines succeed afterwards.
func (f *Format) runShared(ctx context.Context, name string, work func(context.Context) error) error {
	select {
	case result := <-f.sharedWork.DoChan(name, func() (any, error) {
		ctx, cancel := context.WithTimeout(f.client.Tasks.GetContext(), time.Minute)
		defer cancel()
		return nil, work(ctx)
	}):
		return result.Err
	case <-ctx.Done():
		return fmt.Errorf("%w: waiting to see whether the first release is writing: %w", failure.ErrUpgradePending, ctx.Err())
	}
}

func (f *Format) observeHeads(ctx context.Context) error {
	result := &observation{startMicros: f.client.Settings.GetWallMicros()}
	before, err := f.listHeads(ctx)
	if err != nil {
		return err
	}
	if err := background.SleepFor(ctx, quietPeriod); err != nil {
		return err
	}
	after, err := f.listHeads(ctx)
	if err != nil {
		return err
	}
	changedNames := slices.DeleteFunc(slices.Sorted(maps.Keys(after)), func(name string) bool { return before[name] == after[name] })
	if len(changedNames) == 0 {
		result.eTags = after
	}
	if err := f.finalizeIfConverted(ctx, changedNames); err != nil {
		return err
	}
	result.endedAt = time.Now()
	f.lastObservation.Store(result)
	return nil
}

func (f *Format) listHeads(ctx context.Context) (map[string]objectstore.ETag, error) {
	eTags := map[string]objectstore.ETag{}
	return eTags, f.client.VisitObjects(ctx, f.names.GetHeadPrefix(), func(info objectstore.ObjectInfo) { eTags[info.Name] = info.ETag })
}

// finalizeIfConverted finalizes the upgrade if one of the heads called names is no longer in format 1.
func (f *Format) finalizeIfConverted(ctx context.Context, names []string) error {
	err := background.RunParallel(ctx, len(names), func(ctx context.Context, index int) error {
		object, err := f.client.GetRequiredObject(ctx, names[index])
		if d, openErr := codec.OpenEnvelope(codec.KindHead, object.Body); openErr == nil && d.GetVersion() > 1 {
			return errHeadConverted
		}
		return err
	})
	if errors.Is(err, errHeadConverted) {
		return f.FinalizeUpgrade(ctx)
	}
	return err
}
