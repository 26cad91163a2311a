package table_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

// The last records have manifests of half the value size limit. Their sections belong to no index of the table, as after a drop.
func TestBuildRewritesManifestsAboveTransactionSize(t *testing.T) {
	const recordCount, absentIndexID, sectionSize = 200, 99, ledger.MaxValueSize / 2
	var manifest codec.Encoder
	manifest.PutUint(absentIndexID)
	manifest.PutBool(false)
	codec.PutList(&manifest, []string{strings.Repeat("x", sectionSize)}, (*codec.Encoder).PutString)
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, earlier, db := newSchema("name"), newSchema(), d.openDatabase()
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			for number := range recordCount {
				earlier.agents.PutRecord(tx, agentKey{getOrg(0), number}, agent{Name: fmt.Sprint(number)})
			}
		}))(t)
		for index := range ledger.MaxTransactionSize/sectionSize + 1 {
			key := s.agents.GetInternalKey(agentKey{getOrg(0), recordCount - 1 - index})
			writeInternalKey(t, db, head.Write{Key: key + table.ManifestSuffix, Value: string(manifest.Bytes)})
		}
		requireSuccess(t, s.buildNameIndex(t.Context(), db))
		if records := requireResult(s.byName.LoadRange(t.Context(), db, table.Query{}))(t); len(records) != recordCount {
			t.Errorf("the index has %d records, expected %d", len(records), recordCount)
		}
		s.requireConsistentIndexes(t, db, 1)
	})
}

// A record of newLongValueSchema has longValueCount values of longValueSize bytes in one index.
const longValueCount, longValueSize = 500, 900

func newLongValueSchema(indexNames ...string) schema {
	s := newSchema(indexNames...)
	table.NewMultivaluedIndex(s.agents, "long", func(agentKey, agent) (values []string) {
		for index := range longValueCount {
			values = append(values, fmt.Sprintf("%-*d", longValueSize, index))
		}
		return values
	})
	return s
}

func TestParentWithUnlistedEntriesAboveTransactionSizeIsRemoved(t *testing.T) {
	for _, isErasure := range []bool{false, true} {
		t.Run(fmt.Sprint("isErasure=", isErasure), func(t *testing.T) {
			runDeployment(t, 2, func(t *testing.T, d deployment) {
				s, db, otherKey := newLongValueSchema(), d.openDatabase(), agentKey{getOrg(1), 0}
				keys := []agentKey{otherKey}
				for number := range ledger.MaxTransactionSize/(longValueCount*longValueSize) + 1 {
					keys = append(keys, agentKey{getOrg(0), number})
				}
				for _, key := range keys {
					requireSuccess(t, s.putAgent(t, db, key, agent{Name: fmt.Sprint(key)}))
					writeInternalKey(t, db, head.Write{Operation: head.OperationDelete, Key: s.agents.GetInternalKey(key) + table.ManifestSuffix})
				}
				removeParent, indexCount := Orgs.EraseParent, 1
				if !isErasure {
					// The build gives each record a manifest without a section for the first index.
					s, removeParent, indexCount = newLongValueSchema("name"), Orgs.DeleteParent, 2
					requireSuccess(t, s.buildNameIndex(t.Context(), db))
				}
				requireSuccess(t, removeParent(t.Context(), db, getOrg(0), jobtest.WithNewID()))
				if records := requireResult(s.agents.LoadRange(t.Context(), db, table.Query{}))(t); len(records) != 1 || records[0].Key != otherKey {
					t.Errorf("%d records remain, expected only %v", len(records), otherKey)
				}
				s.requireConsistentIndexes(t, db, indexCount)
			})
		})
	}
}
