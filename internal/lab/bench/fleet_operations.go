package bench

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
)

const fleetPageSize, historyPageSize = 50, 20

// publishOperation claims a slug, writes a config version, points a channel at
// it and appends an audit event.
type publishOperation struct {
	ID           dataset.ID
	Org, Channel int
	Slug         uint64
	// ReadKey, if set, is read first.
	ReadKey string
	// ReleaseEpoch, if set, is the epoch of a release that the publish inserts too.
	ReleaseEpoch uint64
	// ShouldCrash kills the instance between the prewrites and the commit point.
	ShouldCrash bool
}

func (o publishOperation) getWrites(data *dataset.Dataset) dataset.Publish {
	version := o.ID.String()
	configKey := dataset.GetConfigPrefix(o.Org) + version
	return dataset.Publish{
		SlugKey: dataset.GetSlugKey(o.Slug), ConfigKey: configKey, PointerKey: dataset.GetPointerKey(o.Org, o.Channel), EventPrefix: dataset.GetEventPrefix(o.Org),
		Version: version, Config: data.GenerateValue(configKey, dataset.ConfigSize), Event: data.GenerateEvent(o.ID, o.Channel),
	}
}

func (o publishOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	if o.ShouldCrash {
		ctx = context.WithValue(ctx, beforeFlipKey{}, func() error {
			s.host.crashInstance()
			return errAbandoned
		})
	}
	publish := o.getWrites(s.data)
	return s.commitTransaction(ctx, response, func(tx *ledger.Tx) error {
		if o.ReadKey != "" {
			entry, err := s.data.GetEntry(tx, o.ReadKey)
			if err != nil {
				return err
			}
			response.ReadTimestamp = uint64(entry.Timestamp)
		}
		if s.data.WritePublish(tx, publish); o.ReleaseEpoch != 0 {
			releases.InsertRecord(tx, releaseKey{o.Org, o.ReleaseEpoch, publish.Version}, o.ID.Time)
		}
		return nil
	}, s.data.GetPublishOptions(o.Org, o.ID)...)
}

// checkPointer checks a pointer that was read and describes it in response.
func (s *server) checkPointer(pointer ledger.Entry, org, channel int, response *Response) (err error) {
	response.Version, response.ReadTimestamp = dataset.ID{}, uint64(pointer.Timestamp)
	if pointer.Exists {
		response.Version, err = s.data.ParsePointer(pointer.Value, org, channel)
	}
	if err == nil {
		err = s.data.GetPointerSeries(org, channel).CheckNeighbors(response.ReadTimestamp, math.MaxUint64)
	}
	return markWrongAnswer(err)
}

// pollOperation reads a pointer and optionally, in the same snapshot, its config.
type pollOperation struct {
	Org, Channel int
	NeedsConfig  bool
	MaxStaleness time.Duration
}

func (o pollOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	pointerKey := dataset.GetPointerKey(o.Org, o.Channel)
	if !o.NeedsConfig {
		pointer, err := s.data.SelectReads(s.db, pointerKey).GetEntry(ctx, pointerKey, ledger.WithMaxStaleness(o.MaxStaleness))
		if ignoreNotFound(err) != nil {
			return err
		}
		return s.checkPointer(pointer, o.Org, o.Channel, response)
	}
	return s.db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error {
		pointer, err := s.data.GetEntry(tx, pointerKey)
		if err != nil {
			return err
		}
		if err := s.checkPointer(pointer, o.Org, o.Channel, response); err != nil || !pointer.Exists {
			return err
		}
		config, err := s.data.GetEntry(tx, dataset.GetConfigPrefix(o.Org)+string(pointer.Value))
		if err != nil {
			return err
		}
		if config.Timestamp != pointer.Timestamp {
			return newWrongAnswerError("config %q has timestamp %d, and its pointer has %d", config.Key, config.Timestamp, pointer.Timestamp)
		}
		return markWrongAnswer(s.data.CheckValue(config.Key, config.Value, dataset.ConfigSize))
	}, ledger.WithMaxStaleness(o.MaxStaleness))
}

// lookupOperation reads an index entry, then its record and a pointer of its org.
type lookupOperation struct{ Org, Identity, Channel int }

func (o lookupOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	indexKey, recordKey := s.data.GetIndexKey(o.Org, o.Identity), s.data.GetIdentityKey(o.Org, o.Identity)
	return s.db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error {
		record, pointer, err := s.data.LookUpIdentity(tx, indexKey, o.Identity < dataset.MemberCount, dataset.GetPointerKey(o.Org, o.Channel))
		switch {
		case err != nil:
			return err
		case s.data.IsEmpty && !record.Exists:
		case !record.Exists || record.Key != recordKey:
			return newWrongAnswerError("index entry %q leads to %q with Exists=%t, expected %q", indexKey, record.Key, record.Exists, recordKey)
		default:
			err = markWrongAnswer(s.data.CheckValue(recordKey, record.Value, dataset.RecordSize))
		}
		return errors.Join(err, s.checkPointer(pointer, o.Org, o.Channel, response))
	})
}

// memberPageOperation lists a page of members, of which First precede it.
type memberPageOperation struct {
	Org, First int
	Cursor     string
}

func (o memberPageOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	prefix := dataset.GetMemberPrefix(o.Org)
	page, err := s.data.SelectReads(s.db, prefix).ListPage(ctx, ledger.Query{Prefix: prefix, Limit: fleetPageSize}, o.Cursor)
	if err != nil {
		return err
	}
	response.Cursor = page.Cursor
	remainingCount := dataset.MemberCount - o.First
	if s.data.IsEmpty {
		remainingCount = 0
	}
	if len(page.Entries) != min(remainingCount, fleetPageSize) || page.Cursor == "" && remainingCount > fleetPageSize {
		return newWrongAnswerError("org=%d: the page has %d of %d remaining members, and cursor %q", o.Org, len(page.Entries), remainingCount, page.Cursor)
	}
	for index, entry := range page.Entries {
		if expected := s.data.GetIdentityKey(o.Org, o.First+index); entry.Key != expected {
			return newWrongAnswerError("member %d has key %q, expected %q", o.First+index, entry.Key, expected)
		}
		if err := s.data.CheckValue(entry.Key, entry.Value, dataset.RecordSize); err != nil {
			return markWrongAnswer(err)
		}
	}
	return nil
}

// historyOperation reads the newest versions of a pointer.
type historyOperation struct{ Org, Channel int }

func (o historyOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	series, newer := s.data.GetPointerSeries(o.Org, o.Channel), uint64(math.MaxUint64)
	key := dataset.GetPointerKey(o.Org, o.Channel)
	for entry, err := range s.data.SelectReads(s.db, key).ScanHistory(ctx, key, ledger.HistoryQuery{Reverse: true, Limit: historyPageSize}) {
		if err != nil {
			return err
		}
		timestamp := uint64(entry.Timestamp)
		_, err = s.data.ParsePointer(entry.Value, o.Org, o.Channel)
		if err = errors.Join(err, series.CheckNeighbors(timestamp, newer)); err != nil {
			return newWrongAnswerError("history of %q: %w", key, err)
		}
		if timestamp == newer {
			return newWrongAnswerError("history of %q lists timestamp %d twice", key, timestamp)
		}
		response.Timestamps, newer = append(response.Timestamps, timestamp), timestamp
	}
	if len(response.Timestamps) < historyPageSize {
		return markWrongAnswer(series.CheckNeighbors(0, newer))
	}
	return nil
}
