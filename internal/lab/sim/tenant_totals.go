package sim

import (
	"errors"
	"fmt"
	"maps"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// All tenants add to the totals of allMembers, allSeats and sessionCounts. The values of teamCounts and teamSeats are secrets, which an erasure must remove.
var (
	allMembers    = table.DeclareCount[struct{}](tenantMembers, "all")
	tenantCounts  = table.DeclareCount[string](tenantMembers, "tenant-count", table.OnKeyField("Tenant"))
	teamCounts    = table.DeclareCount[string](tenantMembers, "team-count", table.OnField("Team"))
	allSeats      = table.DeclareSum[struct{}](tenantMembers, "all-seats", "Seats")
	teamSeats     = table.DeclareSum[string](tenantMembers, "team-seats", "Seats", table.OnField("Team"))
	sessionCounts = table.DeclareCount[struct{}](tenantSessions, "all")
)

// compareTotals returns an error unless every count and sum that tx reads agrees with the records that it reads.
func compareTotals(tx *ledger.ReadTx) error {
	members, membersErr := tenantMembers.GetRange(tx, table.Query{})
	sessions, sessionsErr := tenantSessions.GetRange(tx, table.Query{})
	tenantTotals, tenantsErr := tenantCounts.GetTotals(tx, table.Query{})
	teamTotals, teamsErr := teamCounts.GetTotals(tx, table.Query{})
	memberCount, memberCountErr := allMembers.GetTotal(tx, struct{}{})
	sessionCount, sessionCountErr := sessionCounts.GetTotal(tx, struct{}{})
	entryCount, entryCountErr := membersByTeam.GetRangeCount(tx, table.Query{})
	seatCount, seatCountErr := allSeats.GetTotal(tx, struct{}{})
	seatTotals, seatsErr := teamSeats.GetTotals(tx, table.Query{})
	if err := errors.Join(seatCountErr, seatsErr, membersErr, sessionsErr, tenantsErr, teamsErr, memberCountErr, sessionCountErr, entryCountErr); err != nil {
		return err
	}
	found := map[string]int64{"members": memberCount, "entries": entryCount, "sessions": sessionCount, "seats": seatCount}
	expected := map[string]int64{"members": int64(len(members)), "entries": int64(len(members)), "sessions": int64(len(sessions)), "seats": 0}
	for _, total := range append(tenantTotals, teamTotals...) {
		found[total.Value] = total.Amount
	}
	for _, total := range seatTotals {
		found["seats of "+total.Value] = total.Amount
	}
	for _, member := range members {
		if expected["seats"] += int64(member.Value.Seats); member.Value.Seats != 0 { // Each team has one member.
			expected["seats of "+member.Value.Team] = int64(member.Value.Seats)
		}
		expected[member.Key.Tenant]++
		expected[member.Value.Team]++
	}
	if !maps.Equal(found, expected) {
		return fmt.Errorf("the totals are %v, expected %v", found, expected)
	}
	return nil
}
