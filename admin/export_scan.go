package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

// partitionScan encodes the records of one partition for a pass.
type partitionScan struct {
	*exportPass
	encoder   *transfer.Encoder[exportLine]
	found     removals
	encodeErr error
	// repeatedFloors select further keys that an increment replaces.
	repeatedFloors []head.HistoryFloor
}

func (p *exportPass) scanPartition(ctx context.Context, keys keyrange.Range, encoder *transfer.Encoder[exportLine]) (removals, error) {
	s := &partitionScan{exportPass: p, encoder: encoder}
	scan := s.scanVersions
	needsDeletedValues := p.reader.Partitions.Directory.Format.MayHaveLegacyValues() && keys.OverlapsRange(keyrange.ForPrefix(keyrange.UserNamespace))
	if !p.header.History && p.header.Since == 0 && !needsDeletedValues {
		hasExpiry, err := checkAppendsHaveExpired(ctx, p.reader.Partitions, keys, p.header.Timestamp)
		if err != nil {
			return removals{}, err
		}
		if !hasExpiry {
			scan = s.scanValues
		}
	}
	if p.header.History && p.header.Since != 0 && !p.isContinuation {
		if err := s.findUnloggedErasures(ctx, keys); err != nil {
			return removals{}, err
		}
	}
	if err := s.repeatScrubbedTables(ctx, keys); err != nil {
		return removals{}, err
	}
	err := scan(ctx, keys)
	if err == nil {
		err = s.describeErasedRanges(ctx, keys)
	}
	if err == nil && s.found.isOvertaken && p.isFinal {
		err = fmt.Errorf("%w: an erasure, a drop or a retention policy has removed a part of the state at timestamp %d", ledger.ErrHistoryUnavailable, p.header.Timestamp)
	}
	return s.found, cmp.Or(s.encodeErr, err)
}

// repeatScrubbedTables makes an increment replace the tables whose manifests, in the exports before it, have values of a dropped index.
func (s *partitionScan) repeatScrubbedTables(ctx context.Context, keys keyrange.Range) error {
	if s.header.Since == 0 || !keys.OverlapsRange(keyrange.ForPrefix(keyrange.TableNamespace)) {
		return nil
	}
	purges, err := catalog.ListRecordedScrubs(ctx, s.reader, s.header.Since, s.header.Timestamp)
	for _, purge := range purges {
		s.repeatedFloors = append(s.repeatedFloors, head.HistoryFloor{Keys: purge.Ranges.GetSpan(), Pattern: purge.Pattern, Timestamp: s.header.Since})
	}
	return err
}

// describeErasedRanges follows the scan of keys. scanValues reports no floors, and checkAppendsHaveExpired has then cached the heads.
func (s *partitionScan) describeErasedRanges(ctx context.Context, keys keyrange.Range) error {
	var freshness partition.Freshness
	if slices.ContainsFunc(s.found.Floors, head.HistoryFloor.IsErasure) {
		freshness = s.reader.Partitions.RequireFresh()
	} else if s.header.History || s.header.Since != 0 {
		return nil
	}
	segments, err := s.reader.Partitions.LoadRange(ctx, keys, freshness)
	for _, segment := range segments {
		s.found.maxPurgedTimestamp = max(s.found.maxPurgedTimestamp, segment.View.MaxPurgedTimestamp)
		for _, floor := range segment.View.HistoryFloors.SelectFloors(segment.Keys) {
			if !s.header.History && s.header.Since == 0 && s.includesFloor(floor) {
				s.found.Floors = append(s.found.Floors, decodeFloor(encodeFloor(floor))) // The copy does not retain the head.
			}
		}
	}
	return err
}

// findUnloggedErasures finds the erased versions that the exports before an increment may have. Version 0.2
// writes no erasure log, and nothing shows whether it has run. The log alone keeps a continuation short.
func (s *partitionScan) findUnloggedErasures(ctx context.Context, keys keyrange.Range) error {
	// An erasure returns ReclaimDelay after its purge at the earliest.
	segments, err := s.reader.Partitions.LoadRange(ctx, keys, partition.Freshness{MaxAge: s.reader.Partitions.Settings.ReclaimDelay / 2})
	if err != nil || !slices.ContainsFunc(segments, func(segment partition.Segment) bool {
		return segment.View.MaxPurgedTimestamp != 0 || slices.ContainsFunc(segment.View.HistoryFloors, s.isEarlierTrim)
	}) {
		return err
	}
	newestStubs := map[string]tree.Entry{}
	err = s.reader.VisitEndedVersions(ctx, keys, func(view *partition.View) uint64 { return min(view.MaxPurgedTimestamp, s.header.Since) }, func(version tree.Entry) {
		// A trimmed idempotency record of format 1 has a further flag.
		if version.Flags == head.FlagErased && version.Timestamp > newestStubs[version.Key].Timestamp {
			key := strings.Clone(version.Key)
			newestStubs[key] = tree.Entry{Key: key, Timestamp: version.Timestamp, EndTimestamp: version.EndTimestamp}
		}
	})
	if err != nil {
		return err
	}
	// This follows the search for stubs, because a trim may remove one at any time.
	if s.repeatedFloors, err = s.findEarlierTrims(ctx, keys); err != nil {
		return err
	}
	stubKeys := slices.Sorted(maps.Keys(newestStubs))
	s.found.erasedKeys, err = background.MapParallel(ctx, len(stubKeys), func(ctx context.Context, index int) (exportErasedKey, error) {
		return s.describeErasure(ctx, newestStubs[stubKeys[index]])
	})
	return err
}

