package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// restoredPart is a piece whose leaves are stored.
type restoredPart struct {
	RecordCount int64 `json:"record_count"`
	// Leaves has keys, which no erasure would find here. It is removed once the head of the partition is stored.
	Leaves []byte `json:"leaves_base64,omitempty"`
}

func (j *restoreJob) getPartTasks() typedTasks[restoredPart] {
	return newTasks[restoredPart](j.load.Client, len(j.plan.Parts), j.load.GetNames().GetLoadPrefix()+"parts/")
}

// The reader of a pass holds one segment of its stream in memory.
const maxOpenPassCount = 8

// visitExports passes the export of one part in each of passCount passes from firstIndex to visit, concurrently.
func (j *restoreJob) visitExports(ctx context.Context, partIndex, firstIndex, passCount int, visit func(passIndex int, part exportedPart, input section) error) error {
	slots := semaphore.NewWeighted(maxOpenPassCount)
	// The readers outlast the context of these calls.
	return background.RunParallel(ctx, passCount, func(callContext context.Context, index int) error {
		if err := slots.Acquire(callContext, 1); err != nil {
			return err
		}
		defer slots.Release(1)
		part, err := j.source.getPartTasks(j.plan, firstIndex+index).loadResult(ctx, partIndex)
		if err != nil {
			return err
		}
		return visit(firstIndex+index, part, section{newReader: func() io.Reader { return part.Stream.NewReader(ctx, j.source.client) }})
	})
}

// openChain returns the exports of one part, and an upper bound of the MaxPurgedTimestamp of its heads.
func (j *restoreJob) openChain(ctx context.Context, partIndex int) (chain *exportChain, maxPurgedTimestamp uint64, err error) {
	maxPurgedTimestamp, chain = head.MaxTimestamp, &exportChain{
		hasContinuation: true, increments: make([]*increment, len(j.passes)-1), maxMergeWidth: maxOpenPassCount,
		erasedKeys: map[removal.KeyDigest]uint64{}, sharedErasedKeys: j.erasedKeys,
	}
	err = j.visitExports(ctx, partIndex, 0, len(j.passes), func(passIndex int, part exportedPart, input section) (err error) {
		if passIndex == len(j.passes)-1 && part.MaxPurgedTimestamp != nil {
			maxPurgedTimestamp = *part.MaxPurgedTimestamp
		}
		if passIndex == 0 {
			chain.base = input
		} else {
			chain.increments[passIndex-1], err = chain.checkIncrement(ctx, fmt.Sprint("pass ", passIndex), input)
		}
		return err
	})
	return chain, maxPurgedTimestamp, err
}

// restorePart needs no earlier check of its input, because nothing is visible before all parts are stored.
func (j *restoreJob) restorePart(ctx context.Context, partIndex int) (part restoredPart, err error) {
	writer := j.newPartWriter(ctx, partIndex)
	defer writer.close()
	floors, maxPurgedTimestamp, err := j.readPart(ctx, partIndex, func(version tree.Entry) error { return writer.addVersion(ctx, version) })
	if err != nil {
		return part, err
	}
	return writer.finishPieces(ctx, floors, maxPurgedTimestamp)
}

// readPart passes the restored versions of a part to visit, in the order of an export. It returns the bounds of their history.
func (j *restoreJob) readPart(ctx context.Context, partIndex int, visit func(tree.Entry) error) (_ head.HistoryFloors, maxPurgedTimestamp uint64, err error) {
	keys := j.plan.getKeys(partIndex, partIndex+1)
	var bounds historyBounds
	lastKey := ""
	later, err := j.loadLaterErasures(ctx, partIndex, func(version tree.Entry) error {
		if streams.IsMarkerKey(version.Key) && !keys.ContainsKey(version.Key) { // A possibleGap can extend into the next part.
			if version.Key = findLastMarkerKey(streams.GetPrefix(version.Key), keys.End); version.Key <= lastKey {
				return nil
			}
		}
		lastKey = version.Key
		return visit(version)
	})
	var chain *exportChain
	if err == nil {
		chain, maxPurgedTimestamp, err = j.openChain(ctx, partIndex)
	}
	if err == nil {
		filter := &asOfFilter{timestamp: j.getTimestamp(), visit: later.addVersion}
		if !j.isSeed { // A standby follows the upgrade of its primary.
			filter.visit = chain.addLegacyTimestamp(j.getTimestamp(), later.addVersion)
		}
		loadVersion := chain.selectLoadedVersions(func(version tree.Entry) error {
			later.recordSuccessor(version)
			return filter.addVersion(version)
		})
		bounds, err = chain.mergeIncrements(ctx, loadVersion)
		err = cmp.Or(err, loadVersion(tree.Entry{}), later.addVersion(tree.Entry{}), filter.requireCompleteState(bounds.floors))
	}
	if header := bounds.onlyHeader; err == nil && (header == nil || header.getOrigin() != j.header.getOrigin()) {
		err = fmt.Errorf("%w: it belongs to another backup", ledger.ErrCorrupt)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("part %d of the backup: %w", partIndex, err)
	}
	maxPurgedTimestamp = max(min(getMaxErasureTimestamp(bounds.floors), maxPurgedTimestamp), getMaxErasureTimestamp(later.listFloors()))
	return bounds.floors.AddFloors(later.listFloors()...), maxPurgedTimestamp, nil
}

// joinPieces stores the partition that starts with a piece, and returns the count of its records.
func (j *restoreJob) joinPieces(ctx context.Context, pieceIndex int) (recordCount int64, err error) {
	partition, startIndex, endIndex := j.findPartition(pieceIndex)
	writer, isStored := partition.NewWriter(ctx), false
	defer writer.Close()
	eTags, recordCounts := make([]objectstore.ETag, endIndex-startIndex), []int64{}
	const maxLoadedPartCount = 32
	for offset := 0; offset < len(eTags) && err == nil; offset += maxLoadedPartCount {
		var parts []restoredPart
		parts, err = background.MapParallel(ctx, min(maxLoadedPartCount, len(eTags)-offset), func(ctx context.Context, index int) (part restoredPart, err error) {
			tasks, taskIndex := j.locatePiece(startIndex + offset + index)
			part, eTags[offset+index], err = tasks.loadResultAndETag(ctx, taskIndex)
			return part, err
		})
		for _, part := range parts {
			recordCount, recordCounts = recordCount+part.RecordCount, append(recordCounts, part.RecordCount)
			if isStored = isStored || part.Leaves == nil; err == nil && !isStored {
				err = writer.AddPart(part.Leaves)
			}
		}
	}
	if err == nil && !isStored {
		err = writer.FinishPartition()
	}
	if err != nil {
		return 0, err
	}
	return recordCount, background.RunParallel(ctx, len(eTags), func(ctx context.Context, index int) error {
		result, _ := json.Marshal(restoredPart{RecordCount: recordCounts[index]}) // It has only a number.
		tasks, taskIndex := j.locatePiece(startIndex + index)
		return tasks.ReplaceResult(ctx, taskIndex, eTags[index], result)
	})
}
