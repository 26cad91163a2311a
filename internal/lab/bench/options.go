package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

// Sizes at scale 1.
const (
	fullInstanceCount = 600
	fullOrgCount      = 40000
	fullPublishRate   = 6000
	// slugPartitionsPerPublish is the default number of slug partitions for each
	// publish per second, which keeps each of them below the rate that splits it.
	slugPartitionsPerPublish = 10
	maxScale                 = 10
)

const minLoadFactor, maxLoadFactor = 0.001, 100

const statusColocated, statusDedicated = "colocated", "dedicated"

const apiRaw, apiTable = "raw", "table"

// tableWorkloads has the workloads that accept --api table.
var tableWorkloads = []string{"fleet", "publish-checked", "giant-tenant", "bulk-tenant", "time-index", "hot-closure"}

// ErrInvalidOptions means that Options are malformed or contradict each other.
var ErrInvalidOptions = errors.New("invalid options")

var namePattern = regexp.MustCompile(`^([A-Za-z0-9][A-Za-z0-9._-]{0,63})?$`)

// Options configures a run. RegisterFlags describes the fields.
type Options struct {
	Workload, StoreURL, API string

	Scale, LoadFactor, ReadFactor, Zipf            float64
	Duration, WarmUp                               time.Duration
	Seed                                           uint64
	RecordCount, SlugPartitionCount, InstanceCount int
	// MinStepDuration gives the steps of generated more commits, and so their goodput less sampling error.
	MinStepDuration                time.Duration
	TopOrgCount, OrgPartitionCount int
	IsEmpty                        bool
	DatasetName                    string

	FeedConsumerCount int
	IsFeedOrdered     bool
	ConnectAt         time.Duration

	UsesPeers, UsesReadLeases   bool
	MaxStaleness                time.Duration
	StoreOnlyPercent            int64
	PeerHost                    string
	StatusPlacement, Profile    string
	Overrides                   []string
	NodeCount, InstanceCPUCount int
	NodeBandwidth               float64
	CombinerCPUCount            int
	InstanceMemoryMiB           int
	ProfileDirectory            string

	// Phases, if there are any, replace Duration.
	Phases            Phases
	RandomPhaseCount  int
	KillCombinerEvery time.Duration
	// KillCommitAt, if set, kills one instance between the prewrites and the commit
	// point of a publish, at this offset from the start of the warm-up. It has no flag.
	KillCommitAt time.Duration

	MachineIndex, MachineCount   int
	RunID                        string
	StartAt                      int64
	MachineTimeout, CheckTimeout time.Duration
	ResultDirectory              string
}

// NewOptions returns the defaults.
func NewOptions() *Options {
	return &Options{
		API: apiRaw, Scale: 0.1, LoadFactor: 1, ReadFactor: 1, Zipf: 0.8, Duration: time.Minute, WarmUp: 10 * time.Second, Seed: 1,
		Profile: string(storecluster.ProfileStandard), NodeCount: 3, PeerHost: "127.0.0.1", MachineCount: 1,
		InstanceCPUCount: 2, CombinerCPUCount: 2, InstanceMemoryMiB: 200,
		MachineTimeout: 10 * time.Minute, CheckTimeout: time.Hour,
	}
}