// describeErasure reads the successor of stub, because its EndTimestamp may be that of a later version.
func (s *partitionScan) describeErasure(ctx context.Context, stub tree.Entry) (exportErasedKey, error) {
	digest, reader := removal.ComputeKeyDigest(stub.Key), s.reader
	line := exportErasedKey{digest[:], stub.Timestamp}
	reader.IgnoresFloors = true
	scan := read.HistoryScan{Key: stub.Key, After: stub.Timestamp, Limit: 1}
	err := reader.ScanHistory(read.WithoutValues(ctx), scan, read.Options{AsOf: read.NewSnapshot(s.header.Timestamp)}, func(successor tree.Entry) bool {
		line.Timestamp = successor.Timestamp
		return false
	})
	if errors.Is(err, ledger.ErrHistoryUnavailable) { // The stub has just been removed.
		line.Timestamp, err = stub.EndTimestamp, nil
	}
	return line, err
}

func (s *partitionScan) encodeVersion(version tree.Entry) {
	switch {
	case s.encodeErr != nil:
	case s.deletesNothing && version.Flags&head.FlagExpired != 0:
		s.encodeErr = s.encoder.EncodeMetadata(encodeExpiredAppend(version))
	default:
		line := encodeRecord(version)
		line.Legacy = s.legacyImports.MayBeRecord(version)
		line.RequiresNewerRelease = s.deletesNothing && bulk.IsDeletedLegacyValue(version)
		s.encodeErr = s.encoder.EncodeRecord(line)
	}
}

// encodeDeletedKey encodes, for a pass without history, a key whose last version is tombstone. lastValue may be that of an earlier key.
func (s *partitionScan) encodeDeletedKey(lastValue, tombstone tree.Entry) {
	if lastValue.Key == tombstone.Key && isKeptAfterDeletion(s.legacyImports, lastValue) {
		s.encodeVersion(bulk.NewDeletedLegacyValue(lastValue))
	}
	if s.header.Since != 0 {
		s.encodeVersion(tombstone)
	}
}

// isKeptAfterDeletion reports whether version may be an idempotency record of format 1, which still counts after its deletion.
func isKeptAfterDeletion(imports read.LegacyImports, version tree.Entry) bool {
	_, _, isAppend := head.ParseAppendKey(version.Key)
	return !isAppend && imports.MayBeRecord(version)
}

// scanValues reads less than scanVersions, but cannot pass a removal. No append in keys may have expired.
func (s *partitionScan) scanValues(ctx context.Context, keys keyrange.Range) error {
	lastKey := ""
	err := s.reader.ScanEntries(ctx, read.Scan{Keys: keys, IncludesRecords: true}, read.Options{AsOf: read.NewSnapshot(s.header.Timestamp)}, func(value tree.Entry) bool {
		s.encodeVersion(value)
		lastKey = value.Key
		return s.encodeErr == nil
	})
	if !errors.Is(err, ledger.ErrHistoryUnavailable) || s.isFinal {
		return err
	}
	return s.scanVersions(ctx, keys.GetRemainder(lastKey, false))
}

func (s *partitionScan) scanVersions(ctx context.Context, keys keyrange.Range) error {
	var last, lastValue tree.Entry
	encodeCurrent := omitEarlierExpiries(func(version tree.Entry) error {
		s.encodeVersion(version)
		return s.encodeErr
	})
	addVersion := func(next tree.Entry) bool {
		if !last.IsTombstone() {
			lastValue = last
		}
		if isCurrent := next.Key != last.Key; last.Key != "" && (isCurrent || s.header.History) {
			s.found.isOvertaken = s.found.isOvertaken || isCurrent && last.Flags&head.FlagErased != 0
			switch {
			case s.header.History:
				s.encodeVersion(last)
			case !last.IsTombstone() || s.header.Since == 0 && streams.IsExpiry(&last) && (!streams.IsMarkerKey(last.Key) || lastValue.Key != last.Key):
				s.encodeErr = cmp.Or(s.encodeErr, encodeCurrent(last))
			default:
				s.encodeErr = cmp.Or(s.encodeErr, encodeCurrent(tree.Entry{}))
				s.encodeDeletedKey(lastValue, last)
			}
		}
		last = convertErasureToExpiry(next)
		return s.encodeErr == nil
	}
	reader := s.reader
	reader.IgnoresFloors = !s.isFinal
	report, err := reader.RunVersionScan(ctx, read.VersionScan{
		Keys: keys, After: s.header.Since, Timestamp: s.header.Timestamp,
		RepeatedKeys: s.repeatedKeys, RepeatedFloors: s.repeatedFloors, RepeatsWideErasures: s.header.History,
	}, addVersion)
	addVersion(tree.Entry{})
	err = cmp.Or(err, encodeCurrent(tree.Entry{}))
	isOvertaken := len(report.IncompleteKeys) > 0 || report.Floors.GetMinTimestamp(keys, head.FloorFilter{IncludesRecords: true}) > s.header.Timestamp
	s.found.VersionScanReport, s.found.isOvertaken = report, s.found.isOvertaken || isOvertaken
	return err
}
