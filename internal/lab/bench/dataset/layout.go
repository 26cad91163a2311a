package dataset

import (
	"cmp"
	"iter"
	"slices"
)

// The demands of fleet per org, in writes per second: for the orgs' own keys, the slugs and the unique indexes. See package policy.
const orgDemand, slugDemand, indexDemand = 0.55, 0.15, 0.04

// Partition is one key range of the loaded database.
type Partition[Record any] struct {
	// Start is the lowest key of the range.
	Start   string
	Records iter.Seq[Record]
	// demand is divided by the count of orgs.
	demand float64
}

// arrangePartitions sorts partitions, and joins the neighbors whose demands are together below d.TargetDemand.
func arrangePartitions[Record any](d *Dataset, partitions []Partition[Record]) (arranged []Partition[Record]) {
	slices.SortFunc(partitions, func(a, b Partition[Record]) int { return cmp.Compare(a.Start, b.Start) })
	for _, upper := range partitions {
		last := len(arranged) - 1
		if last < 0 || (arranged[last].demand+upper.demand)*float64(d.OrgCount) >= d.TargetDemand {
			arranged = append(arranged, upper)
			continue
		}
		arranged[last].Records = concatenateRecords(arranged[last].Records, upper.Records)
		arranged[last].demand += upper.demand
	}
	return arranged
}

func concatenateRecords[Record any](sequences ...iter.Seq[Record]) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for _, records := range sequences {
			for record := range records {
				if !yield(record) {
					return
				}
			}
		}
	}
}

func (d *Dataset) getGroupDemand(group []int) (demand float64) {
	for _, org := range group {
		demand += orgDemand * float64(d.popularity.getPortion(org, totalWeight)) / totalWeight
	}
	return demand
}
