package admin

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// intentValue is a large value that an intent of attempt references, in the head that link names.
type intentValue struct {
	link      head.Link
	attempt   head.Attempt
	reference head.Reference
}

func isUnreadable(err error) bool {
	return errors.Is(err, failure.ErrCorrupt) || errors.Is(err, failure.ErrNewerFormat) || errors.Is(err, failure.ErrReclaimed) || errors.Is(err, head.ErrValueReclaimed)
}

// checkIntentValues collects the unreadable values of the intents of h. That is no fault unless the attempt has committed.
func (v *verifier) checkIntentValues(ctx context.Context, link head.Link, h storedHead) error {
	var values []intentValue
	for index := range h.Intents {
		for _, write := range h.Intents[index].Writes {
			if write.Flags&tree.FlagExternal == 0 {
				continue
			}
			reference, err := head.DecodeReference(write.Value)
			if err != nil {
				return v.recordFault(h.name, err)
			}
			values = append(values, intentValue{link, h.Intents[index].Attempt, reference})
		}
	}
	return background.RunParallel(ctx, len(values), func(ctx context.Context, index int) error {
		if err := v.checkValue(ctx, values[index].reference); !isUnreadable(err) {
			return err
		}
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.unreadableValues = append(v.unreadableValues, values[index])
		return nil
	})
}

// confirmUnreadableValue records a fault if value stays unreadable after its commit. owners are the start keys of all partitions.
func (v *verifier) confirmUnreadableValue(ctx context.Context, owners []string, value intentValue) error {
	status, err := v.readStatus(ctx, owners, value.attempt)
	if err != nil || status.State != head.StateCommitted {
		return err
	}
	valueErr := v.checkValue(ctx, value.reference)
	if errors.Is(valueErr, head.ErrValueReclaimed) {
		// A purge can remove the value only after the intent has been resolved.
		if current, err := v.readHead(ctx, value.link); err != nil || !current.IsActive() || current.FindIntent(value.attempt.ID) == nil {
			return err
		}
	}
	return v.recordFault(v.names.GetObjectName(value.reference.ID), valueErr)
}

// readStatus follows the splits and merges that have happened since owners were listed.
func (v *verifier) readStatus(ctx context.Context, owners []string, attempt head.Attempt) (head.Status, error) {
	var link head.Link
	if count, _ := slices.BinarySearch(owners, attempt.PrimaryKey+"\x00"); count > 0 {
		link.Start = owners[count-1]
	}
	const maxHopCount = 1024 // Damaged heads can form a cycle.
	for range maxHopCount {
		h, err := v.readHead(ctx, link)
		switch {
		case err != nil:
			return head.Status{}, err
		case h.Phase == head.PhaseForwarding:
			link = head.Link{Start: h.Absorber}
		case h.Keys.ContainsKey(attempt.PrimaryKey):
			return h.GetStatus(ctx, v, attempt)
		default:
			link = head.Link{Start: h.Keys.End}
		}
	}
	return head.Status{}, failure.ErrCorrupt
}
