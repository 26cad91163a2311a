// Package config holds the settings of one instance. Applications set some of
// them through the options of package ledger; tests and benchmarks set the rest.
// No setting affects safety, except that read leases rely on GetElapsedTime.
package config

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/metric"
	"go.opentelemetry.io/otel/trace"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

// MergeFunction computes a key's next value. exists is false if it has none.
type MergeFunction func(value []byte, exists bool, operand []byte) ([]byte, error)

// MergeID names one version of a MergeFunction.
type MergeID struct {
	Name    string
	Version uint64
}

// ErrNoCommitReply from BeforeFlip or AfterFlip makes the transaction report an unknown outcome.
var ErrNoCommitReply = errors.New("injected fault: no reply to the commit")

// MailboxTimeoutFactor lengthens IntentExpiry and ResultRetention where many commits go through mailboxes. Those
// take about a second, and would otherwise each send a Hold, or be repeated because the watermark has passed them.
const MailboxTimeoutFactor = 4

// Bounds of ReadLeaseDuration, and the value that the command line uses.
const (
	MinReadLeaseDuration         = 50 * time.Millisecond
	MaxReadLeaseDuration         = 5 * time.Second
	RecommendedReadLeaseDuration = 250 * time.Millisecond
)

// Config is the complete configuration of an instance.
type Config struct {
	// GetWallTime is the wall clock. Timeouts use the monotonic clock of package time.
	GetWallTime func() time.Time
	// ClockID identifies the clock behind GetWallTime. 0 stands for that of the machine.
	ClockID uint64
	// GetElapsedTime returns the time since a result of time.Now, including any suspension of the machine.
	GetElapsedTime func(since time.Time) time.Duration
	// GetRandom is the source of IDs and jitter. It is safe for concurrent use.
	GetRandom func() uint64
	// MeasureLag sleeps for interval, and returns how much longer the goroutine waited for a CPU.
	MeasureLag func(ctx context.Context, interval time.Duration) time.Duration
	// GetCPUTime returns the CPU time that the process has used.
	GetCPUTime func() time.Duration
	// BeforeFlip, if set, runs after an attempt's prewrites. If it returns an
	// error, the transaction returns that error and leaves its intents behind,
	// as a killed writer would.
	BeforeFlip func(ctx context.Context) error
	// AfterFlip, if set, runs after a commit. It returns nil or ErrNoCommitReply.
	AfterFlip func(ctx context.Context) error
	// InjectBacklog, if set, runs when a head's queue receives a forwarded write. If it returns true, the queue refuses that.
	InjectBacklog func() bool

	Logger         *slog.Logger
	MeterProvider  metric.MeterProvider
	TracerProvider trace.TracerProvider
	MergeFunctions map[MergeID]MergeFunction
	// TracesKeys lets spans contain keys.
	TracesKeys bool
	// Peers is the transport to other instances, or nil in store-only mode.
	Peers transport.Transport
	// IsPeerClient means that the instance calls its peers, but serves no head and no replica.
	IsPeerClient bool
	// ReadLeaseDuration enables read leases, with which a strong read needs no store request. It is 0 by default, because they rely on
	// clocks, and a failed member then delays writes. Set it where the latency of reads matters more. See journal/read-leases.md.
	ReadLeaseDuration time.Duration
	// MinLeasedReadCount is the count of recent strong reads from which a head gets a lease.
	MinLeasedReadCount int
	// OptionError is set by an option whose arguments are invalid.
	OptionError error

	// CreateIfMissing creates the database when the store has none.
	CreateIfMissing bool
	// CreationFormatVersion, if set, replaces the current storage format in an empty database that the instance creates. Tests of upgrades set it.
	CreationFormatVersion int
	// DedicatedStatus selects status objects that hold no user keys.
	DedicatedStatus bool
	// DeclineCombinerRole keeps the instance from applying other instances' requests.
	DeclineCombinerRole bool
	// CacheSize is the byte budget of the head and node caches together.
	CacheSize int
	// MinFeedBatchSize is the bytes that fill a batch of a change feed if CacheSize is small. It is at least 1.
	MinFeedBatchSize int
	// OperationTimeout applies to calls whose context has no deadline.
	OperationTimeout time.Duration
	// PollInterval is the interval between GETs of a watched head.
	PollInterval time.Duration
	// MaxSchedulingDelay is the lateness of timers from which the process counts as short of CPU.
	MaxSchedulingDelay time.Duration

	// IntentExpiry is how long a first attempt's intents block older transactions.
	IntentExpiry time.Duration
	// RepairPartitionCount is the count of partitions from which an attempt keeps
	// its intents after a stale read, and prewrites only the stale partitions again.
	RepairPartitionCount int
	// ResultRetention and RetainedRevisionCount are both exceeded before a result is pruned.
	ResultRetention       time.Duration
	RetainedRevisionCount uint64
	// ReclaimDelay is how long readers can still use a replaced node.
	ReclaimDelay time.Duration

	// MaxInlineValueSize is the size above which a value is a separate object.
	MaxInlineValueSize int
	// FlushSize is the size of a head's buffers at which a flush starts.
	FlushSize int
	// ResidentSize is the budget for small updated values that stay in the head.
	ResidentSize int
	// MaxHeadSize is the size at which a head refuses writes until it is flushed.
	MaxHeadSize int
	// LeafSize, NodeBufferSize, MaxFanout and MaxRootFanout shape the trees.
	LeafSize, NodeBufferSize, MaxFanout, MaxRootFanout int
	// MinReplicaReadRate is the fewest reads per second for which a head gets another replica.
	MinReplicaReadRate float64
	// SlicePlanInterval is the time over which an owner samples the reads of a head before it plans the slices again.
	SlicePlanInterval time.Duration
	// CoarseLeafCount is the size, in leaves, from which an owned partition is coarse at any rate.
	CoarseLeafCount uint64
	// TargetDemand is the write requests per second that an owned head should stay below. See package layout.
	TargetDemand float64
	// WritesPerPut is how many Prewrites and Commits pay for one PUT of an owned head. A head with more per revision sends
	// copies of its PUTs, and GETs beside them. Zero disables those. See journal/put-copies.md.
	WritesPerPut float64
	// LayoutWindow is the time over which a head averages a low rate. The delays of splits and merges are multiples of it.
	LayoutWindow time.Duration
	// MaxResolveDelay is how long an owner waits for a PUT that can carry a Resolve.
	MaxResolveDelay time.Duration
	// CompactionLeafCount is how many leaves of each tree one step of a range deletion or purge reads.
	CompactionLeafCount int
	// MaxErasureFloorCount is the count of erased ranges above which a head joins their history floors. It is at least 1.
	MaxErasureFloorCount int
	// DirectoryPageSize is the count of partitions at which a directory page splits.
	DirectoryPageSize int

	// A head with racing writers can split above SplitRate requests per second, once it holds SplitEntryCount entries.
	// A split is decided on two windows of at least SplitWindow, which together have SplitRequestCount requests.
	SplitRate                          float64
	SplitRequestCount, SplitEntryCount uint64
	SplitWindow                        time.Duration
	// MergeDelay is the mean time without a commit after which an emptied partition that a
	// scan has passed merges into its lower neighbor. Zero disables merging.
	MergeDelay time.Duration
	// A contended head is written by a combiner from CombineRate requests per
	// second. Zero disables combining.
	CombineRate float64
	// GroupRate is the requests per second up to which a combiner's group takes further heads.
	GroupRate float64
	// DuplicateDelay is the age of an operation from which it sends each GET twice
	// and uses the first reply. Zero disables all duplicates.
	DuplicateDelay time.Duration
	// MaxOutboxAge is the age past which a new combiner ignores an outbox until it changes.
	MaxOutboxAge time.Duration
	// EarlyCommit posts a Commit to a combiner while its Prewrite is in flight.
	EarlyCommit bool
	// ErasureSweepDelay is the time from an erasure to the first repetition of its sweep. It is a whole number of seconds.
	ErasureSweepDelay time.Duration
	// SwapPollInterval is between the GETs of a head during a PUT that may lose a race. Zero disables them.
	SwapPollInterval time.Duration
	// StoresBarriersAtOnce makes a read that needs a cut skip the steps before stored barriers. Without owners that saves a fifth of
	// the requests. It is off because it delays writers more, and the simulation turns it on. See journal/read-barriers.md.
	StoresBarriersAtOnce bool
	// MaxDenseCutHeadCount is the most heads for which the search for a cut checks two instants per sample. See journal/bug-wide-read-is-not-serializable.md.
	MaxDenseCutHeadCount int
}

