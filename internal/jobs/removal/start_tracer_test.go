package removal_test

import (
	"context"
	"io"
	"maps"
	"strings"
	"sync"
	"testing"

	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/noop"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

type interruptKey struct{}

// interruptingTracer calls the function at interruptKey when the outermost span of a context starts.
type interruptingTracer struct{ noop.Tracer }

func (t interruptingTracer) Start(ctx context.Context, name string, options ...trace.SpanStartOption) (context.Context, trace.Span) {
	if interrupt, isSet := ctx.Value(interruptKey{}).(func()); isSet {
		interrupt()
	}
	return t.Tracer.Start(context.WithValue(ctx, interruptKey{}, nil), name, options...)
}

type interruptingTracerProvider struct{ noop.TracerProvider }

func (interruptingTracerProvider) Tracer(string, ...trace.TracerOption) trace.Tracer {
	return interruptingTracer{}
}

func TestCallStalledInTracerKeepsCommitsAfterItsRepetition(t *testing.T) {
	var target ledger.Timestamp
	calls := map[string]removalCall{"RestoreParent": func(ctx context.Context, db *ledger.DB) error {
		_, err := orgs.RestoreParent(ctx, db, "acme", target, table.RestoreOptions{JobID: "stalled"})
		return err
	}}
	maps.Copy(calls, keyRemovals)
	maps.Copy(calls, recordRemovals)
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				target = d.putMember(stalledMember, member{Email: "target"}).Timestamp
				d.putKeyAndMember("earlier")
				err := call(context.WithValue(t.Context(), interruptKey{}, func() {
					d.requireError(call(t.Context(), d.db), nil)
					d.putKeyAndMember("later")
					d.putKeyAndMember("latest")
				}), d.OpenInstance(ledger.WithTracerProvider(interruptingTracerProvider{})).DB)
				d.requireLaterVersionsAfter(err)
			})
		})
	}
}

type interruptingInput struct {
	io.Reader
	interrupt func()
}

func (i interruptingInput) Read(buffer []byte) (int, error) {
	i.interrupt()
	return i.Reader.Read(buffer)
}

func TestImportStalledInReadKeepsCommitAfterItsRepetition(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(stalledMember, member{Email: "target"})
		export, expected := d.exportParent("acme", table.ExportOptions{}), ""
		_, err := orgs.ImportParent(t.Context(), d.db, "acme", interruptingInput{strings.NewReader(export), sync.OnceFunc(func() {
			d.requireError(newImportCall(t, export)(d.db), nil)
			d.putMember(stalledMember, member{Email: "later"})
			expected = d.exportParent("acme", table.ExportOptions{})
		})}, table.ImportOptions{JobID: "stalled", Overwrite: true})
		d.requireError(err, nil)
		d.requireParent("acme", expected)
	})
}
