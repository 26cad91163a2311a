package admin

import (
	"context"
	"errors"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

// A copy is created in the newest format, and keeps the timestamps of its source. If the exported
// catalog precedes the upgrade to format 3, the copy needs catalog.Catalog.LegacyTimestamp from the first lines.

// loadLegacyTimestamp is for a pass from which a state before the upgrade to format 3 may be restored. The catalog of that lacks the timestamp.
func (p *exportPass) loadLegacyTimestamp(ctx context.Context, e *engine.Engine) error {
	if p.legacyTimestamp != 0 || len(p.header.Prefix) > 0 {
		return nil
	}
	err := catalog.RunStep(ctx, e, func(ctx context.Context) (err error) {
		p.legacyTimestamp, err = catalog.LoadLegacyTimestamp(ctx, e)
		return err
	})
	if errors.Is(err, ledger.ErrCorrupt) || errors.Is(err, ledger.ErrNewerFormat) { // Such a catalog must remain exportable.
		return nil
	}
	return err
}

// lacksGaps reports whether the first line l is that of a full export without history, by version 0.4 or earlier.
func (l *exportLine) lacksGaps() bool {
	return l.Removal == "" && !l.Header.History && l.Header.Since == 0
}

// getLegacyTimestamp returns the timestamp up to which the first line l proves that no value of the source has an envelope.
func (l *exportLine) getLegacyTimestamp() uint64 {
	const firstVersionWithEnvelopes = 3
	switch {
	case l.Header == nil:
		return 0
	case l.Header.Version < firstVersionWithEnvelopes || l.lacksGaps():
		return l.Header.Timestamp
	}
	return min(l.Timestamp, l.Header.Timestamp)
}

func (s section) readLegacyTimestamp() (timestamp uint64, err error) {
	reader := transfer.Reader[exportLine]{Format: exportFormat, SkippedLineCount: s.skippedLineCount, ParseLine: func(line *exportLine) error {
		timestamp = line.getLegacyTimestamp()
		return errIterationStopped
	}}
	if err := reader.ReadLines(s.newReader()); !errors.Is(err, errIterationStopped) {
		return 0, err
	}
	return timestamp, nil
}

func (c *exportChain) readLegacyTimestamp() (uint64, error) {
	timestamp, err := c.base.readLegacyTimestamp()
	for _, next := range c.increments {
		timestamp = max(timestamp, next.bounds.legacyTimestamp)
	}
	return timestamp, err
}

// addLegacyTimestamp returns visit for the versions of a new database with the state at timestamp.
func (c *exportChain) addLegacyTimestamp(timestamp uint64, visit func(tree.Entry) error) func(tree.Entry) error {
	readTimestamp := sync.OnceValues(c.readLegacyTimestamp)
	return func(version tree.Entry) error {
		if version.Key == catalog.Key {
			legacyTimestamp, err := readTimestamp()
			if err != nil {
				return err
			}
			catalog.AddLegacyTimestamp(&version, min(legacyTimestamp, timestamp))
		}
		return visit(version)
	}
}