// RegisterFlags binds flags to o. The current values of o are their defaults.
func (o *Options) RegisterFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&o.Scale, "scale", o.Scale, "fraction of the full 600 instances, 40,000 orgs and rates")
	flags.Float64Var(&o.LoadFactor, "load-factor", o.LoadFactor, "multiplier of the arrival rates alone")
	flags.Float64Var(&o.ReadFactor, "read-factor", o.ReadFactor, "further multiplier of the read rates of the fleet workloads and churn")
	flags.Float64Var(&o.Zipf, "zipf", o.Zipf, "Zipf exponent of the orgs' popularity")
	flags.DurationVar(&o.Duration, "duration", o.Duration, "length of the measured window")
	flags.DurationVar(&o.WarmUp, "warm-up", o.WarmUp, "length of the unmeasured load before the window")
	flags.Uint64Var(&o.Seed, "seed", o.Seed, "seed of the data, the arrivals and the store's faults")
	flags.IntVar(&o.RecordCount, "records", o.RecordCount, "number of loaded records (default: depends on the workload)")
	flags.IntVar(&o.SlugPartitionCount, "slug-partitions", o.SlugPartitionCount, "number of loaded slug partitions (default: 60,000 times the scale, or 66 with --peers)")
	flags.IntVar(&o.OrgPartitionCount, "org-partitions", o.OrgPartitionCount, "number of loaded org partitions, of similar load, or -1 for the layout of store-only mode (default: one per org, or 66 times the scale with --peers)")
	flags.IntVar(&o.InstanceCount, "instances", o.InstanceCount, "number of instances on all machines (default: depends on the workload)")
	flags.IntVar(&o.TopOrgCount, "top-orgs", o.TopOrgCount, "keep only this many of the busiest orgs of a fleet workload, at unchanged rates (default: all)")
	flags.StringVar(&o.API, "api", o.API, "`API` of "+strings.Join(tableWorkloads, ", ")+": raw keys, or table with unique indexes and idempotency keys")
	flags.DurationVar(&o.MaxStaleness, "max-staleness", o.MaxStaleness, "give the polls of a fleet workload WithMaxStaleness of this duration")
	flags.BoolVar(&o.IsEmpty, "empty", o.IsEmpty, "load nothing and start with one partition")
	flags.StringVar(&o.DatasetName, "dataset", o.DatasetName, "use the dataset of this `NAME` in --store, and load it only if it is missing")

	flags.IntVar(&o.FeedConsumerCount, "feed-consumers", o.FeedConsumerCount, "follow all changes of a fleet workload with this many consumers")
	flags.BoolVar(&o.IsFeedOrdered, "feed-ordered", o.IsFeedOrdered, "give each consumer its changes in timestamp order")
	flags.DurationVar(&o.ConnectAt, "connect-at", o.ConnectAt, "connect the agents of watch within 5 s of this offset from the start of the warm-up (default: during the warm-up)")

	flags.BoolVar(&o.UsesPeers, "peers", o.UsesPeers, "run the instances in peer mode")
	flags.BoolVar(&o.UsesReadLeases, "read-leases", o.UsesReadLeases, "with --peers, answer strong reads from memory under read leases")
	flags.Int64Var(&o.StoreOnlyPercent, "store-only", o.StoreOnlyPercent, "with --peers, run this `PERCENT` of the instances in store-only mode")
	flags.StringVar(&o.PeerHost, "peer-host", o.PeerHost, "`ADDRESS` of this machine on which its instances listen for peers")
	flags.StringVar(&o.StatusPlacement, "status", o.StatusPlacement, "status placement: colocated or dedicated (default: the library's)")
	flags.StringVar(&o.Profile, "profile", o.Profile, "store profile: "+control.ProfileSyntax)
	flags.StringArrayVar(&o.Overrides, "set", o.Overrides, "set a numeric, boolean or duration `Field=value` of the library's configuration")
	flags.IntVar(&o.NodeCount, "nodes", o.NodeCount, "number of storage nodes to start without --store")
	flags.Float64Var(&o.NodeBandwidth, "node-bandwidth", o.NodeBandwidth, "limit the link of each of those nodes to `BYTES` per second under load (default: no limit)")
	flags.IntVar(&o.InstanceCPUCount, "instance-cpus", o.InstanceCPUCount, "GOMAXPROCS of each instance")
	flags.IntVar(&o.CombinerCPUCount, "combiner-cpus", o.CombinerCPUCount, "GOMAXPROCS of an instance while it is a combiner, if that exceeds --instance-cpus")
	flags.IntVar(&o.InstanceMemoryMiB, "instance-memory", o.InstanceMemoryMiB, "GOMEMLIMIT of each instance in `MIB`, or 0 for none")
	flags.StringVar(&o.ProfileDirectory, "cpu-profile", o.ProfileDirectory, "write each instance's CPU and heap profiles into `DIRECTORY`")

	flags.DurationVar(&o.MinStepDuration, "min-step", o.MinStepDuration, "hold each load step of generated for at least this time, in whole seconds")
	flags.Var(&o.Phases, "phase", "append a measured `PHASE`, instead of --duration:\n"+phaseSyntax)
	flags.IntVar(&o.RandomPhaseCount, "random-phases", o.RandomPhaseCount, "append this many phases that combine faults drawn from --seed, each followed by one without faults")
	flags.DurationVar(&o.KillCombinerEvery, "kill-combiner-every", o.KillCombinerEvery, "kill and replace every combiner at this interval")

	flags.IntVar(&o.MachineIndex, "machine-index", o.MachineIndex, "index of this machine, from 0")
	flags.IntVar(&o.MachineCount, "machine-count", o.MachineCount, "number of machines that run this command")
	flags.StringVar(&o.RunID, "run-id", o.RunID, "new `NAME` that all machines of one run share")
	flags.Int64Var(&o.StartAt, "start-at", o.StartAt, "start the warm-up no earlier than this Unix time, in `SECONDS`")
	flags.DurationVar(&o.MachineTimeout, "machine-timeout", o.MachineTimeout, "once the data is loaded, continue without a machine that is this late")
	flags.DurationVar(&o.CheckTimeout, "check-timeout", o.CheckTimeout, "give up the final check after this time")
	flags.StringVar(&o.ResultDirectory, "result-directory", o.ResultDirectory, "keep this machine's measurements in a file in `DIRECTORY`, for bench merge")
}

