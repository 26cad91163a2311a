package dataset

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Reads is the reads of a *ledger.DB. With UsesTables each one is translated into
// the corresponding call of package table, so that both APIs pass the same checks.
type Reads interface {
	GetEntry(ctx context.Context, key string, options ...ledger.ReadOption) (ledger.Entry, error)
	ListPage(ctx context.Context, query ledger.Query, cursor string, options ...ledger.ReadOption) (ledger.Page, error)
	ScanEntries(ctx context.Context, query ledger.Query, options ...ledger.ReadOption) iter.Seq2[ledger.Entry, error]
	ScanHistory(ctx context.Context, key string, query ledger.HistoryQuery) iter.Seq2[ledger.Entry, error]
}

// SelectReads returns the Reads for the records of the same kind as the raw key or prefix.
func (d *Dataset) SelectReads(db *ledger.DB, key string) Reads {
	if !d.UsesTables {
		return db
	}
	return selectAdapter(db, key)
}

// GetEntries is reader.GetEntries. With UsesTables, keys must belong to one table.
func (d *Dataset) GetEntries(reader ledger.Reader, keys ...string) ([]ledger.Entry, error) {
	if !d.UsesTables {
		return reader.GetEntries(keys...)
	}
	return selectAdapter(nil, keys[0]).getEntries(reader, keys)
}

// GetEntry is GetEntries for one key.
func (d *Dataset) GetEntry(reader ledger.Reader, key string) (ledger.Entry, error) {
	entries, err := d.GetEntries(reader, key)
	if err != nil {
		return ledger.Entry{}, err
	}
	return entries[0], nil
}

// LookUpIdentity returns the record that the unique index names under indexKey, and the entry at pointerKey.
func (d *Dataset) LookUpIdentity(reader ledger.Reader, indexKey string, isMember bool, pointerKey string) (record, pointer ledger.Entry, err error) {
	if d.UsesTables {
		record, err = findIdentity(reader, getOrgKey(indexKey).Name, isMember)
	} else if recordKey, indexErr := reader.GetValue(indexKey); indexErr != nil {
		err = indexErr
	} else {
		entries, err := reader.GetEntries(string(recordKey), pointerKey)
		if err != nil {
			return record, pointer, err
		}
		return entries[0], entries[1], nil
	}
	if err == nil || errors.Is(err, ledger.ErrNotFound) {
		pointer, err = d.GetEntry(reader, pointerKey)
	}
	return record, pointer, err
}

func findIdentity(reader ledger.Reader, email string, isMember bool) (ledger.Entry, error) {
	index, tableName := agentsByEmail, "agent"
	if isMember {
		index, tableName = membersByEmail, "member"
	}
	record, err := index.GetRecord(reader, email)
	if err == nil && record.Value.Email != email {
		err = fmt.Errorf("%w: the lookup of %q returned a record with email %q", ledger.ErrCorrupt, email, record.Value.Email)
	}
	return adaptOrgTable(nil, tableName, nil, getProfile).convertRecord(record), err
}

func getProfile(identity Identity) []byte                 { return identity.Profile }
func convertValue[V string | json.RawMessage](v V) []byte { return []byte(v) }

type tableReads interface {
	Reads
	getEntries(reader ledger.Reader, keys []string) ([]ledger.Entry, error)
}

func selectAdapter(db *ledger.DB, rawKey string) tableReads {
	switch tableName, _ := parseKey(rawKey); tableName {
	case "member":
		return adaptOrgTable(db, tableName, members, getProfile)
	case "channel":
		return adaptOrgTable(db, tableName, pointers, convertValue)
	case "config":
		return adaptOrgTable(db, tableName, configs, convertValue)
	case "audit":
		return adapter[string, json.RawMessage]{
			db: db, listing: events, getValue: convertValue[json.RawMessage],
			formatKey: func(event table.Record[string, json.RawMessage]) string {
				return ledger.Commit{Timestamp: event.Timestamp, TransactionID: event.TransactionID}.GetAppendKey(orgPrefix+event.Key+"/audit/", 0)
			},
		}
	case "slug":
		return adapter[string, string]{
			db: db, records: slugs, getValue: convertValue[string],
			parseKey:  func(rawKey string) string { return getOrgKey(rawKey).Name },
			formatKey: func(slug table.Record[string, string]) string { return slugPrefix + slug.Key },
		}
	}
	panic(fmt.Sprintf("dataset: key %q belongs to no table that a workload reads", rawKey))
}

