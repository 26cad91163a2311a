package ledger

import (
	"log/slog"
	"time"

	"go.opentelemetry.io/otel/metric"
	"go.opentelemetry.io/otel/trace"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// Option configures one instance. Instances with different options can share a database.
type Option func(*instanceOptions)

type instanceOptions = config.Config

// StatusPlacement selects the object whose conditional PUT commits a transaction.
type StatusPlacement int

const (
	// ColocatedStatus uses the head of the transaction's most contended partition.
	// That partition's writes need no intents.
	ColocatedStatus StatusPlacement = iota
	// DedicatedStatus uses an object that holds no application keys. Every write is first an intent,
	// except that a transaction on a contended key uses the partition of that key.
	DedicatedStatus
)

// WithStatusPlacement sets the placement for this instance's transactions. The default is ColocatedStatus.
func WithStatusPlacement(placement StatusPlacement) Option {
	return func(c *config.Config) { c.DedicatedStatus = placement == DedicatedStatus }
}

// WithCacheSize sets the byte budget of the caches. The default is 48 MiB. They shrink as the process approaches its GOMEMLIMIT.
func WithCacheSize(byteCount int) Option { return func(c *config.Config) { c.CacheSize = byteCount } }

// WithOperationTimeout sets the timeout of calls whose context has no deadline,
// except scans and waits. The default is 30 s.
func WithOperationTimeout(timeout time.Duration) Option {
	return func(c *config.Config) { c.OperationTimeout = timeout }
}

// WithPollInterval sets how often waits read a partition. The default is 250 ms.
func WithPollInterval(interval time.Duration) Option {
	return func(c *config.Config) { c.PollInterval = interval }
}

// MergeFunction computes a key's next value for Tx.MergeValue. exists is false if
// the key has none. After an error, the transaction fails with one that matches both it and ErrConditionFailed.
// The function must be pure and fast: it may run several times, in any instance that has it.
type MergeFunction func(value []byte, exists bool, operand []byte) ([]byte, error)

// WithMergeFunction registers function. Changed behaviour needs a new version.
func WithMergeFunction(name string, version uint64, function MergeFunction) Option {
	return func(c *config.Config) {
		c.MergeFunctions[config.MergeID{Name: name, Version: version}] = config.MergeFunction(function)
	}
}

// WithoutCombinerRole keeps this instance from writing hot partitions on behalf
// of others. Use it in a process that is frozen between requests. In peer mode it implies [WithoutPeerWork].
func WithoutCombinerRole() Option { return func(c *config.Config) { c.DeclineCombinerRole = true } }

// WithoutCreate makes OpenDatabase return ErrDatabaseNotFound instead of creating a database.
func WithoutCreate() Option { return func(c *config.Config) { c.CreateIfMissing = false } }

// WithLogger sets the logger for failures of background work. The default is slog.Default().
func WithLogger(logger *slog.Logger) Option { return func(c *config.Config) { c.Logger = logger } }

// WithMeterProvider sets the source of metric instruments. The default is the global provider.
func WithMeterProvider(provider metric.MeterProvider) Option {
	return func(c *config.Config) { c.MeterProvider = provider }
}

// WithTracerProvider sets the source of spans. The default is the global provider.
func WithTracerProvider(provider trace.TracerProvider) Option {
	return func(c *config.Config) { c.TracerProvider = provider }
}

// ReadOption selects the state that a read sees. Without one, it sees every
// commit that was acknowledged before it began.
type ReadOption func(*readOptions)

type readOptions = read.Options

// WithMaxStaleness lets a read miss commits that were acknowledged less than
// staleness ago, so that it can be answered from the cache. It is still consistent.
// A staleness above 2 s has the effect of 2 s, so that no read returns an erased value.
func WithMaxStaleness(staleness time.Duration) ReadOption {
	return func(options *read.Options) { options.MaxStaleness = staleness }
}

// AsOf reads the state after all commits at or below timestamp. Repeating the
// read gives the same answer or, after an erasure or a retention pass, ErrHistoryUnavailable. It waits
// for a timestamp up to 2 s in the future, and returns ErrInvalidArgument for a later one that the database has not reached.
func AsOf(timestamp Timestamp) ReadOption {
	return func(options *read.Options) {
		options.AsOf = read.NewSnapshot(min(uint64(timestamp), head.MaxTimestamp))
	}
}
