package head_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestHeadOfWideAttemptSplitsBetweenRewrittenKeys(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*head.Head, *config.Config)
		expected []string
	}{
		"contended":       {func(*head.Head, *config.Config) {}, []string{"k1", "k2", "k3", "k4", "k5", "k6", "k7"}},
		"no lost race":    {change: func(h *head.Head, _ *config.Config) { h.Load.ConflictScore = 0 }},
		"narrow attempt":  {change: func(h *head.Head, _ *config.Config) { h.Intents[0].Participants = nil }},
		"few entries":     {change: func(_ *head.Head, settings *config.Config) { settings.SplitEntryCount++ }},
		"low rate":        {change: func(h *head.Head, _ *config.Config) { h.Live[0].Timestamp = 1 }},
		"blind write":     {change: func(h *head.Head, _ *config.Config) { h.Live[0].Flags = 0 }},
		"one transaction": {change: func(h *head.Head, _ *config.Config) { h.Live[0].Transaction = h.Live[1].Transaction }},
	} {
		settings, h := config.NewConfig(), head.NewHead(keyrange.Range{})
		h.MaxCommitTimestamp = uint64(time.Minute.Microseconds())
		for index := range byte(8) {
			h.Live = append(h.Live, tree.Entry{
				Key: fmt.Sprintf("k%d/quota", index), Flags: head.FlagReadModifyWrite,
				Timestamp: h.MaxCommitTimestamp, Transaction: tree.TransactionID{index},
			})
		}
		settings.SplitEntryCount = uint64(len(h.Live))
		h.Intents = []head.Intent{{Owner: head.Owner{Participants: make([]string, 8)}, Locks: []head.Lock{{Keys: keyrange.ForKey("k")}}}}
		h.Load.RecordLostRace()
		test.change(h, settings)
		if separators := h.PlanSplit(settings, 1); !slices.Equal(separators, test.expected) {
			t.Errorf("%s: separators=%q, expected %q", name, separators, test.expected)
		}
	}
}
