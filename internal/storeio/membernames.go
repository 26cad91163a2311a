package storeio

import "fmt"

// GetRosterName returns the name of the list of instances in peer mode.
func (n Names) GetRosterName() string { return n.prefix + "members/roster" }

// GetJoinRecordPrefix returns the prefix of the requests to enter the roster.
func (n Names) GetJoinRecordPrefix() string { return n.prefix + "members/joins/" }

// GetJoinRecordName returns the name of the join record in slot.
func (n Names) GetJoinRecordName(slot int) string {
	return fmt.Sprintf("%s%03d", n.GetJoinRecordPrefix(), slot)
}

// GetProofName returns the name of an object that a member writes to show that it can.
func (n Names) GetProofName(slot uint64) string {
	return fmt.Sprintf("%smembers/proofs/%04d", n.prefix, slot)
}

// GetAssignmentName returns the name of the map from busy heads and replicas to members.
func (n Names) GetAssignmentName() string { return n.prefix + "members/assignment" }
