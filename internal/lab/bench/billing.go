package bench

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// billingAccount is the hot record of hot-closure with tables. It stores the timestamp of the version that its closure has read.
type billingAccount struct {
	Total             int64
	ChargeID          string
	PreviousTimestamp ledger.Timestamp
}

type billingPlan struct{ Price int64 }

type usageKey struct{ Run, ID string }

const planPrice = 3

// The accounts and plans are in the partitions of their orgs. The usage records sort after the slugs, outside all orgs.
var (
	billedOrgs      = table.NewGroup[string]("orgs")
	billingAccounts = table.NewTable[dataset.OrgKey, billingAccount]("account", table.InGroup(billedOrgs))
	billingPlans    = table.NewTable[dataset.OrgKey, billingPlan]("plan", table.InGroup(billedOrgs))
	usageRecords    = table.NewTable[usageKey, int64]("usage")
)

// chargeOperation reads an account and its plan in either order, rewrites the account, and inserts a usage record, with an idempotency key.
type chargeOperation struct {
	ID      dataset.ID
	Account dataset.OrgKey
}

func (o chargeOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	return s.commitTransaction(ctx, response, func(tx *ledger.Tx) error {
		if o.ID.Nonce%2 == 0 {
			_, _ = billingPlans.GetRecord(tx, o.Account) // The next read of the plan has the same error.
		}
		account, accountErr := billingAccounts.GetRecord(tx, o.Account)
		plan, planErr := billingPlans.GetRecord(tx, o.Account)
		billingAccounts.PutRecord(tx, o.Account, billingAccount{account.Value.Total + plan.Value.Price, o.ID.String(), account.Timestamp})
		usageRecords.InsertRecord(tx, usageKey{o.Account.Name, o.ID.String()}, plan.Value.Price)
		return errors.Join(ignoreNotFound(accountErr), planErr)
	}, ledger.WithIdempotencyKey(o.ID.String()), billedOrgs.WithIdempotencyParent(o.Account.Org))
}

func getAccountKey(d *driver) dataset.OrgKey {
	return dataset.OrgKey{Org: path.Base(dataset.GetOrgPrefix(hotOrg)), Name: fmt.Sprintf("%x", d.epoch)}
}

func (d *driver) createBillingPlan(ctx context.Context) error {
	_, err := d.db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		billingPlans.ReplaceRecord(tx, getAccountKey(d), billingPlan{planPrice})
		// The first write to a table declares it, which 300 writers would otherwise do at once.
		billingAccounts.DeleteRecord(tx, dataset.OrgKey{Org: getAccountKey(d).Org})
		usageRecords.DeleteRecord(tx, usageKey{})
		return nil
	})
	return err
}

// findCharges adds every version of the account and every usage record, and checks that each version follows the one that it has read.
func (d *driver) findCharges(ctx context.Context, found *findings) error {
	var previous table.Record[dataset.OrgKey, billingAccount]
	for version, err := range billingAccounts.ScanHistory(ctx, d.db, getAccountKey(d), ledger.HistoryQuery{}) {
		if err != nil {
			return err
		}
		id, err := dataset.ParseID([]byte(version.Value.ChargeID))
		if err != nil || version.Value.Total != previous.Value.Total+planPrice || version.Value.PreviousTimestamp != previous.Timestamp {
			found.addViolation("the account has the version %+v after %+v at timestamp %d", version.Value, previous.Value, previous.Timestamp)
		}
		found.addPart(id, "account", uint64(version.Timestamp))
		previous = version
	}
	for record, err := range usageRecords.ScanRecords(ctx, d.db, table.Query{Prefix: tuple.Tuple{getAccountKey(d).Name}}) {
		if err != nil {
			return err
		}
		if id, err := dataset.ParseID([]byte(record.Key.ID)); found.addError(err) {
			found.addPart(id, "usage", uint64(record.Timestamp))
		}
	}
	return nil
}
