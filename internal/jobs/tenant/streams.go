package tenant

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// expiredField is the member of parentLine.Indexes that has the position from which a stream is complete, in the
// collection line of its log. Version 0.3 ignores it there, and would refuse a new field of the line.
const expiredField = "expired"

// allGapsField is the member of parentLine.Indexes, in the header line, that states that no stream lacks its expiredField.
// Version 0.4 omits that of a stream to which an import has returned an earlier event, and ignores this member.
const allGapsField = "all_gaps"

// visitStreamStarts passes the position from which each stream in keys is complete to visit, unless that is its first event.
func (s *ParentSnapshot) visitStreamStarts(ctx context.Context, keys keyrange.Range, visit func(position string) error) error {
	return s.Engine.GetReader().VisitStreams(ctx, keys.IntersectRange(s.Parent.GetLogKeys()), s.ScanOptions.AsOf.Timestamp, func(_ string, summary *streams.Summary) error {
		if summary.GetStart() == summary.FirstValue {
			return nil
		}
		return visit(summary.GetStart())
	})
}

func (e *parentEncoder) writeExpiry(key string) error {
	line := e.selectCollection(&ParentRecord{Entry: tree.Entry{Key: key}})
	line.Indexes = map[string][]json.RawMessage{expiredField: {formatTuple(e.decodeKey(key[len(e.prefix):]))}}
	return e.lines.EncodeMetadata(line)
}

// parseExpiries adds the gaps in line, which is that of p.collection, to p.streams.
func (p *ParentParser) parseExpiries(line *parentLine) error {
	for _, text := range line.Indexes[expiredField] {
		if p.collection.Kind != tabletype.KindLog {
			return newInputError("the %s %q has the member %q, which only a log can have", p.collection.Kind, p.collection.Name, expiredField)
		}
		key, err := p.parseKey(&parentLine{Key: text})
		if err != nil {
			return err
		}
		p.streams.AddRecord(tree.Entry{Key: streams.GetMarkerKey(key), Flags: tree.FlagTombstone | head.FlagExpired})
	}
	return nil
}

// commitGaps precedes the records of the import, so that no listing skips a removed event while they arrive.
func (j *parentImport) commitGaps(ctx context.Context) error {
	writes, err := j.streams.ListGapWrites(ctx, j.Engine.GetReader(), j.selected.IntersectRange(j.Parent.GetLogKeys()), j.ScanOptions.AsOf.Timestamp)
	return cmp.Or(err, transfer.CommitMarkers(ctx, j.job, writes))
}

// restoreGaps follows the records of the restore. It cancels the gaps that imports have stored since its snapshot.
func (j *parentRestore) restoreGaps(ctx context.Context) error {
	writes, err := transfer.ListGapReversals(ctx, j.Engine.GetReader(), j.selected.IntersectRange(j.Parent.GetLogKeys()), j.ScanOptions.AsOf.Timestamp, j.currentTimestamp)
	return cmp.Or(err, transfer.CommitMarkers(ctx, j.job, writes))
}
