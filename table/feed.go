package table

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/feed"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Change is a change in a feed of several collections. Their DecodeChange methods give it its types.
type Change struct {
	// Collection is "group/name" in a group. Collection and Kind are empty for a key of
	// package ledger, which is the only element of Record.Key.
	Collection string
	Kind       Kind
	Record     UntypedRecord

	version tree.Entry
}

// FollowChanges is ledger.DB.FollowChanges for the records of query, which may have only Prefix, Start and End.
func (p pointReads[K, V]) FollowChanges(ctx context.Context, db *ledger.DB, query Query, options ledger.FeedOptions) iter.Seq2[ledger.FeedBatch[Record[K, V]], error] {
	return p.records.followChanges(ctx, db, query, options)
}

// FollowChanges is ledger.DB.FollowChanges for the streams of query, which may have only
// Prefix, Start and End. The events of one stream come in order.
func (l *Log[K, V]) FollowChanges(ctx context.Context, db *ledger.DB, query Query, options ledger.FeedOptions) iter.Seq2[ledger.FeedBatch[Record[K, V]], error] {
	return l.records.followChanges(ctx, db, query, options)
}

// DecodeChange returns the record of change. found is false if that belongs to another collection.
func (p pointReads[K, V]) DecodeChange(change Change) (record Record[K, V], found bool, err error) {
	return p.records.findRecord(change)
}

// DecodeChange returns the event of change. found is false if that belongs to another collection.
func (l *Log[K, V]) DecodeChange(change Change) (record Record[K, V], found bool, err error) {
	return l.records.findRecord(change)
}

// FollowParent is ledger.DB.FollowChanges for the records of parent in all collections of the group.
func (g *Group[P]) FollowParent(ctx context.Context, db *ledger.DB, parent P, options ledger.FeedOptions) iter.Seq2[ledger.FeedBatch[Change], error] {
	return followCollections(ctx, db, options, keyrange.ForPrefix(keyrange.TableNamespace+g.prefix+g.parents.EncodeKey(parent)))
}

// FollowDatabase is ledger.DB.FollowChanges for all tables, logs and counters, and all keys of package ledger.
func FollowDatabase(ctx context.Context, db *ledger.DB, options ledger.FeedOptions) iter.Seq2[ledger.FeedBatch[Change], error] {
	// The tags of the catalog, of backfills and of index entries are outside this range.
	records := keyrange.ForPrefix(keyrange.TableNamespace + catalog.CounterTag).ExtendRange(keyrange.ForPrefix(keyrange.TableNamespace + catalog.TableTag))
	return followCollections(ctx, db, options, keyrange.ForPrefix(keyrange.UserNamespace), records)
}

func (c *collection[K, V]) findRecord(change Change) (record Record[K, V], found bool, err error) {
	if found = c.HasRecordKey(change.version.Key); found {
		record, err = c.decodeChange(change.version)
	}
	return record, found, err
}

func (c *collection[K, V]) decodeChange(version tree.Entry) (Record[K, V], error) {
	record, err := c.decodeRecord(version)
	record.Position = getPosition(c.Layout, version.Key)
	return record, err
}

func (c *collection[K, V]) followChanges(ctx context.Context, db *ledger.DB, query Query, options ledger.FeedOptions) iter.Seq2[ledger.FeedBatch[Record[K, V]], error] {
	scan, err := query.getScan(c.Layout, c.keys)
	if query.Reverse || query.Limit != 0 || query.After != "" || query.getInterval() != nil {
		err = fmt.Errorf("%w: the query of a feed may have only Prefix, Start and End; FeedOptions select the timestamps", ledger.ErrInvalidArgument)
	}
	if err != nil {
		return func(yield func(ledger.FeedBatch[Record[K, V]], error) bool) {
			yield(ledger.FeedBatch[Record[K, V]]{}, err)
		}
	}
	return followSelection(ctx, db, options, c.table, c.decodeChange, feed.Selection{
		Keys: keyrange.NewSet(scan.Keys), Name: c.Infix, SelectsKey: c.HasRecordKey,
		SelectsFloor: func(floor head.HistoryFloor) bool {
			return cmp.Or(floor.Pattern.Infix, c.Infix) == c.Infix && c.GetPattern().MayMatchRange(floor.Keys)
		},
	})
}

func followCollections(ctx context.Context, db *ledger.DB, options ledger.FeedOptions, ranges ...keyrange.Range) iter.Seq2[ledger.FeedBatch[Change], error] {
	return followSelection(ctx, db, options, nil, decodeUntypedChange, feed.Selection{
		Keys: keyrange.NewSet(ranges...),
		SelectsKey: func(key string) bool {
			_, _, isRecord := findCollection(key)
			return isRecord
		},
		SelectsFloor: func(floor head.HistoryFloor) bool {
			return floor.Pattern.Records != keyrange.OnlyRecords && floor.Pattern.Infix != catalog.IdempotencyTag
		},
	})
}

// plainKeys is the keyCodec of the keys of package ledger.
type plainKeys struct{ untypedKeys }

func (plainKeys) DecodeKey(key string) (tuple.Tuple, error) { return tuple.Tuple{key}, nil }

