package storeio

import (
	"encoding/hex"
	"fmt"
	"path"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// DatabaseID is a random ID. It is part of the name of every object but the
// descriptor, so a late PUT cannot reach a database created later in the same location.
type DatabaseID [8]byte

// Names builds the object names of one database.
type Names struct {
	ID     DatabaseID
	prefix string
}

// NewNames returns the Names of a database.
func NewNames(id DatabaseID) Names { return Names{id, hex.EncodeToString(id[:]) + "/"} }

// GetHeadName returns the name of a head. Stores limit the request rate per
// prefix, so heads are spread over 4,096 of them.
func (n Names) GetHeadName(id tree.HeadID) string {
	digits := hex.EncodeToString(id[:])
	return n.GetHeadPrefix() + digits[:3] + "/" + digits[3:]
}

// GetDatabasePrefix returns the prefix of all objects that have the database's ID.
func (n Names) GetDatabasePrefix() string { return n.prefix }

// GetSweepScheduleName returns the name of the list of sweeps that follow erasures.
func (n Names) GetSweepScheduleName() string { return n.prefix + "sweep-schedule" }

// GetLegacyValuesName returns the name of the marker of a bulk load that has values of format 1.
func (n Names) GetLegacyValuesName() string { return n.prefix + "legacy-values" }

// GetHeadPrefix returns the prefix of all heads.
func (n Names) GetHeadPrefix() string { return n.prefix + "heads/" }

// GetPageName returns the name of the directory page whose first head is id.
func (n Names) GetPageName(id tree.HeadID) string {
	digits := hex.EncodeToString(id[:])
	return n.prefix + "directory/" + digits[:2] + "/" + digits[2:]
}

// GetObjectPrefix returns the prefix of the nodes and values written for a head.
func (n Names) GetObjectPrefix(id tree.HeadID) string {
	return n.prefix + "objects/" + hex.EncodeToString(id[:]) + "/"
}

const (
	// EpochSize is the count of base revisions whose object names share a prefix.
	EpochSize = 256
	// StripeCount is the count of directories that the epochs of a head use in turn. Stores limit the
	// request rate and the size of a directory, and one LIST still finds all objects of an epoch.
	StripeCount = 256
)

// GetObjectName returns the name of a node or value.
func (n Names) GetObjectName(id tree.ObjectID) string {
	slot := id.GetSlot()
	return fmt.Sprintf("%s%02x-%x", n.GetEpochPrefix(id.Head, slot.BaseRevision, id.IsLegacy), slot.BaseRevision%EpochSize, slot.Nonce[:])
}

// GetEpochPrefix returns the prefix of a head's objects in the epoch that contains baseRevision.
// With isLegacy, it is that of the objects that were written in format 1.
func (n Names) GetEpochPrefix(id tree.HeadID, baseRevision uint64, isLegacy bool) string {
	epoch := baseRevision / EpochSize
	if isLegacy {
		return fmt.Sprintf("%s%010x", n.GetObjectPrefix(id), epoch)
	}
	return fmt.Sprintf("%s%02x/%010x", n.GetObjectPrefix(id), epoch%StripeCount, epoch)
}

// ParseObjectName is the inverse of GetObjectName for an object of the head headID.
func (n Names) ParseObjectName(headID tree.HeadID, name string) (id tree.ObjectID, isValid bool) {
	var nonce []byte
	directory, baseName := path.Split(name)
	_, err := fmt.Sscanf(baseName, "%x-%x", &id.BaseRevision, &nonce)
	id.Head, id.IsLegacy = headID, directory == n.GetObjectPrefix(headID)
	copy(id.Nonce[:], nonce)
	return id, err == nil && n.GetObjectName(id) == name
}

// GetOutboxPrefix returns the prefix of a combiner group's outboxes.
func (n Names) GetOutboxPrefix(group uint64) string {
	return fmt.Sprintf("%s%d/", n.GetAllOutboxesPrefix(), group)
}

// GetAllOutboxesPrefix returns the prefix of the outboxes of all groups.
func (n Names) GetAllOutboxesPrefix() string { return n.prefix + "outboxes/" }

// GetScheduleName returns the name of the schedule of the retention policy whose digest is id.
func (n Names) GetScheduleName(id [8]byte) string {
	return n.prefix + "retention/" + hex.EncodeToString(id[:])
}

// GetLastBackupName returns the name of the object with the time of the last backup.
func (n Names) GetLastBackupName() string { return n.prefix + "last-backup" }

// GetRegistryName returns the name of the object with the retention policies and the protected timestamps.
func (n Names) GetRegistryName() string { return n.prefix + "retention/registry" }

// GetLoadPrefix returns the prefix of the claims and results with which the processes of a restore share their work.
func (n Names) GetLoadPrefix() string { return n.prefix + "load/" }

// GetStandbyPrefix returns the prefix of the objects of replication, in a standby and in its primary.
func (n Names) GetStandbyPrefix() string { return n.prefix + "standby/" }

// GetOriginName returns the name of the object that says from which database this one was restored.
func (n Names) GetOriginName() string { return n.prefix + "origin" }

// GetAncestorsName returns the name of the object that says from which databases the original of this one descends.
func (n Names) GetAncestorsName() string { return n.prefix + "ancestors" }

// GetAncestorKeysName returns the name of the cursor keys of the databases that this one is a copy of.
func (n Names) GetAncestorKeysName() string { return n.prefix + "ancestor-keys" }

// GetExportPrefix returns the prefix of the objects that record the timestamps of exports. Only an empty one is valid.
func (n Names) GetExportPrefix() string { return n.prefix + "exports/" }

// GetLeaseName returns the name of the object that names a group's combiner.
func (n Names) GetLeaseName(group uint64) string {
	return fmt.Sprintf("%sleases/%d/lease", n.prefix, group)
}

// GetContentionName returns the name of a head's contention marker.
func (n Names) GetContentionName(id tree.HeadID) string {
	return n.prefix + "contention/" + hex.EncodeToString(id[:])
}

// GetOracleName returns the name of the timestamp oracle.
func (n Names) GetOracleName() string { return n.prefix + "timestamp-oracle" }

// GetClockReportsName returns the name of the reports of clock disagreements.
func (n Names) GetClockReportsName() string { return n.prefix + "clock-reports" }

// GetClockLagsName returns the name of the reports of the instances that have decided for the earlier of two clocks.
func (n Names) GetClockLagsName() string { return n.prefix + "clock-lags" }

// GetLastLoadedTimestampName returns the name of the highest timestamp of the load that created the database.
func (n Names) GetLastLoadedTimestampName() string { return n.prefix + "last-loaded-timestamp" }

// GetInheritedLoadsName returns the name of the finished loads of the databases that this one is a copy of.
func (n Names) GetInheritedLoadsName() string { return n.prefix + "inherited-loads" }

// GetScratchNames returns those of a standby's first backup and of its blocks, which hold values outside the heads.
func (n Names) GetScratchNames() Names {
	id := n.ID
	id[len(id)-1] ^= 1
	return NewNames(id)
}
