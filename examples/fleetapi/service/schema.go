package service

import (
	"encoding/json"
	"strings"

	"golang.org/x/text/cases"

	"github.com/nuvola-fleet/ledger/table"
)

// All records of an org are in one group, so they share a partition. A publish
// writes that partition and the one of its slug.
var (
	orgGroup = table.NewGroup[string]("org")

	orgs     = table.NewTable[string, orgRecord]("orgs", table.InGroup(orgGroup))
	members  = table.NewTable[memberKey, member]("members", table.InGroup(orgGroup))
	configs  = table.NewTableWithCodec[versionKey]("configs", table.BytesCodec[json.RawMessage]{}, table.InGroup(orgGroup))
	pointers = table.NewTableWithCodec[channelKey]("pointers", table.BytesCodec[string]{}, table.InGroup(orgGroup))
	auditLog = table.NewLog[string, auditEvent]("audit", table.InGroup(orgGroup))
	usage    = table.NewCounter[string]("usage", table.InGroup(orgGroup))
	slugs    = table.NewTable[slugKey, versionKey]("slugs", table.InGroup(orgGroup))

	// A slug names a config version, and is unique across all orgs. As a record of its org,
	// it is deleted and restored with the org, and a restore checks it against this index.
	slugsByName    = table.DeclareUniqueIndex[string](slugs, "name", table.OnKeyField("Slug"), convertsFunction)
	membersByEmail = table.DeclareUniqueIndex[string](members, "email", table.OnField("Email", table.LowerCase), convertsFunction)
	// membersByEmail protects the addresses until BuildIndexes has built this index on an existing database.
	membersByFoldedEmail = table.DeclareUniqueIndex[string](members, "folded-email", table.OnField("Email", table.FoldCase), table.WithStagedRollout(), convertsFunction)
	// Version 0.4 compatibility: that release declares these indexes with functions.
	convertsFunction = table.WithFunctionConversion()

	webhookCursors = table.NewTableWithCodec[string]("webhook-cursors", table.BytesCodec[string]{})
	webhookLeases  = table.NewLeaseTable[string]("webhook-leases")
)

func normalizeEmail(email string) string { return strings.ToLower(email) }

// foldEmail also unites the letters that share an upper case, such as σ and ς, or i and ı.
func foldEmail(email string) string {
	return cases.Fold().String(strings.ToUpper(normalizeEmail(email)))
}

type org struct {
	Name string `json:"name"`
}

type orgRecord struct {
	org
	// CreatedAt, in Unix microseconds, tells the org from an earlier one with its ID. It is 0 if version 0.5 or earlier has created it.
	CreatedAt int64 `json:"created_at,omitempty"`
}

type memberKey struct {
	Org string `json:"org"`
	ID  string `json:"id"`
}

type member struct {
	Email string `json:"email"`
	Name  string `json:"name"`
}

type channelKey struct{ Org, Channel string }

type slugKey struct{ Org, Slug string }

type versionKey struct {
	Org     string `json:"org"`
	Channel string `json:"channel"`
	Version string `json:"version"`
}

type auditEvent struct {
	Action string `json:"action"`
	// Actor is the subject of the caller's token.
	Actor   string `json:"actor"`
	Channel string `json:"channel,omitempty"`
	Version string `json:"version,omitempty"`
	Slug    string `json:"slug,omitempty"`
	Member  string `json:"member,omitempty"`
	Units   int64  `json:"units,omitempty"`
}
