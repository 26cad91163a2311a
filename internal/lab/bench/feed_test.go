package bench

import (
	"slices"
	"strings"
	"testing"
)

func newFeedOptions() Options {
	options := newTestOptions("fleet")
	options.FeedConsumerCount, options.ReadFactor = 2, 0
	return options
}

func TestConsumerGroupContinuesAfterKills(t *testing.T) {
	t.Parallel()
	options := newFeedOptions()
	options.Phases = parsePhases(t, "2s", "2s,restart")
	result := runVirtual(t, options, silentReporter{}, nil)
	if checkNoViolations(t, result); result.Operations["feed"].Count == 0 {
		t.Error("the feed has delivered no change")
	}
}

func TestFeedCheckReportsMutations(t *testing.T) {
	for expectedMessage, change := range map[string]func(*Response){
		"of 4 parts": func(r *Response) {
			r.FeedParts = slices.DeleteFunc(r.FeedParts, func(part feedPart) bool { return part.Name == "slug" })
		},
		"more than once":     func(r *Response) { r.FeedParts = slices.Repeat(r.FeedParts, 2) },
		"follows checkpoint": func(r *Response) { r.ReadTimestamp *= 2 },
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			t.Parallel()
			result := runVirtual(t, newFeedOptions(), silentReporter{}, func(c *virtualCluster) { c.wrapOperation = changeResponse[feedOperation](change) })
			if !slices.ContainsFunc(result.ViolationSamples, func(sample string) bool { return strings.Contains(sample, expectedMessage) }) {
				t.Errorf("expected a violation that contains %q, got %s", expectedMessage, result.FormatViolations())
			}
		})
	}
}
