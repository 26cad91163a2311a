package admin

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
)

// The parts of a backup are fixed, and the partitions of its database change. A piece is the keys that are in one part and in one restored partition.

// planPieces follows the removal of the erased starts from j.plan. Only the last pass that the job reads has no start key that
// an erasure has removed. A start key that the restored pass lacks may be derived from a later record, whose erasure could not find it.
// The job so takes the start keys of the restored pass that the last one has too, or that are in the plan, which every pass checks.
func (j *restoreJob) planPieces(ctx context.Context, parameters restoreParameters) (err error) {
	if j.pieces = j.plan; !parameters.HasLastLayout {
		return nil
	}
	last, err := j.source.loadLayout(ctx, parameters.PassCount+parameters.LaterPassCount-1)
	restored := last
	if err == nil && parameters.LaterPassCount > 0 && parameters.HasRestoredLayout {
		restored, err = j.source.loadLayout(ctx, parameters.PassCount-1)
	}
	if err != nil {
		return err
	}
	var pieces []backupPart
	if parameters.HasRestoredLayout {
		pieces = slices.DeleteFunc(slices.Clone(restored), func(part backupPart) bool { return !last.hasStart(part) })
	}
	for _, part := range j.plan.Parts {
		part.StartsPartition = part.StartsPartition && (!parameters.HasRestoredLayout || restored.hasStart(part))
		pieces = append(pieces, part)
	}
	sortParts(pieces)
	j.pieces.Parts = slices.CompactFunc(pieces, func(first, second backupPart) bool { return compareStarts(first, second) == 0 })
	return nil
}

// findPieces returns those of a part, which are [startIndex, endIndex).
func (j *restoreJob) findPieces(partIndex int) (startIndex, endIndex int) {
	startIndex, _ = slices.BinarySearchFunc(j.pieces.Parts, j.plan.Parts[partIndex], compareStarts)
	if endIndex = len(j.pieces.Parts); partIndex+1 < len(j.plan.Parts) {
		endIndex, _ = slices.BinarySearchFunc(j.pieces.Parts, j.plan.Parts[partIndex+1], compareStarts)
	}
	return startIndex, endIndex
}

// locatePiece returns the task whose result is a piece. That of the first piece of a part is the part's, and is stored after the others.
func (j *restoreJob) locatePiece(pieceIndex int) (_ typedTasks[restoredPart], taskIndex int) {
	if partIndex, startsPart := slices.BinarySearchFunc(j.plan.Parts, j.pieces.Parts[pieceIndex], compareStarts); startsPart {
		return j.getPartTasks(), partIndex
	}
	return newTasks[restoredPart](j.load.Client, len(j.pieces.Parts), j.load.GetNames().GetLoadPrefix()+"pieces/"), pieceIndex
}

// findPartition returns the partition of a piece, which has the pieces in [startIndex, endIndex).
func (j *restoreJob) findPartition(pieceIndex int) (_ bulk.Partition, startIndex, endIndex int) {
	pieces := j.pieces.Parts
	for startIndex = pieceIndex; !pieces[startIndex].StartsPartition; {
		startIndex--
	}
	for endIndex = pieceIndex + 1; endIndex < len(pieces) && !pieces[endIndex].StartsPartition; {
		endIndex++
	}
	return bulk.Partition{Load: j.load, Keys: j.pieces.getKeys(startIndex, endIndex), IsCoarse: pieces[startIndex].IsCoarse}, startIndex, endIndex
}

func (j *restoreJob) listPartitions() (firstPieceIndexes []int, starts []string) {
	for index, piece := range j.pieces.Parts {
		if piece.StartsPartition {
			firstPieceIndexes, starts = append(firstPieceIndexes, index), append(starts, string(piece.Start))
		}
	}
	return firstPieceIndexes, starts
}

// partWriter stores the leaves of the pieces of one part, one after another.
type partWriter struct {
	job                  *restoreJob
	startIndex, endIndex int
	// writers and recordCounts have the pieces that have begun. All writers but the last have stored their leaves.
	writers      []*bulk.Writer
	recordCounts []int64
	// nextStart is that of the piece after them, or "" if the part has no more.
	nextStart string
}

// newPartWriter returns a writer whose close method the caller must call.
func (j *restoreJob) newPartWriter(ctx context.Context, partIndex int) *partWriter {
	w := &partWriter{job: j}
	w.startIndex, w.endIndex = j.findPieces(partIndex)
	w.beginPiece(ctx)
	return w
}

func (w *partWriter) beginPiece(ctx context.Context) {
	index := w.startIndex + len(w.writers)
	partition, _, _ := w.job.findPartition(index)
	keys := w.job.pieces.getKeys(index, index+1)
	w.writers, w.recordCounts = append(w.writers, partition.NewPartWriter(ctx, keys)), append(w.recordCounts, 0)
	if w.nextStart = keys.End; index+1 == w.endIndex {
		w.nextStart = ""
	}
}

// advancePiece stores the leaves of the current piece, and begins the next.
func (w *partWriter) advancePiece(ctx context.Context) error {
	err := w.writers[len(w.writers)-1].StoreLeaves()
	w.beginPiece(ctx)
	return err
}

func (w *partWriter) addVersion(ctx context.Context, version tree.Entry) error {
	for w.nextStart != "" && version.Key >= w.nextStart {
		if err := w.advancePiece(ctx); err != nil {
			return err
		}
	}
	w.recordCounts[len(w.writers)-1]++
	return w.writers[len(w.writers)-1].AddVersion(version)
}

// finishPieces returns the first piece, and stores the others.
func (w *partWriter) finishPieces(ctx context.Context, floors head.HistoryFloors, maxPurgedTimestamp uint64) (first restoredPart, err error) {
	for w.nextStart != "" && err == nil {
		err = w.advancePiece(ctx)
	}
	if err == nil {
		err = w.writers[len(w.writers)-1].StoreLeaves()
	}
	if err != nil {
		return first, err
	}
	err = background.RunParallel(ctx, len(w.writers), func(ctx context.Context, offset int) error {
		writer := w.writers[offset]
		writer.SetHistoryBounds(floors, w.job.getTimestamp())
		writer.RaisePurgedTimestamp(maxPurgedTimestamp)
		piece := restoredPart{w.recordCounts[offset], writer.EncodePart()}
		if offset == 0 {
			first = piece
			return nil
		}
		tasks, taskIndex := w.job.locatePiece(w.startIndex + offset)
		return tasks.storeResult(ctx, taskIndex, piece)
	})
	return first, err
}

func (w *partWriter) close() {
	for _, writer := range w.writers {
		writer.Close()
	}
}
