package engine

import (
	"slices"

	"go.opentelemetry.io/otel/attribute"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
)

// annotateSpan adds to the span of call what that has waited for. Only Config.TracesKeys adds application data.
func (e *Engine) annotateSpan(call observedCall, err error) {
	span := call.span
	var longest, longestAtHead telemetry.Step
	for _, step := range append(call.ListSteps(call.startedAt), telemetry.Step{Kind: telemetry.StepOther, Duration: call.getTimeOutsideSteps(call.startedAt)}) {
		if longest.Kind == "" || step.Duration > longest.Duration {
			longest = step
		}
		if step.HasHead() && step.Duration >= longestAtHead.Duration {
			longestAtHead = step
		}
	}
	setText := func(name, value string) {
		if value != "" {
			span.SetAttributes(attribute.String(name, value))
		}
	}
	setText("ledger.cause", string(GetDelayCause(err)))
	setText("ledger.step", string(longest.Kind))
	setText("ledger.member", longestAtHead.Member)
	if longestAtHead.HasHead() {
		setText("ledger.partition", GetPartitionID(longestAtHead.HeadStart))
	}
	var tables []string
	for _, key := range call.ListKeys() {
		if name := e.DescribeKey(key).Collection; name != "" {
			tables = append(tables, name)
		}
	}
	if slices.Sort(tables); len(tables) > 0 {
		span.SetAttributes(attribute.StringSlice("ledger.tables", slices.Compact(tables)))
	}
	attempts := call.GetAttempts()
	if attempts.Count > 0 {
		span.SetAttributes(attribute.Int("ledger.attempt_count", attempts.Count))
	}
	if attempts.ConflictKey != "" {
		key := e.DescribeKey(attempts.ConflictKey)
		span.SetAttributes(attribute.Float64("ledger.conflict.duration", call.GetConflictDelay(call.startedAt).Seconds()))
		if setText("ledger.conflict.table", key.Collection); e.resolver.Settings.TracesKeys {
			setText("ledger.conflict.key", key.String())
		}
	}
}