// adapter presents a table or a log by its raw keys.
type adapter[K, V any] struct {
	db      *ledger.DB
	records *table.Table[K, V]
	listing interface {
		ListPage(context.Context, *ledger.DB, table.Query, string, ...ledger.ReadOption) (table.Page[K, V], error)
		ScanRecords(context.Context, *ledger.DB, table.Query, ...ledger.ReadOption) iter.Seq2[table.Record[K, V], error]
	}
	parseKey  func(rawKey string) K
	formatKey func(table.Record[K, V]) string
	getValue  func(V) []byte
}

func adaptOrgTable[V any](db *ledger.DB, name string, records *table.Table[OrgKey, V], getValue func(V) []byte) adapter[OrgKey, V] {
	return adapter[OrgKey, V]{
		db: db, records: records, listing: records, parseKey: getOrgKey, getValue: getValue,
		formatKey: func(r table.Record[OrgKey, V]) string { return orgPrefix + r.Key.Org + "/" + name + "/" + r.Key.Name },
	}
}

func (a adapter[K, V]) convertRecord(record table.Record[K, V]) ledger.Entry {
	entry := ledger.Entry{Key: a.formatKey(record), Exists: record.Exists, Timestamp: record.Timestamp, TransactionID: record.TransactionID}
	if record.Exists {
		entry.Value = a.getValue(record.Value)
	}
	return entry
}

func (a adapter[K, V]) convertRecords(records []table.Record[K, V]) []ledger.Entry {
	entries := make([]ledger.Entry, len(records))
	for index, record := range records {
		entries[index] = a.convertRecord(record)
	}
	return entries
}

func (a adapter[K, V]) convertScan(records iter.Seq2[table.Record[K, V], error]) iter.Seq2[ledger.Entry, error] {
	return func(yield func(ledger.Entry, error) bool) {
		records(func(record table.Record[K, V], err error) bool { return yield(a.convertRecord(record), err) })
	}
}

// convertQuery converts a query of one org's records that has neither End nor After.
func convertQuery(query ledger.Query) table.Query {
	converted := table.Query{Prefix: tuple.Tuple{getOrgKey(query.Prefix).Org}, Reverse: query.Reverse, Limit: query.Limit}
	if query.Start != "" {
		converted.Start = tuple.Tuple{getOrgKey(query.Start)}
	}
	return converted
}

func (a adapter[K, V]) getEntries(reader ledger.Reader, rawKeys []string) ([]ledger.Entry, error) {
	keys := make([]K, len(rawKeys))
	for index, rawKey := range rawKeys {
		keys[index] = a.parseKey(rawKey)
	}
	records, err := a.records.GetRecords(reader, keys...)
	return a.convertRecords(records), err
}

func (a adapter[K, V]) GetEntry(ctx context.Context, key string, options ...ledger.ReadOption) (ledger.Entry, error) {
	record, err := a.records.LoadRecord(ctx, a.db, a.parseKey(key), options...)
	return a.convertRecord(record), err
}

func (a adapter[K, V]) ListPage(ctx context.Context, query ledger.Query, cursor string, options ...ledger.ReadOption) (ledger.Page, error) {
	page, err := a.listing.ListPage(ctx, a.db, convertQuery(query), cursor, options...)
	return ledger.Page{Entries: a.convertRecords(page.Records), Cursor: page.Cursor}, err
}

func (a adapter[K, V]) ScanEntries(ctx context.Context, query ledger.Query, options ...ledger.ReadOption) iter.Seq2[ledger.Entry, error] {
	return a.convertScan(a.listing.ScanRecords(ctx, a.db, convertQuery(query), options...))
}

func (a adapter[K, V]) ScanHistory(ctx context.Context, key string, query ledger.HistoryQuery) iter.Seq2[ledger.Entry, error] {
	return a.convertScan(a.records.ScanHistory(ctx, a.db, a.parseKey(key), query))
}
