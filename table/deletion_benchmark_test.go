package table_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// BenchmarkDeletion times one call of a new instance under the standard profile, on a database of 200 or 200,000 records. Run it with -benchtime 1x.
func BenchmarkDeletion(b *testing.B) {
	const org = "acme"
	plain, events := table.NewTable[agentKey, token]("plain", table.InGroup(Orgs)), table.NewLog[string, token]("events", table.InGroup(Orgs))
	query := table.Query{Prefix: tuple.Tuple{org}}
	appendEvent := func(tx *ledger.Tx, _ agentKey, value token) { events.AppendRecord(tx, org, value) }
	runWrite := func(write func(*ledger.Tx)) func(*testing.B, *ledger.DB) error {
		return func(b *testing.B, db *ledger.DB) error { return getError(commitWrites(b, db, write)) }
	}
	for _, c := range []struct {
		name         string
		insertRecord func(*ledger.Tx, agentKey, token)
		run          func(*testing.B, *ledger.DB) error
	}{
		{"range", plain.InsertRecord, runWrite(func(tx *ledger.Tx) { plain.DeleteRange(tx, query) })},
		{"stream", appendEvent, runWrite(func(tx *ledger.Tx) { events.DeleteStream(tx, org) })},
		{"indexed-200", tokens.InsertRecord, runWrite(func(tx *ledger.Tx) { tokens.DeleteRange(tx, table.Query{Prefix: query.Prefix, Limit: 200}) })},
		{"indexed-batches", tokens.InsertRecord, func(b *testing.B, db *ledger.DB) error { return tokens.DeleteRangeInBatches(b.Context(), db, query) }},
		{"expiry", tokens.InsertRecord, func(b *testing.B, db *ledger.DB) error { return table.ApplyExpiry(b.Context(), db, tokensByExpiry) }},
	} {
		for _, recordCount := range []int{200, 200_000} {
			b.Run(fmt.Sprintf("%s/%d", c.name, recordCount), func(b *testing.B) {
				for range b.N {
					b.StopTimer()
					database := ledgertest.NewDatabase(b)
					database.EnableStoreTime()
					loader := database.OpenInstance()
					for first := 0; first < recordCount; first += 1000 {
						requireResult(commitWrites(b, loader.DB, func(tx *ledger.Tx) {
							for number := first; number < min(first+1000, recordCount); number++ {
								// Neither index has the order of the keys.
								scrambled := number * 7919 % recordCount
								c.insertRecord(tx, agentKey{org, number}, token{fmt.Sprint("secret-", scrambled), time.Unix(int64(1+scrambled), 0)})
							}
						}))(b)
					}
					requireSuccess(b, loader.Close(b.Context()))
					instance := database.OpenInstance()
					instance.SetProfile(faultstore.GetStandardProfile())
					before := instance.GetRequestCounts()
					b.StartTimer()
					requireSuccess(b, c.run(b, instance.DB))
					b.StopTimer()
					after := instance.GetRequestCounts()
					b.ReportMetric(float64(after.GetCount-before.GetCount), "GETs")
					b.ReportMetric(float64(after.PutCount-before.PutCount), "PUTs")
				}
			})
		}
	}
}

// BenchmarkLease times the calls of a warm instance under the standard profile, in a tenant with 200 or 200,000 records.
func BenchmarkLease(b *testing.B) {
	records := table.NewTable[agentKey, int]("plain", table.InGroup(Orgs))
	for _, recordCount := range []int{200, 200_000} {
		b.Run(fmt.Sprint(recordCount), func(b *testing.B) {
			instance := ledgertest.NewDatabase(b).OpenInstance()
			for first := 0; first < recordCount; first += 200 {
				requireResult(commitWrites(b, instance.DB, func(tx *ledger.Tx) {
					for number := first; number < first+200; number++ {
						records.InsertRecord(tx, agentKey{leasedKey.Org, number}, number)
					}
				}))(b)
			}
			instance.SetProfile(faultstore.GetStandardProfile())
			durations := map[string]time.Duration{}
			for b.Loop() {
				var lease table.Lease[agentKey]
				measureCall := func(name string, call func() error) {
					startedAt := time.Now()
					requireSuccess(b, call())
					durations[name] += time.Since(startedAt)
				}
				commitWith := func(check func(*ledger.Tx, table.Lease[agentKey]) error) func() error {
					return func() error {
						return getError(instance.RunTransaction(b.Context(), func(tx *ledger.Tx) error {
							records.PutRecord(tx, leasedKey, 0)
							return check(tx, lease)
						}))
					}
				}
				measureCall("acquire", func() (err error) {
					lease, err = orgLeases.AcquireLease(b.Context(), instance.DB, leasedKey, "holder", leaseDuration)
					return err
				})
				measureCall("renew", func() error { return getError(orgLeases.RenewLease(b.Context(), instance.DB, lease)) })
				measureCall("check", commitWith(orgLeases.CheckLease))
				measureCall("release", commitWith(orgLeases.ReleaseLease))
			}
			for name, duration := range durations {
				b.ReportMetric(duration.Seconds()*1000/float64(b.N), "ms/"+name)
			}
		})
	}
}
