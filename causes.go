package ledger

import (
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
)

// A DelayCause says what has taken most of the time of a call that timed out or was refused. The
// text of the error has the details. It is a diagnosis for logs and metrics: how to retry does not depend on it.
type DelayCause string

// Causes.
const (
	// CauseContention is other transactions on the same key.
	CauseContention DelayCause = "contention"
	// CauseBusyPartition is other instances that write the same partition.
	CauseBusyPartition DelayCause = "busy_partition"
	// CauseBusyTenant is the other writes of the same tenant, which have more than their share of a partition.
	CauseBusyTenant DelayCause = "busy_tenant"
	// CauseSlowStore is store requests that fail, or take too long for the deadline.
	CauseSlowStore DelayCause = "slow_store"
	// CauseSlowMember is another instance in peer mode that answers late or is overloaded.
	CauseSlowMember DelayCause = "slow_member"
	// CauseOverloadedInstance is a lack of CPU time in this instance, or its limit on concurrent calls.
	CauseOverloadedInstance DelayCause = "overloaded_instance"
	// CauseOther is time outside any request, usually in the closure.
	CauseOther DelayCause = "other"
)

// GetDelayCause returns the cause of a timeout or a refusal. It returns "" for other errors, and for those of scans, feeds and waits.
func GetDelayCause(err error) DelayCause { return DelayCause(engine.GetDelayCause(err)) }

// WithKeysInTraces adds the key of a conflict to the span of its transaction. By default, telemetry contains no keys.
func WithKeysInTraces() Option { return func(c *config.Config) { c.TracesKeys = true } }
