package dataset

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// OrgKey is the key of a record in a table of an org.
type OrgKey struct{ Org, Name string }

// Identity is a member or an agent.
type Identity struct {
	Email   string
	Profile json.RawMessage
}

// The schema of a dataset with UsesTables. The name of a table is the second or third element of its raw keys.
var (
	orgs     = table.NewGroup[string]("orgs")
	agents   = table.NewTable[OrgKey, Identity]("agent", table.InGroup(orgs))
	members  = table.NewTable[OrgKey, Identity]("member", table.InGroup(orgs))
	pointers = table.NewTable[OrgKey, string]("channel", table.InGroup(orgs))
	configs  = table.NewTable[OrgKey, json.RawMessage]("config", table.InGroup(orgs))
	settings = table.NewTable[OrgKey, json.RawMessage]("setting", table.InGroup(orgs))
	events   = table.NewLog[string, json.RawMessage]("audit", table.InGroup(orgs))
	slugs    = table.NewTable[string, string]("slug")

	agentsByEmail  = table.DeclareUniqueIndex[string](agents, "email", table.OnField("Email"))
	membersByEmail = table.DeclareUniqueIndex[string](members, "email", table.OnField("Email"))
)

// parseKey splits a raw key or prefix, which is "org/ORG/TABLE/NAME" or "TABLE/NAME".
func parseKey(rawKey string) (tableName string, key OrgKey) {
	if rest, isInOrg := strings.CutPrefix(rawKey, orgPrefix); isInOrg {
		key.Org, rawKey, _ = strings.Cut(rest, "/")
	}
	tableName, key.Name, _ = strings.Cut(rawKey, "/")
	return tableName, key
}

func getOrgKey(rawKey string) OrgKey {
	_, key := parseKey(rawKey)
	return key
}

// Publish is the writes of one publish, by their raw keys.
type Publish struct {
	SlugKey, ConfigKey, PointerKey, EventPrefix string
	Version                                     string
	Config, Event                               []byte
}

// WritePublish adds the writes of publish to tx.
func (d *Dataset) WritePublish(tx *ledger.Tx, publish Publish) {
	if !d.UsesTables {
		tx.InsertValue(publish.SlugKey, []byte(publish.Version))
		tx.PutValue(publish.ConfigKey, publish.Config)
		tx.PutValue(publish.PointerKey, []byte(publish.Version))
		tx.AppendValue(publish.EventPrefix, publish.Event)
		return
	}
	slugs.InsertRecord(tx, getOrgKey(publish.SlugKey).Name, publish.Version)
	configs.InsertRecord(tx, getOrgKey(publish.ConfigKey), publish.Config)
	pointers.PutRecord(tx, getOrgKey(publish.PointerKey), publish.Version)
	events.AppendRecord(tx, getOrgKey(publish.EventPrefix).Org, publish.Event)
}

// GetPublishOptions returns, with UsesTables, a random idempotency key for the publish id, stored under org.
func (d *Dataset) GetPublishOptions(org int, id ID) []ledger.TransactionOption {
	if !d.UsesTables {
		return nil
	}
	return getIdempotencyOptions(getOrgKey(GetOrgPrefix(org)).Org, formatRequestID(HashNumbers(id.Time, id.Nonce)))
}

func getIdempotencyOptions(org, requestID string) []ledger.TransactionOption {
	return []ledger.TransactionOption{ledger.WithIdempotencyKey(requestID), orgs.WithIdempotencyParent(org)}
}

// formatRequestID returns 32 hexadecimal digits, like a UUID, which ascend with number.
func formatRequestID(number uint64) string {
	return ID{Time: number, Nonce: HashNumbers(number)}.String()
}

// VerifyIndexes returns an error unless the unique indexes in db match the loaded members and agents.
func (d *Dataset) VerifyIndexes(ctx context.Context, db *ledger.DB) error {
	for countPerOrg, identities := range map[int]*table.Table[OrgKey, Identity]{MemberCount: members, AgentCount: agents} {
		result, err := identities.VerifyIndexes(ctx, db)
		if err != nil {
			return err
		}
		if expected := d.OrgCount * countPerOrg; len(result.Faults) > 0 || int(result.RecordCount) != expected {
			return fmt.Errorf("table %q: %+v, expected %d records and no fault", identities.GetName(), result, expected)
		}
	}
	return nil
}
