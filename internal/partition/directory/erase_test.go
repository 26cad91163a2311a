package directory

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Each PUT of a page carries all start keys that its instance knows.
func TestPublisherOmitsStartThatAnotherInstanceHasErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore(t)
		eraser, publisher := openTestDirectory(t, store), openTestDirectory(t, store)
		publisher.PublishStarts([]string{"ka", "ksecret"})
		time.Sleep(time.Minute)
		if err := eraser.EraseStarts(t.Context(), func(start string) bool { return start == "ksecret" }); err != nil {
			t.Fatal(err)
		}
		publisher.PublishStarts([]string{"kz"})
		time.Sleep(time.Minute)
		starts, err := openTestDirectory(t, store).ListStarts(t.Context(), keyrange.ForPrefix("k"))
		if expected := []string{"k", "ka", "kz"}; err != nil || !slices.Equal(starts, expected) {
			t.Fatalf("starts=%q err=%v, expected %q", starts, err, expected)
		}
	})
}
