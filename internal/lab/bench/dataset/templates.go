package dataset

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// A bulk load needs the stored form of records, index entries, manifests and the catalog, which
// is private to package table. So one record of each kind is committed to a memory store with
// placeholders in its fields. The entries of that commit are the template for all such records.

// fields are the variable parts of a record. Each has the same length in all records of a kind.
type fields [4]string

// Indexes of fields.
const (
	fieldOrg = iota
	fieldName
	fieldValue
	fieldEmail
)

// template is the stored entries of one record that has placeholders as its fields, in key order.
type template struct {
	placeholders fields
	entries      []tree.Entry
}

// fillEntry returns entries[index] with values instead of the placeholders.
func (t *template) fillEntry(index int, values fields) tree.Entry {
	entry := tree.Entry{Key: t.entries[index].Key, Value: t.entries[index].Value}
	for field, placeholder := range t.placeholders {
		if placeholder != "" {
			entry.Key = strings.Replace(entry.Key, placeholder, values[field], 1)
			entry.Value = strings.Replace(entry.Value, placeholder, values[field], 1)
		}
	}
	return entry
}

// Names of the templates that are not those of tables.
const catalogTemplate, requestTemplate = "catalog", "request"

// createTemplates returns a template for each table name, catalogTemplate and requestTemplate.
func createTemplates(ctx context.Context) (_ map[string]*template, err error) {
	db, err := ledger.OpenDatabase(ctx, memstore.NewStore())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, db.Close(ctx)) }()
	templates, byTransaction := map[string]*template{catalogTemplate: {}}, map[tree.TransactionID]*template{}
	addTemplate := func(name string, nameSize int, value string, write func(*ledger.Tx, OrgKey, Identity)) {
		key, email := OrgKey{"OOOOOOOO", strings.Repeat("N", nameSize)}, strings.Repeat("E", 16+len(emailDomain))
		var options []ledger.TransactionOption
		if name == requestTemplate {
			options = getIdempotencyOptions(key.Org, key.Name)
		}
		commit, commitErr := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			write(tx, key, Identity{email, json.RawMessage(value)})
			return nil
		}, options...)
		templates[name] = &template{placeholders: fields{key.Org, key.Name, value, email}}
		byTransaction[tree.TransactionID(commit.TransactionID)], err = templates[name], errors.Join(err, commitErr)
	}
	makeDocument := func(size int) string { return `"` + strings.Repeat("V", size-2) + `"` }
	version := strings.Repeat("V", idTextSize)
	addTemplate("agent", 16, makeDocument(RecordSize), agents.InsertRecord)
	addTemplate("member", 16, makeDocument(RecordSize), members.InsertRecord)
	addTemplate("channel", 2, version, func(tx *ledger.Tx, key OrgKey, _ Identity) { pointers.InsertRecord(tx, key, version) })
	addTemplate("slug", 16, version, func(tx *ledger.Tx, key OrgKey, _ Identity) { slugs.InsertRecord(tx, key.Name, version) })
	addTemplate("config", idTextSize, makeDocument(ConfigSize), func(tx *ledger.Tx, key OrgKey, v Identity) { configs.InsertRecord(tx, key, v.Profile) })
	addTemplate("setting", 4, makeDocument(RecordSize), func(tx *ledger.Tx, key OrgKey, v Identity) { settings.InsertRecord(tx, key, v.Profile) })
	addTemplate("audit", 0, makeDocument(EventSize), func(tx *ledger.Tx, key OrgKey, v Identity) { events.AppendRecord(tx, key.Org, v.Profile) })
	addTemplate(requestTemplate, idTextSize, "", func(*ledger.Tx, OrgKey, Identity) {})
	if err != nil {
		return nil, err
	}
	scan := read.Scan{Keys: keyrange.ForPrefix(keyrange.TableNamespace), IncludesRecords: true}
	return templates, engine.UnwrapHandle(db).GetReader().ScanEntries(ctx, scan, read.Options{}, func(entry tree.Entry) bool {
		owner := byTransaction[entry.Transaction]
		if owner == nil {
			owner = templates[catalogTemplate]
		}
		owner.entries = append(owner.entries, entry)
		return true
	})
}

// sortByKey returns the names of templates in the order of their first keys.
func sortByKey(templates map[string]*template, names ...string) []string {
	return slices.SortedFunc(slices.Values(names), func(a, b string) int {
		return strings.Compare(templates[a].entries[0].Key, templates[b].entries[0].Key)
	})
}