// NewConfig returns the defaults.
func NewConfig() *Config {
	return &Config{
		GetWallTime:          time.Now,
		GetElapsedTime:       getElapsedTime,
		GetRandom:            rand.Uint64,
		MaxDenseCutHeadCount: 64,
		MeasureLag:           background.MeasureSchedulingDelay,
		GetCPUTime:           background.GetCPUTime,
		Logger:               slog.Default(),
		MeterProvider:        otel.GetMeterProvider(),
		TracerProvider:       otel.GetTracerProvider(),
		MergeFunctions:       map[MergeID]MergeFunction{},

		ErasureSweepDelay:  15 * time.Minute,
		CreateIfMissing:    true,
		CacheSize:          48 << 20,
		MinFeedBatchSize:   4 << 20,
		OperationTimeout:   30 * time.Second,
		MinLeasedReadCount: 10,
		PollInterval:       250 * time.Millisecond,
		MaxSchedulingDelay: 8 * time.Millisecond,

		IntentExpiry:          time.Second,
		RepairPartitionCount:  8,
		ResultRetention:       time.Second,
		RetainedRevisionCount: 12,
		ReclaimDelay:          2 * time.Second,

		MaxInlineValueSize: 4 << 10,
		FlushSize:          24 << 10,
		ResidentSize:       8 << 10,
		MaxHeadSize:        1 << 20,
		LeafSize:           32 << 10,
		NodeBufferSize:     64 << 10,
		MaxFanout:          256,
		MaxRootFanout:      32,
		MinReplicaReadRate: 40,
		SlicePlanInterval:  2 * time.Second,
		CoarseLeafCount:    2048,
		TargetDemand:       400,
		WritesPerPut:       3.6,
		LayoutWindow:       8 * time.Second,
		MaxResolveDelay:    time.Minute,
		DirectoryPageSize:  2048,

		CompactionLeafCount: 128, MaxErasureFloorCount: 256,

		SplitRate:         0.25,
		SplitRequestCount: 48,
		SplitEntryCount:   128,
		SplitWindow:       400 * time.Millisecond,
		MergeDelay:        time.Second,

		CombineRate:      4,
		DuplicateDelay:   140 * time.Millisecond,
		SwapPollInterval: 25 * time.Millisecond,
		EarlyCommit:      true,
		MaxOutboxAge:     5 * time.Second,
		GroupRate:        80,
	}
}

// getElapsedTime uses the wall clock too, because the monotonic clock stops while the machine is suspended.
func getElapsedTime(since time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(since), now.Round(0).Sub(since.Round(0)))
}

// GetWallMicros returns the wall clock in microseconds since the Unix epoch, at least 1.
func (c *Config) GetWallMicros() uint64 { return uint64(max(c.GetWallTime().UnixMicro(), 1)) }

// GetRandomFraction returns a random number in [0, 1).
func (c *Config) GetRandomFraction() float64 { return float64(c.GetRandom()>>11) / (1 << 53) }

// AddJitter returns a random duration between 0.5 and 1.5 times mean.
func (c *Config) AddJitter(mean time.Duration) time.Duration {
	return time.Duration((0.5 + c.GetRandomFraction()) * float64(mean))
}

// FillRandom fills destination with random bytes.
func (c *Config) FillRandom(destination []byte) {
	var bits uint64
	for index := range destination {
		if index%8 == 0 {
			bits = c.GetRandom()
		}
		destination[index], bits = byte(bits), bits>>8
	}
}
