package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Values of Response.ErrorClass.
const (
	classKeyExists      = "key_exists"
	classAbandoned      = "abandoned"
	classRecordAbsent   = "record_absent"
	classRetryable      = report.ClassRetryable
	classUnknownOutcome = report.ClassUnknownOutcome
	classTimeout        = report.ClassTimeout
	classViolation      = "violation"
	classOther          = "other"
	// classNoInstance means that the request was never sent.
	classNoInstance = "no_instance"
	// classInstanceLost means that the request was sent and got no response.
	classInstanceLost = "instance_lost"
)

var (
	errWrongAnswer = errors.New("wrong answer")
	errAbandoned   = errors.New("the writer stopped after its prewrites")
)

// operation is what the driver asks of an instance. It uses the public API as
// an application would, and checks the answers that verify themselves.
type operation interface {
	executeOperation(ctx context.Context, s *server, response *Response) error
}

// registerOperations makes the operations encodable, under short names.
func registerOperations() {
	for index, value := range []operation{
		statusOperation{}, firstReadOperation{}, publishOperation{}, pollOperation{}, lookupOperation{},
		eventPageOperation{}, memberPageOperation{}, historyOperation{}, putOperation{},
		abandonOperation{}, settingReadOperation{}, usageOperation{}, incrementOperation{}, chargeOperation{},
		appendOperation{}, scanOperation{}, bareGetOperation{}, deviceInsertOperation{},
		churnOperation{}, churnPageOperation{}, clockOperation{}, openOperation{}, generatedOperation{}, linkFaultOperation{}, watchOperation{},
		feedOperation{}, ownerCheckOperation{}, bulkOperation{}, heartbeatOperation{}, staleAgentsOperation{},
	} {
		gob.RegisterName(fmt.Sprint(index), value)
	}
}

// InstanceSettings configures one instance.
type InstanceSettings struct {
	// Prefix is the directory of the database in the store.
	Prefix      string
	Dataset     dataset.Parameters
	Overrides   []string
	ClockOffset time.Duration
	// PeerHost is the address to listen on for peers, or "" in store-only mode.
	PeerHost string
}

// Request is one operation with its timeout.
type Request struct {
	Operation operation
	Timeout   time.Duration
}

// Response is the result of a Request. Each operation sets the fields that apply.
type Response struct {
	ErrorClass, ErrorText string
	// Token resolves an unknown outcome.
	Token string
	// StartTime is when the instance began, in nanoseconds since the Unix epoch.
	StartTime int64
	// SetupTime is not part of the operation's latency.
	SetupTime                            time.Duration
	GetCount, RoundTripCount, EntryCount int64

	// CommitTimestamp is set by a commit, and ReadTimestamp is that of the version read.
	CommitTimestamp, ReadTimestamp uint64
	// Version is the write whose value was read.
	Version dataset.ID
	// Timestamps are those of a page's entries, newest first.
	Timestamps []uint64
	// Key is the key that was appended or listed last.
	Key, Cursor   string
	RecordNumbers []int
	FeedParts     []feedPart
	// VersionSize is the size of the keys and values that a commit wrote.
	VersionSize int
	IsOwner     bool
	Status      *instanceStatus
	Steps       []telemetry.Step
}

// instanceStatus holds the totals of an instance since its start.
type instanceStatus struct {
	IsCombiner   bool
	PeerAddress  string
	Counters     map[string]uint64
	Requests     storecluster.RequestCounts
	CPUSeconds   float64
	PeakRSSBytes int64
	// PeerReadGetCount counts the GETs for the reads of other instances.
	PeerReadGetCount int64
	Moves            []report.Move
}

// host is the process or simulation that contains a server.
type host interface {
	// crashInstance stops the instance as SIGKILL does.
	crashInstance()
	listenForPeers(host string) (transport.Transport, error)
	// configureCPU lets the instance measure a simulated CPU.
	configureCPU(settings *config.Config)
	getResourceUsage() (cpuSeconds float64, peakRSSBytes int64)
}

// server is one stateless API instance.
type server struct {
	db               *ledger.DB
	store            *meteredStore
	data             *dataset.Dataset
	settings         InstanceSettings
	host             host
	peerAddress      string
	profileDirectory string
	// clockOffset is the time.Duration that is added to the wall clock.
	clockOffset atomic.Int64

	getGeneratedSchema func() *generatedSchema
	shortLived         shortLivedHandles
	moves              moveLog
	// feedsByCursor has the results of each open feed, by the cursor of its last batch.
	feedsByCursor sync.Map
}

// beforeFlipKey is the context key of a func() error that runs between a
// transaction's prewrites and its commit point.
type beforeFlipKey struct{}

func openServer(ctx context.Context, store objectstore.Store, data *dataset.Dataset, settings InstanceSettings, host host) (*server, error) {
	s := &server{host: host}
	return s, s.connectServer(ctx, store, data, settings)
}