func newOptionsError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalidOptions, fmt.Errorf(format, arguments...))
}

func isInRange(value, minimum, maximum float64) bool { return minimum <= value && value <= maximum }

func (o *Options) validateFields() error {
	for _, rule := range []struct {
		isValid bool
		message string
	}{
		{isInRange(o.Scale, 0.001, maxScale), "--scale must be from 0.001 to 10"},
		{isInRange(o.LoadFactor, minLoadFactor, maxLoadFactor), "--load-factor must be from 0.001 to 100"},
		{isInRange(o.ReadFactor, 0, 100), "--read-factor must be from 0 to 100"},
		{isInRange(o.Zipf, 0, 2), "--zipf must be from 0 to 2"},
		{o.API == apiRaw || o.API == apiTable, "--api must be raw or table"},
		{o.API != apiTable || slices.Contains(tableWorkloads, o.Workload), "--api table requires one of the workloads " + strings.Join(tableWorkloads, ", ")},
		{o.API != apiTable || o.StatusPlacement != statusDedicated, "--api table requires --status colocated"},
		{o.MaxStaleness >= 0, "--max-staleness must not be negative"},
		{o.UsesPeers || !o.UsesReadLeases, "--read-leases requires --peers"},
		{o.StoreOnlyPercent == 0 || o.UsesPeers && isInRange(float64(o.StoreOnlyPercent), 0, 100), "--store-only must be from 0 to 100, and requires --peers"},
		{o.FeedConsumerCount > 0 || o.FeedConsumerCount == 0 && !o.IsFeedOrdered, "--feed-consumers must be at least 1"},
		{o.FeedConsumerCount == 0 || o.API == apiRaw && slices.Contains([]string{"fleet", "publish-checked", "watch"}, o.Workload),
			"--feed-consumers requires --api raw, and the workload fleet, publish-checked or watch"},
		{o.ConnectAt == 0 || o.Workload == "watch" && o.ConnectAt > 0 && o.ConnectAt+connectDuration <= o.WarmUp+o.getWindowDuration(),
			"--connect-at requires the workload watch, and must be positive and at least 5s before the end of the window"},
		{o.Duration >= time.Second, "--duration must be at least 1s"},
		{min(o.WarmUp, o.KillCombinerEvery) >= 0, "a duration must not be negative"},
		{min(o.MachineTimeout, o.CheckTimeout) > 0, "--machine-timeout and --check-timeout must be positive"},
		{min(o.RecordCount, o.TopOrgCount, o.SlugPartitionCount, o.InstanceCount, o.InstanceMemoryMiB, o.CombinerCPUCount) >= 0, "a count must not be negative"},
		{o.Profile != string(storecluster.ProfileNone) || !slices.ContainsFunc(o.Phases, func(p Phase) bool { return p.ProfileModifiers != "" }),
			"latency, bucket-limit and refusals in a phase require a --profile other than none"},
		{min(o.NodeCount, o.InstanceCPUCount) >= 1, "--nodes and --instance-cpus must be at least 1"},
		{o.NodeBandwidth == 0 || isInRange(o.NodeBandwidth, 1e5, 1e12), "--node-bandwidth must be 0, or from 1e5 to 1e12"},
		{o.StoreURL == "" || o.NodeBandwidth == 0 && o.countNodeLosses() == 0, "--node-bandwidth and node-loss require a local cluster, without --store"},
		{o.NodeCount >= storecluster.MinNodeCountForWipe || o.countNodeLosses() == 0, "node-loss requires at least 3 --nodes"},
		{cmp.Or(o.StatusPlacement, statusColocated) == statusColocated || o.StatusPlacement == statusDedicated, "--status must be colocated or dedicated"},
		{0 <= o.MachineIndex && o.MachineIndex < o.MachineCount, "--machine-index must be from 0 to --machine-count minus 1"},
		{o.MachineCount == 1 || o.StoreURL != "" && o.RunID != "", "--machine-count requires --store and --run-id"},
		{o.DatasetName == "" || o.StoreURL != "", "--dataset requires --store"},
		{namePattern.MatchString(o.RunID) && namePattern.MatchString(o.DatasetName), "--run-id and --dataset take up to 64 letters, digits, '.', '-' and '_'"},
	} {
		if !rule.isValid {
			return newOptionsError("%s", rule.message)
		}
	}
	if err := control.ValidateProfile(storecluster.Profile(o.Profile)); err != nil {
		return newOptionsError("--profile: %w", err)
	}
	if err := applyOverrides(config.NewConfig(), o.getOverrides()); err != nil {
		return newOptionsError("--set: %w", err)
	}
	return nil
}

