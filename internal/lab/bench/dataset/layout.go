package dataset

import (
	"cmp"
	"iter"
	"slices"
)

// Partition is one key range of the loaded database.
type Partition[Record any] struct {
	// Start is the lowest key of the range.
	Start   string
	Records iter.Seq[Record]
}

func sortPartitions[Record any](partitions []Partition[Record]) []Partition[Record] {
	slices.SortFunc(partitions, func(a, b Partition[Record]) int { return cmp.Compare(a.Start, b.Start) })
	return partitions
}

// countIndexPartitions returns the partitions of an index with entryCount entries. Only its reads can split it, and those do not in peer mode.
func (d *Dataset) countIndexPartitions(entryCount int) int {
	if d.HasOwners {
		return 1
	}
	return (entryCount + maxIndexPartitionSize - 1) / maxIndexPartitionSize
}

const totalWeight = 1 << 30

// groupOrgs returns the orgs of each partition, in key order. Each has about an equal share of the publishes that the earlier ones leave.
func (d *Dataset) groupOrgs() (groups [][]int) {
	orgs := make([]int, d.OrgCount)
	for org := range orgs {
		orgs[org] = org
	}
	slices.SortFunc(orgs, func(a, b int) int { return cmp.Compare(GetOrgPrefix(a), GetOrgPrefix(b)) })
	getWeight := func(index int) int { return d.popularity.getPortion(orgs[index], totalWeight) }
	for remainingWeight := totalWeight; len(orgs) > 0; {
		count, weight := 1, getWeight(0)
		for d.OrgPartitionCount > 0 && count < len(orgs) && (weight+getWeight(count)*3/4)*(d.OrgPartitionCount-len(groups)) <= remainingWeight {
			count, weight = count+1, weight+getWeight(count)
		}
		// Owners would merge a small group, such as one that ends before a large org.
		if last := len(groups) - 1; last >= 0 && d.HasOwners && 5*weight*d.OrgPartitionCount < 3*totalWeight {
			groups[last] = slices.Concat(groups[last], orgs[:count])
		} else {
			groups = append(groups, orgs[:count])
		}
		orgs, remainingWeight = orgs[count:], remainingWeight-weight
	}
	return groups
}
