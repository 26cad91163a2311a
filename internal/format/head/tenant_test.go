package head

import (
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestGetTenant(t *testing.T) {
	const parent, table, index = "tg\x02orgs\x00\x01\x15\x01\x02acme\x00\x01", "tr\x02slugs\x00\x01", "tx\x15\x01"
	for key, expected := range map[string]string{
		parent + "r\x02configs\x00\x01\x02a/b\x00\x01": parent, parent + "i123": parent, parent[:9]: parent[:9],
		table + "\x02a/b\x00\x01": table, index + "\x02a\x00\x01": index,
		"korgs/acme/configs/1": "korgs/acme/", "korgs/acme": "korgs/", "kplain": "k", "": "",
	} {
		if tenant := GetTenant(key); tenant != expected {
			t.Errorf("key=%q: tenant=%q, expected %q", key, tenant, expected)
		}
	}
}

func TestFullHeadRefusesItsHeaviestTenantFirst(t *testing.T) {
	settings := config.NewConfig()
	heavy, light := &Request{Writes: []Write{{Key: "korgs/a/2"}}}, &Request{Writes: []Write{{Key: "korgs/b/1"}}}
	for size, isLightRefused := range map[int]bool{settings.MaxHeadSize: false, 2 * settings.MaxHeadSize: true} {
		h := Head{Contents: Contents{Live: []tree.Entry{{Key: "korgs/a/1", Value: strings.Repeat("v", size)}}}}
		if !h.IsOverloaded(heavy, settings) || h.IsOverloaded(light, settings) != isLightRefused {
			t.Errorf("size=%d: expected a refusal of the heavy tenant, and isLightRefused=%t", size, isLightRefused)
		}
		if named, other := h.NewSpaceRefusal(heavy, settings).Rejection, h.NewSpaceRefusal(light, settings).Rejection; named.Key != "korgs/a/" || other != (Rejection{}) {
			t.Errorf("size=%d: the refusals are %+v and %+v, expected only the first to name its tenant", size, named, other)
		}
	}
}

// The requests of one revision share the result for their tenant, so that a full head sums its entries once.
func TestRevisionSumsEntriesOfHeavyTenantOnce(t *testing.T) {
	environment, heavy := &Environment{Settings: config.NewConfig()}, &Request{Writes: []Write{{Key: "korgs/a/2"}}}
	h := &Head{Contents: Contents{Live: []tree.Entry{{Key: "korgs/a/1", Value: strings.Repeat("v", environment.Settings.MaxHeadSize)}}}}
	for range 2 {
		if !h.isOverloaded(heavy, environment) {
			t.Fatal("isOverloaded=false, expected the result of the first sum")
		}
		h.Live = nil
		environment.buffers.addRequest(heavy, 0)
	}
	if environment.buffers.addRequest(&Request{Edit: &Edit{}}, 0); h.isOverloaded(heavy, environment) {
		t.Error("isOverloaded=true after an edit, expected a new sum")
	}
}

func TestReservedSpaceOfFullHeadIsBounded(t *testing.T) {
	settings := config.NewConfig()
	for _, test := range []struct {
		headSize, valueSize int
		isRefused           bool
	}{
		{settings.MaxHeadSize, maxSmallRequestSize / 2, false},
		{settings.MaxHeadSize, maxSmallRequestSize, true},
		{settings.MaxHeadSize * 6 / 5, 0, false},
		{settings.MaxHeadSize * 5 / 4, 0, true},
	} {
		h := Head{Contents: Contents{Live: []tree.Entry{{Key: "korgs/a/1", Value: strings.Repeat("v", test.headSize)}}}}
		light := &Request{Writes: []Write{{Key: "korgs/b/1", Value: strings.Repeat("v", test.valueSize)}}}
		if isRefused := h.IsOverloaded(light, settings); isRefused != test.isRefused {
			t.Errorf("headSize=%d valueSize=%d: isRefused=%t, expected %t", test.headSize, test.valueSize, isRefused, test.isRefused)
		}
	}
}
