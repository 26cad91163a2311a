package head

import (
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// phaseBitCount is the count of bits that Phase and readLeaseFlag have in their byte. The upper bits are FormatVersion - codec.BaseVersion,
// because a head in a peer message has no envelope.
const phaseBitCount = 4

func (h *Contents) getEncodedVersion() int { return max(h.FormatVersion, codec.BaseVersion) }

// getNumbers lists the numeric fields of h in stored order.
func (h *Head) getNumbers(window *storedWindow) [22]*uint64 {
	load := &h.Load
	return [...]*uint64{
		&h.Revision, &h.LowWatermark, &h.Clock, &h.MaxCommitTimestamp, &h.TreeVersion, &h.FlushedStatusBound, &h.SweptRevision,
		&load.MeanInterval, &load.UpdatedAt, &load.ConflictScore, &load.SharedScore, &load.Group, &load.LastGroup,
		&load.StartedAt, &load.RequestCount, &window.counts, &window.credit, &load.Generation, &load.SampleRevision,
		&load.ClaimedAt, &load.ClaimRevision, &load.ClaimCount,
	}
}

// EncodeHead returns the stored form of h.
func EncodeHead(h *Head) []byte {
	return codec.UseScratchEncoder(func(e *codec.Encoder) []byte {
		PutHead(e, h)
		return codec.Envelope{Kind: codec.KindHead, Version: h.getEncodedVersion(), IsTransient: h.Load.IsCoarse && h.Load.Group == 0}.SealPayload(e.Bytes)
	})
}

// PutHead appends h.
func PutHead(e *codec.Encoder, h *Head) {
	if h.Retirement != nil {
		h.putRetiredRecord(e)
		return
	}
	e.PutRange(h.Keys)
	e.PutString(h.OriginalEnd)
	e.PutString(h.Parent)
	packed := byte(h.getEncodedVersion()-codec.BaseVersion)<<phaseBitCount | byte(h.Phase)
	if h.Lease.ID != 0 {
		packed |= readLeaseFlag
	}
	e.PutByte(packed)
	e.PutString(h.Absorber)
	e.PutBool(h.HasAbsorbed)
	e.PutBool(h.HasFrozenNeighbor)
	window := h.Load.packFields()
	for _, number := range h.getNumbers(&window) {
		e.PutUint(*number)
	}
	e.PutDelta(h.MaxWallTime, h.Clock)
	e.PutBool(h.Load.IsCoarse)
	e.PutUint(h.Load.OwnerScore)
	e.PutUint(h.Load.SlotCount)
	e.PutUint(h.LegacyRevision)
	e.PutUint(h.Load.PeakDemand)
	e.PutBool(h.IsCopied)
	codec.PutList(e, h.MergeBoundaries, func(e *codec.Encoder, boundary MergeBoundary) {
		e.PutString(boundary.Key)
		e.PutDelta(boundary.Revision, h.Revision)
	})
	codec.PutList(e, h.Links, func(e *codec.Encoder, link Link) {
		e.PutString(link.Start)
		e.PutString(link.InitialState)
	})
	codec.PutList(e, h.Checkpoints, func(e *codec.Encoder, checkpoint Checkpoint) {
		e.PutDelta(checkpoint.Revision, h.Revision)
		e.PutDelta(checkpoint.WallTime, h.Load.UpdatedAt)
	})
	codec.PutList(e, h.Intents, putIntent)
	codec.PutList(e, h.Results, func(e *codec.Encoder, result Result) {
		e.PutUint(result.RequestID)
		e.PutDelta(result.BaseRevision, h.Revision)
		e.PutDelta(result.MinTimestamp, h.Clock)
		putRejection(e, result.Rejection)
	})
	codec.PutList(e, h.Statuses, func(e *codec.Encoder, status Status) { putStatus(e, status, h.Clock) })
	codec.PutList(e, h.Fences, putFence)
	codec.PutList(e, h.Garbage, func(e *codec.Encoder, garbage Garbage) {
		tree.PutNodeID(e, garbage.ID)
		e.PutDelta(garbage.WallTime, h.Load.UpdatedAt)
	})
	h.Load.putKeys(e)
	tree.PutRoot(e, h.LiveRoot)
	tree.PutRoot(e, h.HistoryRoot)
	tree.PutEntries(e, h.Live)
	tree.PutEntries(e, h.History)
	if h.putRemovals(e); h.Lease.ID != 0 {
		putReadLease(e, h.Lease)
	}
}

// DecodeHead reads what EncodeHead wrote for the head that starts at start. It
// also returns an estimate of the head's memory size.
func DecodeHead(start string, body []byte) (h *Head, memorySize int, err error) {
	d, err := codec.OpenEnvelope(codec.KindHead, body)
	if err != nil {
		return nil, 0, err
	}
	payloadSize := d.GetRemainingSize()
	h = GetHead(d, start)
	if err := d.FinishDecoding(); err != nil {
		return nil, 0, err
	}
	h.buildIndex()
	const recordSize, fixedSize = 96, 2048
	return h, payloadSize + recordSize*(len(h.Live)+len(h.History)+len(h.Statuses)+len(h.Results)) + fixedSize, nil
}

// GetHead reads what PutHead wrote for the head that starts at start.
func GetHead(d *codec.Decoder, start string) *Head {
	h := new(Head)
	h.decodeFields(d, start)
	return h
}

// decodeFields is GetHead for an empty h, which may be on the stack.
func (h *Head) decodeFields(d *codec.Decoder, start string) {
	h.Keys, h.OriginalEnd, h.Parent = d.GetRange(), d.GetString(), d.GetString()
	packed := d.GetByte()
	if h.FormatVersion, h.Phase = codec.BaseVersion+int(packed>>phaseBitCount), Phase(packed&(readLeaseFlag-1)); h.FormatVersion > codec.FormatVersion {
		d.RecordError("unknown format version")
	}
	h.Absorber, h.HasAbsorbed, h.HasFrozenNeighbor = d.GetString(), d.GetBool(), d.GetBool()
	var window storedWindow
	for _, number := range h.getNumbers(&window) {
		*number = d.GetUint()
	}
	h.Load.unpackFields(window)
	if h.MaxWallTime, h.LegacyRevision = h.MaxCommitTimestamp, h.Revision; d.GetVersion() >= 2 {
		h.MaxWallTime, h.Load.IsCoarse = d.GetDelta(h.Clock), d.GetBool()
		h.Load.OwnerScore, h.Load.SlotCount, h.LegacyRevision = d.GetUint(), d.GetUint(), d.GetUint()
		h.Load.PeakDemand, h.IsCopied = d.GetUint(), d.GetBool()
		h.MergeBoundaries = codec.GetList(d, func(d *codec.Decoder) MergeBoundary { return MergeBoundary{d.GetString(), d.GetDelta(h.Revision)} })
	}
	h.Links = codec.GetList(d, func(d *codec.Decoder) Link { return Link{d.GetString(), d.GetString()} })
	h.Checkpoints = codec.GetList(d, func(d *codec.Decoder) Checkpoint {
		return Checkpoint{d.GetDelta(h.Revision), d.GetDelta(h.Load.UpdatedAt)}
	})
	h.Intents = codec.GetList(d, getIntent)
	h.Results = codec.GetList(d, func(d *codec.Decoder) Result {
		return Result{d.GetUint(), d.GetDelta(h.Revision), d.GetDelta(h.Clock), getRejection(d)}
	})
	h.Statuses = codec.GetList(d, func(d *codec.Decoder) Status { return getStatus(d, h.Clock) })
	h.Fences = codec.GetList(d, getFence)
	h.Garbage = codec.GetList(d, func(d *codec.Decoder) Garbage {
		return Garbage{tree.GetNodeID(d), d.GetDelta(h.Load.UpdatedAt)}
	})
	h.Load.getKeys(d, h.Keys)
	h.LiveRoot, h.HistoryRoot = tree.GetRoot(d), tree.GetRoot(d)
	h.Live, h.History = tree.GetEntries(d), tree.GetEntries(d)
	if d.GetVersion() >= 2 {
		h.getRemovals(d)
	}
	if packed&readLeaseFlag != 0 {
		h.getReadLease(d)
	}
	if h.Phase == phaseRetired {
		h.getRetirement(d, start)
		return
	}
	if h.Keys.Start != start || h.Keys.IsEmpty() {
		d.RecordError("the key range belongs to another head")
	}
	if h.Phase > PhaseForwarding || !h.IsActive() && h.Absorber >= start {
		d.RecordError("invalid merge phase")
	}
}

// DecodeAnyHead is DecodeHead for a head whose start key is not known.
func DecodeAnyHead(body []byte) (*Head, error) {
	d, err := codec.OpenEnvelope(codec.KindHead, body)
	if err != nil {
		return nil, err
	}
	h, _, err := DecodeHead(d.GetRange().Start, body)
	return h, err
}

// PutTransactionID appends id.
func PutTransactionID(e *codec.Encoder, id tree.TransactionID) { e.PutFixed(id[:]) }

// GetTransactionID reads what PutTransactionID wrote.
func GetTransactionID(d *codec.Decoder) (id tree.TransactionID) {
	d.GetFixed(id[:])
	return id
}

// PutAttempt appends attempt.
func PutAttempt(e *codec.Encoder, attempt Attempt) {
	PutTransactionID(e, attempt.ID)
	e.PutString(attempt.PrimaryKey)
	e.PutUint(attempt.BaseRevision)
}

// GetAttempt reads what PutAttempt wrote.
func GetAttempt(d *codec.Decoder) Attempt {
	return Attempt{GetTransactionID(d), d.GetString(), d.GetUint()}
}

func putRejection(e *codec.Encoder, rejection Rejection) {
	e.PutByte(byte(rejection.Reason))
	if rejection.Reason != ReasonNone {
		e.PutString(rejection.Key)
		e.PutString(rejection.Message)
	}
}

func getRejection(d *codec.Decoder) (rejection Rejection) {
	if rejection.Reason = Reason(d.GetByte()); rejection.Reason != ReasonNone {
		rejection.Key, rejection.Message = d.GetString(), d.GetString()
	}
	return rejection
}

func putStatus(e *codec.Encoder, status Status, clock uint64) {
	PutAttempt(e, status.Attempt)
	e.PutByte(byte(status.State))
	putRejection(e, status.Rejection)
	e.PutDelta(status.Timestamp, clock)
}

func getStatus(d *codec.Decoder, clock uint64) Status {
	status := Status{Attempt: GetAttempt(d), State: State(d.GetByte()), Rejection: getRejection(d), Timestamp: d.GetDelta(clock)}
	if status.State > StateAborted {
		d.RecordError("unknown transaction state")
	}
	return status
}

func putFence(e *codec.Encoder, fence Fence) {
	e.PutString(fence.Prefix)
	e.PutUint(fence.Version)
	e.PutString(fence.Subject)
}

func getFence(d *codec.Decoder) Fence {
	fence := Fence{Prefix: d.GetString(), Version: d.GetUint()}
	if d.GetVersion() >= 2 {
		fence.Subject = d.GetString()
	}
	return fence
}

func putLock(e *codec.Encoder, lock Lock) {
	e.PutRange(lock.Keys)
	e.PutBool(lock.IsExclusive)
	e.PutBool(lock.IsAdvisory)
}

func getLock(d *codec.Decoder) Lock { return Lock{d.GetRange(), d.GetBool(), d.GetBool()} }

func putRead(e *codec.Encoder, read Read) {
	e.PutRange(read.Keys)
	e.PutUint(read.Revision)
	codec.PutList(e, read.Observed, PutTransactionID)
	e.PutBool(read.IsChained)
}

func getRead(d *codec.Decoder) Read {
	return Read{d.GetRange(), d.GetUint(), codec.GetList(d, GetTransactionID), d.GetBool()}
}

func putOwner(e *codec.Encoder, owner Owner) {
	PutAttempt(e, owner.Attempt)
	e.PutUint(owner.Priority)
	e.PutDelta(owner.CreatedAt, owner.Priority)
	e.PutUint(owner.Expiry)
	codec.PutList(e, owner.Participants, (*codec.Encoder).PutString)
	codec.PutList(e, owner.UnlockedReads, putRead)
	codec.PutList(e, owner.Fences, putFence)
}

func getOwner(d *codec.Decoder) Owner {
	owner := Owner{Attempt: GetAttempt(d), Priority: d.GetUint()}
	owner.CreatedAt, owner.Expiry = d.GetDelta(owner.Priority), d.GetUint()
	owner.Participants = codec.GetList(d, (*codec.Decoder).GetString)
	owner.UnlockedReads = codec.GetList(d, getRead)
	if d.GetVersion() >= 2 {
		owner.Fences = codec.GetList(d, getFence)
	}
	return owner
}

func putIntent(e *codec.Encoder, in Intent) {
	putOwner(e, in.Owner)
	e.PutUint(in.MinTimestamp)
	codec.PutList(e, in.Writes, func(e *codec.Encoder, write TentativeWrite) {
		e.PutString(write.Key)
		e.PutString(write.Value)
		e.PutByte(byte(write.Flags))
		e.PutBool(write.IsAppend)
		e.PutUint(write.Sequence)
		e.PutBool(write.IsStackable)
		if e.PutString(write.End); write.End != "" {
			e.PutBool(write.IncludesRecords)
			e.PutString(string(write.Filter))
		}
	})
	codec.PutList(e, in.Locks, putLock)
	codec.PutList(e, in.MergeBoundaryKeys, (*codec.Encoder).PutString)
}

func getIntent(d *codec.Decoder) Intent {
	in := Intent{Owner: getOwner(d), MinTimestamp: d.GetUint()}
	in.Writes = codec.GetList(d, func(d *codec.Decoder) TentativeWrite {
		write := TentativeWrite{Key: d.GetString(), Value: d.GetString(), Flags: tree.GetFlags(d), IsAppend: d.GetBool(), Sequence: d.GetUint(), IsStackable: d.GetBool()}
		if d.GetVersion() >= 2 {
			if write.End = d.GetString(); write.End != "" {
				write.IncludesRecords, write.Filter = d.GetBool(), EntryFilter(d.GetString())
			}
		}
		return write
	})
	if in.Locks = codec.GetList(d, getLock); d.GetVersion() >= 2 {
		in.MergeBoundaryKeys = codec.GetList(d, (*codec.Decoder).GetString)
	}
	return in
}