// findCollection returns the collection that decodes key. isRecord is false for a manifest and an idempotency record.
func findCollection(key string) (c collection[tuple.Tuple, []byte], kind Kind, isRecord bool) {
	c.values = BytesCodec[[]byte]{}
	if strings.HasPrefix(key, keyrange.UserNamespace) {
		c.Prefix, c.keys = keyrange.UserNamespace, plainKeys{}
		return c, "", keyrange.Pattern{Records: keyrange.WithoutRecords}.MatchesKey(key)
	}
	info, prefix := catalog.ParseCollectionKey(key)
	c.name, c.keys, c.Layout = info.Name, untypedKeys(nil), catalog.Layout{Prefix: prefix, IsTable: info.Kind == KindTable, KeyLength: len(info.KeyTypes)}
	if _, groupPrefix, isGrouped := catalog.CutGroup(key); isGrouped && info.Kind != "" {
		c.Prefix, c.ParentLength = groupPrefix, info.ParentLength
		c.Infix = prefix[len(c.GetParentPrefix(key)):]
	}
	if info.Kind == KindLog {
		c.suffixSize = head.AppendSuffixSize
	}
	return c, info.Kind, info.Kind != "" && !c.IsManifestKey(key)
}

func decodeUntypedChange(version tree.Entry) (Change, error) {
	c, kind, _ := findCollection(version.Key)
	record, err := c.decodeChange(version)
	return Change{c.name, kind, record, version}, err
}

// exportGap describes the keys of gap by their longest common prefix.
func exportGap(gap feed.Gap) ledger.FeedGap {
	exported, prefix := ledger.FeedGap{Timestamp: ledger.Timestamp(gap.Timestamp)}, gap.Keys.Start
	if strings.HasPrefix(prefix, keyrange.UserNamespace) {
		exported.Keys.Start, exported.Keys.End = gap.GetUserKeys()
		return exported
	}
	for !keyrange.ForPrefix(prefix).ContainsRange(gap.Keys) {
		prefix = prefix[:len(prefix)-1]
	}
	if prefix == keyrange.TableNamespace {
		return exported
	}
	var elements string
	if c, kind, _ := findCollection(prefix); kind != "" {
		exported.Collection, elements = c.name, c.GetTupleKey(prefix)
	} else if header, groupPrefix, isGrouped := catalog.CutGroup(prefix); isGrouped {
		exported.Collection, elements = header.Name, prefix[len(groupPrefix):]
	}
	elements, _, _ = tuple.CutElements(elements, len(tuple.ListElementTypes(elements)))
	exported.Prefix, _ = tuple.DecodeTuple(elements) // Whole elements always decode.
	return exported
}

// escapeChange is collection.escapeValue for a version of any collection.
func escapeChange(ctx context.Context, e *engine.Engine, version *tree.Entry) error {
	if !recordvalue.HasEnvelope(version.Value) {
		return nil
	}
	c, _, _ := findCollection(version.Key)
	return c.escapeValue(ctx, e, version)
}

// checkUndecodableVersion returns nil if a feed may report a gap in place of version, for which decode has returned decodeErr.
// The record must have been deleted, or replaced by a value that decodes. Otherwise the program may be outdated, and must not skip it.
func checkUndecodableVersion[T any](ctx context.Context, e *engine.Engine, version tree.Entry, decodeErr error, options ledger.FeedOptions, decode func(tree.Entry) (T, error)) error {
	if !options.AcceptsRemovals {
		return fmt.Errorf("%w; once that record is replaced or deleted, a feed with AcceptsRemovals continues", decodeErr)
	}
	state, err := e.GetReader().SelectCheckpoint(ctx, read.Options{})
	if err != nil {
		return err
	}
	current, err := e.GetReader().GetEntry(ctx, version.Key, state)
	if err = cmp.Or(err, escapeChange(ctx, e, &current)); err != nil || current.IsTombstone() {
		return err
	}
	if _, err := decode(current); err != nil {
		return fmt.Errorf("%w; replace or delete that record to continue the feed", decodeErr)
	}
	return nil
}

// followSelection first checks the key type of table, unless that is nil.
func followSelection[T any](
	ctx context.Context, db *ledger.DB, options ledger.FeedOptions, table *catalog.TableDeclaration, decode func(tree.Entry) (T, error), selection feed.Selection,
) iter.Seq2[ledger.FeedBatch[T], error] {
	e := engine.UnwrapHandle(db)
	return engine.NewIterator(ctx, e, "feed", func(ctx context.Context, yield func(ledger.FeedBatch[T]) bool) error {
		if table != nil {
			if err := catalog.RequireKeyType(ctx, e, table, read.Options{}); err != nil {
				return err
			}
		}
		var decodeErr error
		err := feed.FollowChanges(ctx, e.GetReader(), selection, feed.Options[ledger.Timestamp](options), func(batch feed.Batch) bool {
			exported := ledger.FeedBatch[T]{Changes: make([]T, 0, len(batch.Changes)), Checkpoint: ledger.Timestamp(batch.Checkpoint), Cursor: batch.Cursor}
			for _, version := range batch.Changes {
				if decodeErr = escapeChange(ctx, e, &version); decodeErr != nil {
					return false
				}
				change, err := decode(version)
				if err == nil {
					exported.Changes = append(exported.Changes, change)
					continue
				}
				if decodeErr = checkUndecodableVersion(ctx, e, version, err, options, decode); decodeErr != nil {
					return false
				}
				exported.Gaps = append(exported.Gaps, exportGap(feed.Gap{Keys: keyrange.ForPrefix(version.Key), Timestamp: version.Timestamp}))
			}
			for _, gap := range batch.Gaps {
				exported.Gaps = append(exported.Gaps, exportGap(gap))
			}
			return yield(exported)
		})
		return cmp.Or(decodeErr, err)
	})
}
