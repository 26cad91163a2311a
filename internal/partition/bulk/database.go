package bulk

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// DefaultStatusPartitionCount is the count of dedicated status objects in a loaded database.
const DefaultStatusPartitionCount = 16

// GetStatusStarts returns the start keys of the partitions below the idempotency namespace.
func GetStatusStarts(count int) []string {
	starts := []string{"", keyrange.StatusNamespace}
	for index := 1; index < count; index++ {
		position := uint32(uint64(index) << 32 / uint64(count))
		starts = append(starts, string(binary.BigEndian.AppendUint32([]byte(keyrange.StatusNamespace), position)[:4]))
	}
	return slices.DeleteFunc(starts, func(start string) bool { return !head.IsValidSeparator(start) })
}

// Load is a resumable load of a whole database.
type Load struct {
	Client *storeio.Client
	Record Record
	// Origin is set if the input is an export. Ancestors is the lineage of the exported database.
	Origin    directory.Origin
	Ancestors directory.Lineage
	// Fences are those of every head.
	Fences []head.Fence
}

// GetNames returns the names under which all processes of l store their partitions.
func (l Load) GetNames() storeio.Names { return storeio.NewNames(l.Record.DatabaseID) }

// initializeHead gives h what all heads of l have, whichever release resumes it.
func (l Load) initializeHead(h *head.Head) {
	h.FormatVersion, h.Fences, h.MaxWallTime = l.Record.Version, l.Fences, l.Record.LoadTime
}

// WritePartitions passes a Writer for each of starts, which ascend from the idempotency namespace,
// to addVersions. It stores no head unless that succeeds. Every call must add the same versions.
func (l Load) WritePartitions(ctx context.Context, starts []string, addVersions func(writers []*Writer) error) error {
	names, writers := l.GetNames(), make([]*Writer, len(starts))
	for index, end := range slices.Concat(starts[1:], []string{""}) {
		writers[index] = NewWriter(ctx, l.Client, names, keyrange.Range{Start: starts[index], End: end})
		defer writers[index].Close()
		l.initializeHead(writers[index].head)
	}
	callWriters := func(method func(*Writer) error) error {
		return background.RunParallel(ctx, len(writers), func(_ context.Context, index int) error { return method(writers[index]) })
	}
	if err := callWriters((*Writer).enableResume); err != nil {
		return err
	}
	if err := addVersions(writers); err != nil {
		return err
	}
	return callWriters((*Writer).FinishPartition)
}

// FinishLoad makes the database visible, once the partitions at starts are stored.
// It returns ErrKeyExists if the store holds another database by then.
func (l Load) FinishLoad(ctx context.Context, starts []string) error {
	names := l.GetNames()
	if err := directory.StoreOrigin(ctx, l.Client, names, l.Origin); err != nil {
		return err
	}
	if err := directory.StoreAncestors(ctx, l.Client, names, l.Ancestors); err != nil {
		return err
	}
	if err := StoreLastTimestamp(ctx, l.Client, names, starts); err != nil {
		return err
	}
	statusStarts := GetStatusStarts(DefaultStatusPartitionCount)
	starts, isStored := append(statusStarts, starts...), map[string]bool{}
	err := background.RunParallel(ctx, len(statusStarts), func(ctx context.Context, index int) error {
		empty := head.NewHead(keyrange.Range{Start: starts[index], End: starts[index+1]})
		l.initializeHead(empty)
		empty.Clock = empty.MaxWallTime
		return l.Client.CreateObject(ctx, names.GetHeadName(head.GetID(starts[index])), head.EncodeHead(empty))
	})
	if err != nil {
		return err
	}
	for _, start := range starts {
		isStored[names.GetHeadName(head.GetID(start))] = true
	}
	return directory.CreateDatabase(ctx, l.Client, names.ID, starts, isStored)
}
