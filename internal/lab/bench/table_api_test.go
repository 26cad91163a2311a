package bench

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
)

func TestTableAPIRunsWithoutViolations(t *testing.T) {
	for name, configure := range map[string]func(*Options){
		"store-only":       func(*Options) {},
		"publish-checked":  func(o *Options) { o.Workload = "publish-checked" },
		"empty":            func(o *Options) { o.IsEmpty = true },
		"coarse peer mode": func(o *Options) { o.UsesPeers, o.OrgPartitionCount, o.SlugPartitionCount = true, 3, 2 },
		"two machines":     func(o *Options) { o.MachineCount, o.RunID = 2, "run" },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions("fleet")
			options.API = apiTable
			configure(&options)
			checkNoViolations(t, runVirtual(t, options, silentReporter{}, nil))
		})
	}
}

func TestTableAPIChecksReportLostWrites(t *testing.T) {
	const otherOrg = 1 << 20
	for name, redirect := range map[string]func(*dataset.Publish){
		"slug":    func(p *dataset.Publish) { p.SlugKey += "0" },
		"config":  func(p *dataset.Publish) { p.ConfigKey = dataset.GetConfigPrefix(otherOrg) + p.Version },
		"pointer": func(p *dataset.Publish) { p.PointerKey = dataset.GetPointerKey(otherOrg, 0) },
		"event":   func(p *dataset.Publish) { p.EventPrefix = dataset.GetEventPrefix(otherOrg) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions("fleet")
			options.API, options.ReadFactor = apiTable, 0
			result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
				c.wrapOperation = replaceWrites(func(tx *ledger.Tx, data *dataset.Dataset, o publishOperation) {
					publish := o.getWrites(data)
					redirect(&publish)
					data.WritePublish(tx, publish)
				})
			})
			if !slices.ContainsFunc(result.ViolationSamples, func(sample string) bool { return strings.Contains(sample, "3 of 4 parts") }) {
				t.Errorf("expected a partial publish, got %s", result.FormatViolations())
			}
		})
	}
}

// The loader writes index entries, manifests and the catalog without package table.
func TestLoadedTablesPassIndexVerification(t *testing.T) {
	t.Parallel()
	options := newTestOptions("fleet")
	options.API, options.ReadFactor, options.InstanceCount, options.TopOrgCount = apiTable, 0, 2, 4
	checkNoViolations(t, runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
		c.wrapOperation = replaceOperation(func(ctx context.Context, s *server, _ *Response, _ firstReadOperation) error {
			if err := s.data.VerifyIndexes(ctx, s.db); err != nil {
				t.Error(err)
			}
			return nil
		})
	}))
}