// connectServer opens the database. It precedes every other use of s.
func (s *server) connectServer(ctx context.Context, store objectstore.Store, data *dataset.Dataset, settings InstanceSettings) (err error) {
	s.store, s.data, s.settings = &meteredStore{inner: store, prefix: settings.Prefix}, data, settings
	s.clockOffset.Store(int64(settings.ClockOffset))
	s.getGeneratedSchema = sync.OnceValue(func() *generatedSchema { return declareSchema(data) })
	s.db, err = s.openDatabase(ctx, s.configurePeers)
	return err
}

// openDatabase returns a new handle with empty caches.
func (s *server) openDatabase(ctx context.Context, options ...ledger.Option) (*ledger.DB, error) {
	configure := func(settings *config.Config) {
		_ = applyOverrides(settings, s.settings.Overrides) // Options.validateFields has accepted them.
		settings.GetWallTime = func() time.Time { return time.Now().Add(time.Duration(s.clockOffset.Load())) }
		s.host.configureCPU(settings)
		settings.BeforeFlip = func(ctx context.Context) error {
			if interrupt, exists := ctx.Value(beforeFlipKey{}).(func() error); exists {
				return interrupt()
			}
			return nil
		}
	}
	return ledger.OpenDatabase(ctx, s.store, append([]ledger.Option{configure, ledger.WithoutCreate()}, options...)...)
}

func (s *server) handleRequest(ctx context.Context, request Request, response *Response) {
	response.StartTime = time.Now().UnixNano()
	meter := &getMeter{}
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, getMeterKey{}, meter), request.Timeout)
	defer cancel()
	ctx, steps := telemetry.WithStepLog(ctx)
	if err := request.Operation.executeOperation(ctx, s, response); err != nil {
		response.ErrorClass, response.ErrorText = classifyError(err), err.Error()
		if unknown, matches := errors.AsType[*ledger.UnknownOutcomeError](err); matches {
			response.Token = unknown.Token
		}
	}
	response.GetCount, response.RoundTripCount = meter.getCounts()
	response.Steps = steps.GetCriticalPath()
}

func classifyError(err error) string {
	switch {
	case errors.Is(err, ledger.ErrUnknownOutcome):
		return classUnknownOutcome
	case errors.Is(err, errWrongAnswer), errors.Is(err, ledger.ErrCorrupt),
		errors.Is(err, ledger.ErrNotFound), errors.Is(err, ledger.ErrConditionFailed):
		return classViolation
	case errors.Is(err, errAbandoned):
		return classAbandoned
	case errors.Is(err, errRecordAbsent):
		return classRecordAbsent
	case errors.Is(err, ledger.ErrKeyExists):
		return classKeyExists
	case errors.Is(err, context.DeadlineExceeded):
		return classTimeout
	case errors.Is(err, ledger.ErrRetryable):
		return classRetryable
	default:
		return classOther
	}
}

// markWrongAnswer turns the error of a check, which may be nil, into a violation.
func markWrongAnswer(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errWrongAnswer, err)
}

func newWrongAnswerError(format string, arguments ...any) error {
	return markWrongAnswer(fmt.Errorf(format, arguments...))
}

// commitTransaction runs write and stores the commit timestamp in response.
func (s *server) commitTransaction(ctx context.Context, response *Response, write func(*ledger.Tx) error, options ...ledger.TransactionOption) error {
	commit, err := s.db.RunTransaction(ctx, write, options...)
	response.CommitTimestamp = uint64(commit.Timestamp)
	return err
}

// statusOperation returns the instance's totals without a request to the store.
type statusOperation struct{}

func (statusOperation) executeOperation(_ context.Context, s *server, response *Response) error {
	stats := s.db.GetStats()
	response.Status = &instanceStatus{PeerAddress: s.peerAddress, IsCombiner: stats.IsCombiner, Counters: engine.UnwrapHandle(s.db).GetResolver().Telemetry.GetCounters(), Requests: s.store.getCounts(), PeerReadGetCount: s.store.peerReadGetCount.Load()}
	s.moves.completeStatus(response.Status)
	response.Status.CPUSeconds, response.Status.PeakRSSBytes = s.host.getResourceUsage()
	return nil
}

// clockOperation steps the instance's wall clock to an offset from the machine's.
type clockOperation struct{ Offset time.Duration }

func (o clockOperation) executeOperation(_ context.Context, s *server, _ *Response) error {
	s.clockOffset.Store(int64(o.Offset))
	return nil
}

// firstReadOperation reads a key that may be absent.
type firstReadOperation struct{ Key string }

func (o firstReadOperation) executeOperation(ctx context.Context, s *server, _ *Response) error {
	_, err := s.data.SelectReads(s.db, o.Key).GetEntry(ctx, o.Key)
	return ignoreNotFound(err)
}

// putOperation writes one key without reading it.
type putOperation struct {
	Key   string
	Value []byte
}

func (o putOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	return s.commitTransaction(ctx, response, func(tx *ledger.Tx) error {
		tx.PutValue(o.Key, o.Value)
		return nil
	})
}

func ignoreNotFound(err error) error {
	if errors.Is(err, ledger.ErrNotFound) {
		return nil
	}
	return err
}
