package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

const (
	chunkSize = 128 << 10
	// maxPendingSize bounds the versions of one key that a scan can discard and read again.
	maxPendingSize = 4 << 20
)

// partitionScan encodes the records of one partition for a pass.
type partitionScan struct {
	*exportPass
	send func(*chunk) error
	// rest has the keys that are not completely encoded.
	rest    keyrange.Range
	found   removals
	lines   *chunk
	encoder *json.Encoder
	sendErr error

	// pending has the last versions read, which are of one key. isKeyBegun means that earlier ones are encoded.
	pending     []tree.Entry
	pendingSize int
	isKeyBegun  bool
}

func (p *exportPass) scanPartition(ctx context.Context, keys keyrange.Range, send func(*chunk) error) error {
	s := &partitionScan{exportPass: p, send: send, rest: keys}
	s.beginChunk()
	scan := s.scanVersions
	if !p.header.History && p.header.Since == 0 {
		scan = s.scanValues
	}
	if err := scan(ctx); err != nil || s.sendErr != nil {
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
func (s *partitionScan) scanValues(ctx context.Context) error {
	lastKey := ""
	err := s.reader.ScanEntries(ctx, read.Scan{Keys: s.rest, IncludesRecords: true}, read.Options{AsOf: read.NewSnapshot(s.header.Timestamp)}, func(value tree.Entry) bool {
		s.encodeVersion(value)
		lastKey = value.Key
		return s.sendErr == nil
	})
	if !errors.Is(err, ledger.ErrHistoryUnavailable) || s.isFinal {
		return err
	}
	s.rest = s.rest.GetRemainder(lastKey, false)
	return s.scanVersions(ctx)
}

func (s *partitionScan) scanVersions(ctx context.Context) error {
	for {
		keys := s.rest
		floors, gaps, err := s.reader.ScanVersionsAfter(ctx, keys, s.header.Since, s.header.Timestamp, s.addVersion)
		s.found.addRemovals(removals{floors, gaps, floors.GetMinTimestamp(keys, true) > s.header.Timestamp})
		if err == nil {
			s.finishKey()
		}
		if !errors.Is(err, ledger.ErrHistoryUnavailable) || s.isKeyBegun || len(s.pending) == 0 {
			return err
		}
		// A purge has removed the version at which the scan stood. Its key is read again, so that its history has no hole.
		s.pending, s.pendingSize = s.pending[:0], 0
	}
}

func (s *partitionScan) addVersion(version tree.Entry) bool {
	switch {
	case len(s.pending) > 0 && s.pending[0].Key != version.Key:
		s.finishKey()
	case !s.header.History:
		s.pending = s.pending[:0]
	case s.pendingSize > maxPendingSize:
		s.encodePending()
		s.isKeyBegun = true
	}
	s.pending, s.pendingSize = append(s.pending, version), s.pendingSize+version.GetSize()
	return s.sendErr == nil
}

func (s *partitionScan) finishKey() {
	if len(s.pending) == 0 {
		return
	}
	last := s.pending[len(s.pending)-1]
	s.found.isOvertaken = s.found.isOvertaken || last.Flags&head.FlagErased != 0
	s.encodePending()
	s.rest, s.isKeyBegun = s.rest.GetRemainder(last.Key, false), false
}

func (s *partitionScan) encodePending() {
	for _, version := range s.pending {
		s.encodeVersion(version)
	}
	s.pending, s.pendingSize = slices.Delete(s.pending, 0, len(s.pending)), 0
}
