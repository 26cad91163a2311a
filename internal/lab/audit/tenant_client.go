package audit

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// These kinds concern the tenant that Request.Prefix names. An import and a restore return it to Request.AsOf.
const (
	kindWriteTenant   Kind = "write_tenant"
	kindReadTenant    Kind = "read_tenant"
	kindImportTenant  Kind = "import_tenant"
	kindRestoreTenant Kind = "restore_tenant"
	kindDeleteTenant  Kind = "delete_tenant"
	// kindResumeCall ends the stall of a call, and returns its result.
	kindResumeCall Kind = "resume_call"
)

type seatKey struct{ Tenant, Name string }

var (
	tenants      = table.NewGroup[string]("tenants")
	seats        = table.NewTable[seatKey, string]("seats", table.InGroup(tenants))
	seatsByValue = table.NewUniqueIndex(seats, "value", func(key seatKey, tag string) seatKey { return seatKey{key.Tenant, key.Name + " " + tag} })
)

// tenantClient executes the requests on tenants. It has at most one stalled call.
type tenantClient struct {
	stalled atomic.Pointer[stalledCall]
}

// stalledCall waits before each commit point, once remainingFlipCount has reached 0.
type stalledCall struct {
	remainingFlipCount atomic.Int64
	reportStall        func()
	released           chan struct{}
	result             chan error
}

// waitWhileStalled is config.Config.BeforeFlip.
func (c *tenantClient) waitWhileStalled(context.Context) error {
	if call := c.stalled.Load(); call != nil && call.remainingFlipCount.Add(-1) <= 0 {
		call.reportStall()
		<-call.released
	}
	return nil
}

// executeTenantRequest returns nil as soon as a request with a StalledFlipNumber has stalled or ended.
func (c *tenantClient) executeTenantRequest(ctx context.Context, db *ledger.DB, request *Request, response *Response) error {
	if request.Kind == kindResumeCall {
		call := c.stalled.Swap(nil)
		close(call.released)
		return <-call.result
	}
	if request.StalledFlipNumber == 0 {
		return callTenantMethod(ctx, db, request, response)
	}
	stalled := make(chan struct{})
	call := &stalledCall{reportStall: sync.OnceFunc(func() { close(stalled) }), released: make(chan struct{}), result: make(chan error, 1)}
	call.remainingFlipCount.Store(int64(request.StalledFlipNumber))
	c.stalled.Store(call)
	go func() {
		call.result <- callTenantMethod(context.WithoutCancel(ctx), db, request, &Response{})
		call.reportStall()
	}()
	<-stalled
	return nil
}

// callTenantMethod uses the tenant as the job ID, because a round has one tenant and one job.
func callTenantMethod(ctx context.Context, db *ledger.DB, request *Request, response *Response) (err error) {
	switch tenant := request.Prefix; request.Kind {
	case kindWriteTenant:
		commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			for _, name := range request.Keys {
				seats.PutRecord(tx, seatKey{tenant, name}, request.IdempotencyKey)
			}
			return nil
		}, ledger.WithIdempotencyKey(request.IdempotencyKey), tenants.WithIdempotencyParent(tenant))
		response.Timestamp = commit.Timestamp
		return err
	case kindReadTenant:
		records, err := seatsByValue.LoadRange(ctx, db, table.Query{Prefix: tuple.Tuple{tenant}})
		response.Listing = convertAll(records, func(record table.Record[seatKey, string]) Version {
			return Version{Key: record.Key.Name, Value: record.Value}
		})
		return err
	case kindImportTenant:
		var export bytes.Buffer
		if _, err = tenants.ExportParent(ctx, db, tenant, &export, table.ExportOptions{AsOf: request.AsOf}); err == nil {
			_, err = tenants.ImportParent(ctx, db, tenant, bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: tenant, Overwrite: true})
		}
	case kindRestoreTenant:
		_, err = tenants.RestoreParent(ctx, db, tenant, request.AsOf, table.RestoreOptions{JobID: tenant})
	default:
		err = tenants.DeleteParent(ctx, db, tenant, ledger.WithJobID(tenant))
	}
	return err
}
