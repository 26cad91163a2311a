package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func TestRevisionLogNeverOverstatesAnAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const revisionCount = 3 * maxLoggedRevisionCount
		var log revisionLog
		log.recordRevision(&delivery.View{Contents: &head.Contents{Keys: keyrange.Range{End: "a"}, Revision: revisionCount}})
		for revision := range uint64(revisionCount) {
			log.recordRevision(&delivery.View{Contents: &head.Contents{Keys: keyrange.Range{Start: "a"}, Revision: revision}})
			time.Sleep(time.Second)
		}
		if len(log.revisions) > maxLoggedRevisionCount {
			t.Errorf("the log has %d revisions, expected at most %d", len(log.revisions), maxLoggedRevisionCount)
		}
		for laterCount := range uint64(revisionCount + 1) {
			age, trueAge := log.getMinAge("a", revisionCount-laterCount), time.Duration(laterCount)*time.Second
			if minAge := min(trueAge, maxLoggedRevisionCount/2*time.Second); age < minAge || age > trueAge {
				t.Fatalf("revision=%d: age=%v, expected %v to %v", revisionCount-laterCount, age, minAge, trueAge)
			}
		}
	})
}
