package head

import (
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// PutRequest appends r, for an outbox.
func PutRequest(e *codec.Encoder, r *Request) {
	e.PutByte(byte(r.Kind))
	e.PutUint(r.ID)
	e.PutUint(r.BaseRevision)
	e.PutString(r.RoutingKey)
	e.PutRange(r.Span)
	putOwner(e, r.Owner)
	codec.PutList(e, r.Reads, putRead)
	codec.PutList(e, r.Writes, putWrite)
	codec.PutList(e, r.Locks, putLock)
	codec.PutList(e, r.Fences, putFence)
	e.PutBool(r.IsStackable)
	e.PutBool(r.IsAppendOrdered)
	e.PutUint(r.Timestamp)
	e.PutUint(r.MinTimestamp)
	e.PutUint(r.MaxTimestamp)
	e.PutString(r.Prerequisite.RoutingKey)
	e.PutUint(r.Prerequisite.RequestID)
	e.PutUint(r.AbsenceRevision)
	e.PutBool(r.IsFromOwner)
	if r.Kind == KindResolve {
		putStatus(e, r.Status, 0)
	}
	if r.Kind >= KindInstallFlush {
		putEdit(e, r.Edit)
	}
	if r.Kind == KindEraseStarts {
		codec.PutList(e, r.Edit.ErasedStarts, putErasedStart)
	}
	if r.Kind == KindCopy {
		putCopy(e, &r.Edit.Copy)
	}
	if r.Kind == KindAbsorb {
		e.PutString(string(EncodeHead(r.Edit.Absorbed)))
	}
}

// GetRequest reads what PutRequest wrote.
func GetRequest(d *codec.Decoder) *Request {
	r := &Request{
		Kind: RequestKind(d.GetByte()), ID: d.GetUint(), BaseRevision: d.GetUint(), RoutingKey: d.GetString(), Span: d.GetRange(),
		Owner: getOwner(d), Reads: codec.GetList(d, getRead), Writes: codec.GetList(d, getWrite),
		Locks: codec.GetList(d, getLock), Fences: codec.GetList(d, getFence), IsStackable: d.GetBool(), IsAppendOrdered: d.GetBool(),
		Timestamp: d.GetUint(), MinTimestamp: d.GetUint(), MaxTimestamp: d.GetUint(),
		Prerequisite: Prerequisite{d.GetString(), d.GetUint()},
	}
	if d.GetVersion() >= 2 {
		r.AbsenceRevision, r.IsFromOwner = d.GetUint(), d.GetBool()
	}
	if r.Kind == KindResolve {
		r.Status = getStatus(d, 0)
	}
	if r.Kind >= KindInstallFlush {
		r.Edit = getEdit(d)
	}
	if r.Kind == KindEraseStarts {
		r.Edit.ErasedStarts = codec.GetList(d, getErasedStart)
	}
	if r.Kind == KindCopy {
		r.Edit.Copy = getCopy(d)
	}
	var err error
	if r.Kind == KindAbsorb {
		r.Edit.Absorbed, err = DecodeAnyHead([]byte(d.GetString()))
	}
	if err != nil || r.Kind >= kindCount || (r.Kind == KindInstallFlush || r.Kind == KindSplit || r.Kind == KindAbsorb) && len(r.Edit.Pieces) == 0 {
		d.RecordError("invalid request")
	}
	return r
}

func putWrite(e *codec.Encoder, write Write) {
	e.PutByte(byte(write.Operation))
	e.PutString(write.Key)
	e.PutString(write.Value)
	e.PutBool(write.IsExternal)
	e.PutBool(write.IsLegacyInsert)
	switch write.Operation {
	case OperationCompareAndSet, OperationCheckLegacy:
		e.PutFixed(write.Expected[:])
	case OperationAdd:
		e.PutInt(write.Delta)
		e.PutInt(write.Minimum)
		e.PutInt(write.Maximum)
	case OperationMerge:
		e.PutString(write.Merge.Name)
		e.PutUint(write.Merge.Version)
	case OperationAppend:
		e.PutUint(write.Sequence)
	case OperationDeleteRange, OperationDeleteRangeAndRecords:
		e.PutString(write.End)
		e.PutString(string(write.Filter))
	default:
	}
}

func getWrite(d *codec.Decoder) Write {
	write := Write{Operation: Operation(d.GetByte()), Key: d.GetString(), Value: d.GetString(), IsExternal: d.GetBool(), IsLegacyInsert: d.GetBool()}
	switch write.Operation {
	case OperationCompareAndSet, OperationCheckLegacy:
		d.GetFixed(write.Expected[:])
	case OperationAdd:
		write.Delta, write.Minimum, write.Maximum = d.GetInt(), d.GetInt(), d.GetInt()
	case OperationMerge:
		write.Merge.Name, write.Merge.Version = d.GetString(), d.GetUint()
	case OperationAppend:
		write.Sequence = d.GetUint()
	case OperationDeleteRange, OperationDeleteRangeAndRecords:
		if write.End, write.Filter = d.GetString(), EntryFilter(d.GetString()); write.End <= write.Key {
			d.RecordError("the range of a deletion is empty")
		}
	default:
		if write.Operation >= operationCount {
			d.RecordError("unknown operation")
		}
	}
	return write
}

func putEdit(e *codec.Encoder, edit *Edit) {
	e.PutFixed(edit.Head[:])
	e.PutUint(edit.TreeVersion)
	codec.PutList(e, edit.Pieces, func(e *codec.Encoder, piece Piece) {
		e.PutString(piece.Start)
		tree.PutRoot(e, piece.LiveRoot)
		tree.PutRoot(e, piece.HistoryRoot)
	})
	codec.PutList(e, edit.Flushed, (*codec.Encoder).PutString)
	tree.PutEntries(e, edit.Displaced)
	codec.PutList(e, edit.Replaced, tree.PutNodeID)
	codec.PutList(e, edit.Reclaimed, tree.PutNodeID)
	codec.PutList(e, edit.CreatedLinks, (*codec.Encoder).PutString)
	e.PutUint(edit.SweptRevision)
	e.PutString(edit.FrozenStart)
	e.PutBool(edit.IsCopied)
	putCompaction(e, &edit.Compaction)
	PutPurge(e, edit.Purge)
}

func getEdit(d *codec.Decoder) *Edit {
	edit := &Edit{}
	d.GetFixed(edit.Head[:])
	edit.TreeVersion = d.GetUint()
	edit.Pieces = codec.GetList(d, func(d *codec.Decoder) Piece { return Piece{d.GetString(), tree.GetRoot(d), tree.GetRoot(d)} })
	edit.Flushed = codec.GetList(d, (*codec.Decoder).GetString)
	edit.Displaced = tree.GetEntries(d)
	edit.Replaced, edit.Reclaimed = codec.GetList(d, tree.GetNodeID), codec.GetList(d, tree.GetNodeID)
	edit.CreatedLinks = codec.GetList(d, (*codec.Decoder).GetString)
	edit.SweptRevision, edit.FrozenStart, edit.IsCopied = d.GetUint(), d.GetString(), d.GetBool()
	edit.Compaction, edit.Purge = getCompaction(d), GetPurge(d)
	return edit
}
