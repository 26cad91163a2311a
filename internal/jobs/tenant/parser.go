package tenant

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
	"github.com/nuvola-fleet/ledger/tuple"
)

const (
	// maxHeaderListLength bounds the key types and the indexes of one collection. A record has at most that many index entries.
	maxHeaderListLength = txn.MaxKeyCount
	// itemMemorySize estimates the memory of a collection, an index, a key type or a held record, without its strings.
	itemMemorySize = 256
)

// ParentParser checks the lines of a parent's export, and passes its records to visit.
type ParentParser struct {
	// parent receives the records. begin compares it with the parent that the header names.
	parent *recordremoval.ParentScope
	// Begin receives the header.
	Begin    func(*ParentHeader) error
	addTable func(*catalog.TableDeclaration) error
	visit    func(ParentRecord) error
	// streams receives the events and gaps of the logs.
	streams transfer.StreamImport

	collection *collectionHeader
	// The keys of collection start with prefix, and its indexes have ValueTypes.
	prefix     string
	valueTypes [][]string
	lastKey    string
	// heldRecords may still get an origin. See visitRecord.
	heldRecords []ParentRecord
	// budget counts the collections and heldRecords.
	budget transfer.MemoryBudget

	hasCollectionRecord bool
	maxEventTimestamp   uint64
}

func newInputError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ledger.ErrInvalidArgument, fmt.Sprintf(format, arguments...))
}

func (p *ParentParser) ReadInput(input io.Reader) error {
	if err := (&transfer.Reader[parentLine]{Format: parentFormat, ParseLine: p.parseLine}).ReadLines(input); err != nil {
		return err
	}
	return p.releaseRecords("")
}

func (p *ParentParser) parseLine(line *parentLine) error {
	switch {
	case line.Header != nil:
		return p.parseHeader(line.Header, line.Indexes[allGapsField] != nil)
	case line.Collection != nil:
		if err := p.parseCollection(line); err != nil {
			return err
		}
		return p.parseExpiries(line)
	case line.Trailer != nil:
		return nil
	case line.Key == nil && line.IdempotencyKey == nil:
		return newInputError(`field "key" is missing`)
	}
	return p.parseRecord(line)
}

func (p *ParentParser) parseHeader(header *ParentHeader, hasAllGaps bool) error {
	if !catalog.IsValidName(header.Group) {
		return newInputError("%.200q is not the name of a group", header.Group)
	}
	p.streams = transfer.StreamImport{ExportTimestamp: min(header.Timestamp, head.MaxTimestamp-1), MayLackGaps: !hasAllGaps}
	return p.Begin(header)
}

func (p *ParentParser) parseCollection(line *parentLine) error {
	header := line.Collection
	name, isMember := strings.CutPrefix(header.Name, p.parent.GroupName+"/")
	if header.Kind = tabletype.Kind(strings.ToLower(string(header.Kind))); !isMember || !catalog.IsValidName(name) || catalog.KindTags[header.Kind] == "" {
		return newInputError("found the %.20q %.200q, expected a table, log or counter of group %q", header.Kind, header.Name, p.parent.GroupName)
	}
	if err := p.admitCollection(header, len(line.Indexes[expiredField]) > 0); err != nil {
		return err
	}
	p.collection, p.prefix, p.valueTypes = header, p.parent.Prefix+catalog.KindTags[header.Kind]+catalog.EncodeName(name), nil
	info := tabletype.CollectionInfo{Name: header.Name, Kind: header.Kind, KeyTypes: slices.Concat(p.parent.Types, header.KeyTypes), ParentLength: len(p.parent.Types)}
	for _, index := range header.Indexes {
		next := tabletype.IndexInfo{Name: index.Name, Definition: index.Definition}
		d := catalog.ParseDefinition(next)
		if !catalog.IsValidName(index.Name) || d.GetDefinition() != index.Definition || slices.ContainsFunc(info.Indexes, func(other tabletype.IndexInfo) bool { return other.Name == index.Name }) {
			return newInputError("index %.200q is repeated, or has a malformed name or definition", index.Name)
		}
		info.Indexes, p.valueTypes = append(info.Indexes, next), append(p.valueTypes, d.ValueTypes)
	}
	if header.Kind != tabletype.KindTable {
		return nil
	}
	table := catalog.NewStoredDeclaration(info)
	table.HasLeases = line.Indexes[leasesField] != nil
	if err := parseDecoders(table, line); err != nil {
		return err
	}
	return p.addTable(table)
}

