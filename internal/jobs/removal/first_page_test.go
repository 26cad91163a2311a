package removal_test

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// The listing stalls at each of its requests, while its external value is replaced and erased.
func TestFirstPageBesideErasureIsRetryable(t *testing.T) {
	for name, listPage := range map[string]removalCall{
		"keys": func(ctx context.Context, db *ledger.DB) error {
			_, err := db.ListPage(ctx, ledger.Query{}, "")
			return err
		},
		"table": func(ctx context.Context, db *ledger.DB) error {
			_, err := members.ListPage(ctx, db, table.Query{}, "")
			return err
		},
		"index": func(ctx context.Context, db *ledger.DB) error {
			_, err := membersByTeam.ListPage(ctx, db, table.Query{}, "")
			return err
		},
	} {
		for _, erasures := range [][2]string{{"EraseHistory", "Table.EraseHistory"}, {"EraseRange", "EraseParent"}} {
			t.Run(name+"/"+erasures[0], func(t *testing.T) {
				for replyCount, isStalled := 0, true; isStalled && !t.Failed(); replyCount++ {
					runInDatabase(t, func(t *testing.T, d *database) {
						largeValue := strings.Repeat("x", 8<<10)
						d.putValue(stalledKey, largeValue)
						d.putMember(stalledMember, member{Profile: largeValue})
						for id := range 10 { // These move the values into nodes.
							d.putMember(memberKey{"acme", 2 + id}, member{Email: strconv.Itoa(id), Profile: largeValue[:200]})
						}
						d.requireError(listPage(t.Context(), d.db), nil)
						resume := d.startStalledCall(listPage, replyCount)
						if isStalled = resume != nil; !isStalled {
							return
						}
						d.putKeyAndMember("later")
						d.requireError(errors.Join(keyRemovals[erasures[0]](t.Context(), d.db), recordRemovals[erasures[1]](t.Context(), d.db)), nil)
						if err := resume(); err != nil && (!errors.Is(err, ledger.ErrRetryable) || errors.Is(err, ledger.ErrHistoryUnavailable)) {
							t.Errorf("replyCount=%d: err=%v, expected nil or only ErrRetryable", replyCount, err)
						}
					}, withSmallNodes)
				}
			})
		}
	}
}
