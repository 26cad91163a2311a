package tenant

import (
	"encoding/json"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/indexfield"
)

// decodersPrefix and the name of an index are the member of parentLine.Indexes that has its catalog.StoredIndex.Decoders,
// in the collection line of its table. Version 0.5 ignores it there, and would refuse a new field of the line.
const decodersPrefix = "decoders/"

// formatDecoders returns the members for those of indexes whose decoders table has.
func formatDecoders(table *catalog.StoredTable, indexes []indexIdentity) map[string][]json.RawMessage {
	members := map[string][]json.RawMessage{}
	for _, index := range indexes {
		stored := table.FindIndex(index.Name)
		if stored == nil {
			continue
		}
		for _, decoder := range stored.Decoders {
			text, _ := json.Marshal(decoder) // It is a string.
			members[decodersPrefix+index.Name] = append(members[decodersPrefix+index.Name], text)
		}
	}
	return members
}

// parseDecoders gives the indexes of table the decoders in its collection line.
func parseDecoders(table *catalog.TableDeclaration, line *parentLine) (err error) {
	for _, index := range table.GetIndexes() {
		texts := line.Indexes[decodersPrefix+index.Name]
		decoders := make([]indexfield.Decoder, len(texts))
		for position := 0; position < len(texts) && err == nil; position++ {
			err = json.Unmarshal(texts[position], &decoders[position])
		}
		if err == nil && len(texts) > 0 {
			index.Fields, err = index.Fields.WithDecoders(decoders)
		}
		if err != nil {
			return newInputError("the decoders of index %q: %v", index.Name, err)
		}
	}
	return nil
}
