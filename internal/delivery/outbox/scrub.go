package outbox

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/mailbox"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// ScrubOutboxes removes the requests that the outboxes hold now, because an outbox keeps its last requests
// until its next use. It waits for delay first, in which those that are still needed are applied.
func ScrubOutboxes(ctx context.Context, store *storeio.Client, names storeio.Names, delay time.Duration) error {
	var outboxNames []string
	err := store.VisitObjects(ctx, names.GetAllOutboxesPrefix(), func(info objectstore.ObjectInfo) { outboxNames = append(outboxNames, info.Name) })
	if err != nil {
		return err
	}
	earlier := make([]scrubbedContent, len(outboxNames))
	err = background.RunParallel(ctx, len(outboxNames), func(ctx context.Context, index int) error {
		object, err := store.GetRequiredObject(ctx, outboxNames[index])
		stored := decodeContent(codec.KindOutbox, object.Body)
		for _, posted := range stored.entries {
			earlier[index].owner, earlier[index].lastSerial = stored.owner, max(earlier[index].lastSerial, posted.serial)
		}
		earlier[index].mailboxIDs = mailbox.ListEntryIDs(object.Body)
		return err
	})
	if err != nil {
		return err
	}
	if err := background.SleepFor(ctx, delay); err != nil {
		return err
	}
	return background.RunParallel(ctx, len(outboxNames), func(ctx context.Context, index int) error {
		return scrubOutbox(ctx, store, outboxNames[index], earlier[index])
	})
}

// scrubbedContent is the requests of owner up to lastSerial, or the entries of a mailbox object.
type scrubbedContent struct {
	owner, lastSerial uint64
	mailboxIDs        []uint64
}

// isReplacedBy reports whether body is a mailbox object without any entry of c. A PUT would race with the writers of that, and lose their calls.
func (c scrubbedContent) isReplacedBy(body []byte) bool {
	ids := mailbox.ListEntryIDs(body)
	return ids != nil && !slices.ContainsFunc(ids, func(id uint64) bool { return slices.Contains(c.mailboxIDs, id) })
}

// scrubOutbox removes earlier, and any content of another format.
func scrubOutbox(ctx context.Context, store *storeio.Client, name string, earlier scrubbedContent) error {
	object, err := store.GetRequiredObject(ctx, name)
	for isOwn := false; err == nil && !isOwn && !earlier.isReplacedBy(object.Body); {
		stored := decodeContent(codec.KindOutbox, object.Body)
		later := slices.DeleteFunc(slices.Clone(stored.entries), func(posted entry) bool { return stored.owner == earlier.owner && posted.serial <= earlier.lastSerial })
		if isReadable := stored.wallTime != 0; isReadable && len(later) == len(stored.entries) {
			return nil
		}
		object, isOwn, err = store.SwapObject(ctx, storeio.Swap{Name: name, Body: encodeContent(store, codec.KindOutbox, stored.owner, later), ExpectedETag: object.ETag})
	}
	return err
}
