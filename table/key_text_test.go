package table

import (
	"strings"
	"testing"
	"unicode"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

func TestDescribeKeyNamesCollectionAndElements(t *testing.T) {
	type seatKey struct {
		Org    string
		Number int
	}
	orgs := NewGroup[string]("orgs")
	seats := NewTable[seatKey, string]("seats", InGroup(orgs))
	NewUniqueIndex(seats, "email", func(_ seatKey, email string) string { return email })
	db := ledgertest.OpenDatabase(t)
	if _, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error { seats.PutRecord(tx, seatKey{}, ""); return nil }); err != nil {
		t.Fatal(err)
	}
	parent, _ := orgs.GetKeyPrefix("secret\x1b")
	record, secret := parent+catalog.TableTag+catalog.EncodeName("seats")+catalog.IDCodec.EncodeKey(7), catalog.NameCodec.EncodeKey("secret")
	for key, expected := range map[string]string{
		parent:                          `orgs ("secret\x1b")`,
		record:                          `orgs/seats ("secret\x1b", 7)`,
		record + catalog.ManifestSuffix: `orgs/seats ("secret\x1b", 7)`,
		parent + catalog.IdempotencyTag + "secret":               `orgs ("secret\x1b")+"isecret"`,
		catalog.EntryTag + catalog.IDCodec.EncodeKey(1) + secret: `orgs/seats:email ("secret")`,
		catalog.EntryTag + catalog.IDCodec.EncodeKey(9) + secret: `index:9 ("secret")`,
		catalog.CounterTag + catalog.EncodeName("hits") + secret: `hits ("secret")`,
		catalog.CatalogTag: "the table catalog",
	} {
		if text := engine.UnwrapHandle(db).DescribeKey(keyrange.TableNamespace + key).String(); text != expected {
			t.Errorf("key=%q: text=%s, expected %s", key, text, expected)
		}
		for length := range key { // A partition can start at any prefix.
			text := engine.UnwrapHandle(db).DescribeKey(keyrange.TableNamespace + key[:length])
			if strings.Contains(text.Collection, "sec") || strings.ContainsFunc(text.String(), unicode.IsControl) {
				t.Errorf("key=%q: text=%#v, expected no element in Collection and no control character", key[:length], text)
			}
		}
	}
}
