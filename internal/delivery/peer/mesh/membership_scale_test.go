package mesh

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// BenchmarkInstallRoster measures what each change of the roster costs each member.
func BenchmarkInstallRoster(b *testing.B) {
	for _, count := range []int{600, 1200, 3000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			settings, stored := config.NewConfig(), &roster{}
			for index := range count {
				member := Member{ID: placement.MakeMemberID(rand.Uint64(), true)}
				member.Address = fmt.Sprintf("10.0.%d.%d:7000", index/256, index%256)
				settings.FillRandom(member.Key[:])
				stored.putMember(member)
			}
			client, err := storeio.NewClient(memstore.NewStore(), settings)
			if err != nil {
				b.Fatal(err)
			}
			defer client.Close(b.Context())
			m, body := NewMesh(client, storeio.NewNames(storeio.DatabaseID{})), encodeRoster(stored)
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if err := m.table.installRoster(m.view.Load(), objectstore.Object{Body: body, ETag: objectstore.ETag(fmt.Sprint(index))}); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(body)), "B/roster")
		})
	}
}
