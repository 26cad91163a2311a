package table

import (
	"encoding/json"
	"slices"
	"testing"
)

// replica is the array element of a newer release. The older one lacks Volume.
type replica struct {
	Size   string
	Volume int `json:",omitempty"`
}

// listEditedArrays returns the results of each change, insertion, removal, exchange and move of one element.
func listEditedArrays(stored []replica, sizes []string) (arrays [][]replica) {
	for index := range len(stored) + 1 {
		for _, size := range sizes {
			arrays = append(arrays, slices.Insert(slices.Clone(stored), index, replica{Size: size}))
		}
	}
	for index, element := range stored {
		rest := slices.Delete(slices.Clone(stored), index, index+1)
		arrays = append(arrays, rest)
		for _, size := range sizes {
			arrays = append(arrays, slices.Insert(slices.Clone(rest), index, replica{size, element.Volume}))
		}
		for other := range stored {
			exchanged := slices.Clone(stored)
			exchanged[index], exchanged[other] = stored[other], element
			arrays = append(arrays, exchanged, slices.Insert(slices.Clone(rest), other, element))
		}
	}
	return arrays
}

func TestPutOfEditedArrayIsExactOrRefused(t *testing.T) {
	schema, sizes := newValueSchema(JSONCodec[[]struct{ Size string }]{}), []string{"a", "b", "c"}
	formatKnownPart := func(elements []replica) string {
		data, _ := json.Marshal(elements)
		known, _ := schema.ReencodeValue(string(data))
		return known
	}
	arrays := [][]replica{{}}
	for index := 0; len(arrays[index]) < 4; index++ {
		for _, size := range sizes {
			arrays = append(arrays, append(slices.Clone(arrays[index]), replica{size, 0}), append(slices.Clone(arrays[index]), replica{size, len(arrays[index]) + 1}))
		}
	}
	for _, stored := range arrays {
		storedText, _ := json.Marshal(stored)
		knownText := formatKnownPart(stored)
		for _, expected := range listEditedArrays(stored, sizes) {
			next := formatKnownPart(expected)
			if last := len(expected) - 1; last == len(stored) && formatKnownPart(expected[:last]) == knownText {
				expected = append(slices.Clone(stored), replica{Size: expected[last].Size}) // The older release sees an append.
			} else if next == knownText {
				expected = stored // It sees no edit.
			}
			mergedText, err := schema.MergePut(string(storedText), next, 0)
			if err != nil && next != knownText {
				continue
			}
			var merged []replica
			if json.Unmarshal([]byte(mergedText), &merged) != nil || !slices.Equal(merged, expected) {
				t.Fatalf("stored=%v merged=%v err=%v, expected %v or a refusal", stored, merged, err, expected)
			}
		}
	}
}
