package registry

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

const (
	// WriterAnnouncementInterval is the least time between two calls of AnnounceWriters by one instance.
	WriterAnnouncementInterval = 5 * time.Second
	// WriterLifetime is how long a TableWriter counts after its last renewal.
	WriterLifetime = 4 * WriterAnnouncementInterval
)

// TableWriter states that a running program writes Table and declares Indexes for it. It is only a hint:
// fences keep an index correct whoever writes. All instances with equal declarations share one.
type TableWriter struct {
	Table string
	// Indexes has the name and definition of each index.
	Indexes []string
	// InstanceID identifies the instance that renewed it at the convergent time renewalMicros.
	InstanceID, renewalMicros uint64
}

// Writers reads and writes the TableWriters of a database.
type Writers struct {
	object storeio.ListObject[TableWriter]
}

// NewWriters returns the Writers of the database that names describes.
func NewWriters(store *storeio.Client, names storeio.Names) Writers {
	return Writers{storeio.ListObject[TableWriter]{
		Client: store, Name: names.GetDatabasePrefix() + "table-writers", Kind: codec.KindTableWriters, IgnoresDamage: true,
		PutItem: func(e *codec.Encoder, writer TableWriter) {
			e.PutString(writer.Table)
			codec.PutList(e, writer.Indexes, (*codec.Encoder).PutString)
			e.PutUint(writer.InstanceID)
			e.PutUint(writer.renewalMicros)
		},
		GetItem: func(d *codec.Decoder) TableWriter {
			return TableWriter{d.GetString(), codec.GetList(d, (*codec.Decoder).GetString), d.GetUint(), d.GetUint()}
		},
	}}
}

func (w Writers) getAge(writer TableWriter) time.Duration {
	return time.Duration(head.GetDistance(w.object.Client.GetConvergentMicros(), writer.renewalMicros)) * time.Microsecond
}

func (w Writers) isExpired(writer TableWriter) bool { return w.getAge(writer) >= WriterLifetime }

// ListWriters returns the writers that have not expired.
func (w Writers) ListWriters(ctx context.Context) ([]TableWriter, error) {
	writers, err := w.object.ReadItems(ctx)
	return slices.DeleteFunc(writers, w.isExpired), err
}

// AnnounceWriters renews own, unless other instances have renewed them all within WriterAnnouncementInterval.
func (w Writers) AnnounceWriters(ctx context.Context, own []TableWriter) error {
	_, err := w.object.UpdateItems(ctx, func(stored []TableWriter) []TableWriter {
		var updated []TableWriter
		recentCount := 0
		for _, writer := range stored {
			isOwn := slices.ContainsFunc(own, func(other TableWriter) bool {
				return other.Table == writer.Table && slices.Equal(other.Indexes, writer.Indexes)
			})
			if isOwn && w.getAge(writer) < WriterAnnouncementInterval {
				recentCount++
			} else if !isOwn && !w.isExpired(writer) {
				updated = append(updated, writer)
			}
		}
		if recentCount == len(own) {
			return stored
		}
		for _, writer := range own {
			writer.renewalMicros = w.object.Client.GetConvergentMicros()
			updated = append(updated, writer)
		}
		return updated
	})
	return err
}