// getOverrides returns the assignments of --status, --read-leases and --set.
func (o *Options) getOverrides() (overrides []string) {
	if o.StatusPlacement != "" {
		overrides = append(overrides, fmt.Sprintf("DedicatedStatus=%t", o.StatusPlacement == statusDedicated))
	}
	if o.UsesReadLeases {
		overrides = append(overrides, fmt.Sprint("ReadLeaseDuration=", config.RecommendedReadLeaseDuration))
	}
	return append(overrides, o.Overrides...)
}

func (o *Options) getSettings() *config.Config {
	settings := config.NewConfig()
	_ = applyOverrides(settings, o.getOverrides()) // validateFields has accepted them.
	return settings
}

func (o *Options) getStatusPlacement() string {
	if o.getSettings().DedicatedStatus {
		return statusDedicated
	}
	return statusColocated
}

// scaleCount returns a count at scale 1 multiplied by Scale, and at least 1.
func (o *Options) scaleCount(fullCount int) int {
	return max(1, int(math.Round(float64(fullCount)*o.Scale)))
}

// getLoadShare returns the share of the load that belongs to the orgs of --top-orgs.
func (o *Options) getLoadShare() float64 {
	orgCount := o.scaleCount(fullOrgCount)
	if o.TopOrgCount == 0 || o.TopOrgCount >= orgCount {
		return 1
	}
	return dataset.NewZipf(orgCount, o.Zipf).GetTopShare(o.TopOrgCount)
}

// applyOverrides applies comma-separated Field=value assignments to settings.
func applyOverrides(settings *config.Config, assignments []string) error {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	for field, value := range reflect.ValueOf(settings).Elem().Fields() {
		switch pointer := value.Addr().Interface().(type) {
		case *bool:
			flags.BoolVar(pointer, field.Name, *pointer, "")
		case *int:
			flags.IntVar(pointer, field.Name, *pointer, "")
		case *int64:
			flags.Int64Var(pointer, field.Name, *pointer, "")
		case *uint64:
			flags.Uint64Var(pointer, field.Name, *pointer, "")
		case *float64:
			flags.Float64Var(pointer, field.Name, *pointer, "")
		case *time.Duration:
			flags.DurationVar(pointer, field.Name, *pointer, "")
		}
	}
	for assignment := range strings.FieldsFuncSeq(strings.Join(assignments, ","), func(r rune) bool { return r == ',' }) {
		name, value, _ := strings.Cut(assignment, "=")
		flag := flags.Lookup(name)
		if flag == nil {
			return fmt.Errorf("the configuration has no numeric, boolean or duration field %q", name)
		}
		if err := flag.Value.Set(value); err != nil {
			return fmt.Errorf("field %s: %w", name, err)
		}
	}
	return nil
}
