package jobmodel

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table"
)

const (
	tenant, otherTenant = "acme", "globex"
	// recordCount is that of each table and of the raw keys. A batch of a tenant's job takes about three members.
	recordCount, callCount = 10, 3
	paddingSize            = 1500
)

// The first byte of a key of a state is one of these kinds.
const (
	kindMember, kindNote, kindEvent, kindCall = 'm', 'n', 'e', 'i'
	kindOtherMember, kindRaw                  = 'o', 'k'
)

type recordKey struct {
	Tenant string
	Number int
}

type member struct {
	Email, Name, Padding string
	ExpiresAt            time.Time
}

var (
	tenants         = table.NewGroup[string]("t")
	members         = table.NewTable[recordKey, member]("m", table.InGroup(tenants))
	_               = table.DeclareUniqueIndex[string](members, "email", table.OnField("Email"))
	membersByName   = table.DeclareIndex[string](members, "name", table.OnField("Name"))
	membersByExpiry = table.DeclareIndex[time.Time](members, "expiry", table.OnField("ExpiresAt"), table.WithoutZeroValue())
	notes           = table.NewTable[recordKey, string]("n", table.InGroup(tenants))
	events          = table.NewLog[string, string]("e", table.InGroup(tenants))

	padding     = strings.Repeat(".", paddingSize)
	callPattern = regexp.MustCompile(`<(i\d+)>`)
)

// state has the value of each key. That of a member is its email and its name, and ends with dueSuffix if the member is due.
type state map[string]string

const dueSuffix = " due"

func makeKey(kind byte, number int) string { return fmt.Sprintf("%c%04d", kind, number) }

func isTenantKey(key string) bool { return key[0] != kindOtherMember && key[0] != kindRaw }

func getEmail(value string) string {
	email, _, _ := strings.Cut(value, " ")
	return email
}

func (m member) encodeValue() string {
	if m.ExpiresAt.IsZero() {
		return m.Email + " " + m.Name
	}
	return m.Email + " " + m.Name + dueSuffix
}

// setValue deletes key if value is "".
func (s state) setValue(key, value string) {
	if s[key] = value; value == "" {
		delete(s, key)
	}
}

// listDifferentKeys returns the keys whose values in s and other differ, in order.
func (s state) listDifferentKeys(other state) []string {
	keys := slices.Concat(slices.Collect(maps.Keys(s)), slices.Collect(maps.Keys(other)))
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return s[key] == other[key] })
}

// listKeys returns the keys of kind, in order.
func (s state) listKeys(kind byte) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(key string) bool { return key[0] != kind })
}

// getEventKey returns the key of an event. The keys of events sort as their positions do.
func getEventKey(value string) string { return strings.TrimRight(value, ".") }

func readState(ctx context.Context, db *ledger.DB) (current state, _ error) {
	err := db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error {
		current = state{}
		memberRecords, err := members.GetRange(tx, table.Query{})
		if err != nil {
			return err
		}
		for _, record := range memberRecords {
			current[makeKey(map[string]byte{tenant: kindMember, otherTenant: kindOtherMember}[record.Key.Tenant], record.Key.Number)] = record.Value.encodeValue()
		}
		noteRecords, err := notes.GetRange(tx, table.Query{})
		if err != nil {
			return err
		}
		for _, record := range noteRecords {
			current[makeKey(kindNote, record.Key.Number)] = record.Value
		}
		eventRecords, err := events.GetRange(tx, table.Query{})
		if err != nil {
			return err
		}
		for _, record := range eventRecords {
			current[getEventKey(record.Value)] = "event"
		}
		entries, err := tx.GetRange(ledger.Query{})
		if err != nil {
			return err
		}
		for _, entry := range entries {
			current[entry.Key] = string(entry.Value)
		}
		// No call of the API lists idempotency records.
		grouped, err := engine.UnwrapHandle(tx).GetSession().GetRange(ctx, read.Scan{Keys: keyrange.ForPrefix(keyrange.TableNamespace + "g"), OmitsValues: true})
		for _, entry := range grouped {
			if match := callPattern.FindStringSubmatch(entry.Key); match != nil && !strings.HasSuffix(entry.Key, txn.OriginSuffix) {
				current[match[1]] = "record"
			}
		}
		return err
	})
	return current, err
}