// admitCollection reserves memory for the tables that addTable keeps. An export repeats the line of a log for each of its streams
// that has an expiry. That costs what an event of the stream does, which has no limit either.
func (p *ParentParser) admitCollection(header *collectionHeader, isExpiry bool) error {
	if max(len(header.KeyTypes), len(header.Indexes)) > maxHeaderListLength {
		return fmt.Errorf("%w: the collection has %d key types and %d indexes, the limit is %d", ledger.ErrTooLarge, len(header.KeyTypes), len(header.Indexes), maxHeaderListLength)
	}
	if isExpiry && header.Kind == tabletype.KindLog {
		return nil
	}
	size := itemMemorySize * (1 + len(header.KeyTypes) + len(header.Indexes))
	for _, keyType := range header.KeyTypes {
		size += len(keyType)
	}
	for _, index := range header.Indexes {
		size += len(index.Definition)
	}
	return p.budget.ReserveMemory(size)
}

func (p *ParentParser) parseRecord(line *parentLine) (err error) {
	var record ParentRecord
	if record.Key, err = p.parseKey(line); err != nil {
		return err
	}
	if record.Value, err = line.DecodeValue(); err != nil {
		return err
	}
	switch {
	case len(record.Value) > txn.MaxValueSize || len(record.Key) > txn.MaxKeySize:
		return fmt.Errorf("%w: the key has %d bytes and the value %d, the limits are %d and %d", ledger.ErrTooLarge, len(record.Key), len(record.Value), txn.MaxKeySize, txn.MaxValueSize)
	case record.Key <= p.lastKey:
		return newInputError("the key is repeated or out of order; records must ascend as in an export")
	case line.Key == nil:
		if record.origin, err = p.parseOrigin(line); err != nil {
			return err
		}
	case p.collection.Kind == tabletype.KindCounter:
		if _, err := strconv.ParseInt(record.Value, 10, 64); err != nil {
			return newInputError("the value %.40q of a counter is not a decimal 64-bit integer", record.Value)
		}
	case len(p.valueTypes) > 0:
		if err := p.parseIndexValues(line, &record); err != nil {
			return err
		}
	}
	// Only an export of version 0.4 or earlier lacks allGapsField. Those have no envelopes.
	if line.Key != nil && p.collection.Kind == tabletype.KindTable && p.streams.MayLackGaps {
		record.Value = recordvalue.AddVersion(record.Value, 0)
	}
	p.lastKey, p.hasCollectionRecord = record.Key, p.hasCollectionRecord || line.Key != nil
	if line.Key != nil && p.collection.Kind == tabletype.KindLog {
		p.streams.AddRecord(record.Entry)
	}
	return p.visitRecord(record, line.Key == nil)
}

func (p *ParentParser) parseKey(line *parentLine) (string, error) {
	if line.Key == nil {
		encoded, err := tupletext.ParseJSON(line.IdempotencyKey, catalog.NameCodec.GetElementTypes())
		key, decodeErr := catalog.NameCodec.DecodeKey(encoded)
		return p.parent.Prefix + catalog.IdempotencyTag + key, cmp.Or(err, decodeErr)
	}
	if p.collection == nil {
		return "", newInputError("no ledger_collection line precedes the record")
	}
	types := p.collection.KeyTypes
	if p.collection.Kind == tabletype.KindLog {
		types = slices.Concat(types, eventCodec.GetElementTypes())
	}
	encoded, err := tupletext.ParseJSON(line.Key, types)
	key, event, _ := tuple.CutElements(encoded, len(p.collection.KeyTypes))
	if size := len(p.parent.Key) + len(key); size > ledger.MaxKeySize {
		err = fmt.Errorf("%w: the encoded key has %d bytes, the limit is %d", ledger.ErrTooLarge, size, ledger.MaxKeySize)
	}
	if err != nil || event == "" {
		return p.prefix + key, err
	}
	return p.parseEventKey(p.prefix+key, event)
}

func (p *ParentParser) parseEventKey(stream, encoded string) (string, error) {
	event, err := eventCodec.DecodeKey(encoded)
	timestamp := uint64(event.Time.UnixMicro())
	if err != nil || len(event.ID) != EventIDSize || strings.Trim(event.ID, "0123456789abcdef") != "" || timestamp > head.MaxTimestamp {
		return "", newInputError("the key of an event must end with its commit time and %d hexadecimal digits", EventIDSize)
	}
	p.maxEventTimestamp = max(p.maxEventTimestamp, timestamp)
	key := head.GetAppendKey(stream, timestamp, tree.TransactionID{}, 0)
	return key[:len(key)-EventIDSize] + event.ID, nil
}

// parseIndexValues gives record the index values of line, unless the checksum shows that they may be outdated.
func (p *ParentParser) parseIndexValues(line *parentLine, record *ParentRecord) error {
	record.indexValues = make([][]string, len(p.valueTypes))
	for position, index := range p.collection.Indexes {
		for _, text := range line.Indexes[index.Name] {
			value, err := tupletext.ParseJSON(text, p.valueTypes[position])
			if err != nil {
				return fmt.Errorf("index %q: %w", index.Name, err)
			}
			record.indexValues[position] = append(record.indexValues[position], value)
		}
	}
	if strings.EqualFold(line.Checksum, record.computeChecksum()) {
		record.indexes = p.collection.Indexes
	}
	return nil
}
