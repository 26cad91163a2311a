package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

const chunkSize = 128 << 10

// partitionScan encodes the records of one partition for a pass.
type partitionScan struct {
	*exportPass
	send    func(*chunk) error
	found   removals
	lines   *chunk
	encoder *json.Encoder
	sendErr error
}

func (p *exportPass) scanPartition(ctx context.Context, keys keyrange.Range, send func(*chunk) error) error {
	s := &partitionScan{exportPass: p, send: send}
	s.beginChunk()
	scan := s.scanVersions
	if !p.header.History && p.header.Since == 0 {
		scan = s.scanValues
	}
	if err := scan(ctx, keys); err != nil || s.sendErr != nil {
		return cmp.Or(s.sendErr, err)
	}
	s.lines.removals = s.found
	return send(s.lines)
}

func (s *partitionScan) beginChunk() {
	s.lines = &chunk{}
	s.encoder = jsonl.NewEncoder(s.lines)
}

func (s *partitionScan) encodeVersion(version tree.Entry) {
	if s.sendErr != nil {
		return
	}
	s.lines.recordCount++
	line := encodeRecord(version)
	line.Legacy = s.legacyImports.MayBeRecord(version)
	if s.sendErr = s.encoder.Encode(line); s.sendErr == nil && s.lines.Len() >= chunkSize {
		s.sendErr = s.send(s.lines)
		s.beginChunk()
	}
}

// scanValues reads less than scanVersions, but cannot pass a removal.
func (s *partitionScan) scanValues(ctx context.Context, keys keyrange.Range) error {
	lastKey := ""
	err := s.reader.ScanEntries(ctx, read.Scan{Keys: keys, IncludesRecords: true}, read.Options{AsOf: read.NewSnapshot(s.header.Timestamp)}, func(value tree.Entry) bool {
		s.encodeVersion(value)
		lastKey = value.Key
		return s.sendErr == nil
	})
	if !errors.Is(err, ledger.ErrHistoryUnavailable) || s.isFinal {
		return err
	}
	return s.scanVersions(ctx, keys.GetRemainder(lastKey, false))
}

func (s *partitionScan) scanVersions(ctx context.Context, keys keyrange.Range) error {
	var last tree.Entry
	addVersion := func(next tree.Entry) bool {
		if isCurrent := next.Key != last.Key; last.Key != "" && (isCurrent || s.header.History) {
			s.found.isOvertaken = s.found.isOvertaken || isCurrent && last.Flags&head.FlagErased != 0
			s.encodeVersion(last)
		}
		last = next
		return s.sendErr == nil
	}
	reader := s.reader
	reader.IgnoresFloors = !s.isFinal
	floors, gaps, err := reader.ScanVersionsAfter(ctx, keys, s.header.Since, s.header.Timestamp, addVersion)
	addVersion(tree.Entry{})
	s.found.addRemovals(removals{floors, gaps, floors.GetMinTimestamp(keys, head.FloorFilter{IncludesRecords: true}) > s.header.Timestamp})
	return err
}
