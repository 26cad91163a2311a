package tree

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// flushModel imitates a head: at flushSize it flushes its largest runs until half
// of that remains.
type flushModel struct {
	source  *memorySource
	limits  Limits
	roots   [2]Root
	buffers [2][]Entry
}

func (m *flushModel) flushBuffers(b *testing.B) {
	const flushSize = 12 << 10
	size := getTotalSize(m.buffers[SectionLive]) + getTotalSize(m.buffers[SectionHistory])
	if size < flushSize {
		return
	}
	type sectionRun struct {
		section int
		entries []Entry
	}
	var runs []sectionRun
	for section, buffer := range m.buffers {
		slices.SortFunc(buffer, compareKeys)
		for _, entries := range GroupEntries(m.roots[section], buffer) {
			runs = append(runs, sectionRun{section, entries})
		}
	}
	slices.SortFunc(runs, func(a, b sectionRun) int { return cmp.Compare(getTotalSize(b.entries), getTotalSize(a.entries)) })
	m.buffers = [2][]Entry{}
	for _, run := range runs {
		if size > flushSize/2 {
			size -= getTotalSize(run.entries)
			m.roots[run.section], _ = m.source.insertEntries(b, m.limits, Section(run.section), m.roots[run.section], run.entries)
		} else {
			m.buffers[run.section] = append(m.buffers[run.section], run.entries...)
		}
	}
}

// BenchmarkWriteCost reports the node PUTs, reclamation included, per operation
// once a partition has grown to a given size. Run it with -benchtime 1x.
func BenchmarkWriteCost(b *testing.B) {
	configValue := strings.Repeat("c", 1024)
	addPublish := func(m *flushModel, random *rand.Rand, index int) {
		channel := random.IntN(64)
		m.buffers[SectionLive] = append(m.buffers[SectionLive], newEvent(index),
			Entry{Key: fmt.Sprintf("korg/7/config/%02d/%08d", channel, index), Value: configValue})
		m.buffers[SectionHistory] = append(m.buffers[SectionHistory],
			Entry{Key: fmt.Sprintf("korg/7/active/%02d/%08d", channel, index), Value: "0123456789abcdef"})
	}
	addSlug := func(m *flushModel, random *rand.Rand, _ int) {
		m.buffers[SectionLive] = append(m.buffers[SectionLive], Entry{Key: fmt.Sprintf("kslug/%016x", random.Uint64()), Value: "org-1234"})
	}
	for _, workload := range []struct {
		name         string
		count        int
		addOperation func(*flushModel, *rand.Rand, int)
	}{
		{"publish", 300, addPublish}, {"publish", 1500, addPublish}, {"publish", 10_000, addPublish}, {"publish", 50_000, addPublish},
		{"slug", 9000, addSlug}, {"slug", 40_000, addSlug}, {"slug", 270_000, addSlug},
	} {
		for _, bufferSize := range []int{0, 16 << 10, 32 << 10, 64 << 10, 128 << 10} {
			b.Run(fmt.Sprintf("%s=%d/buffer=%d", workload.name, workload.count, bufferSize), func(b *testing.B) {
				for b.Loop() {
					m, random := &flushModel{source: newMemorySource(), limits: Limits{LeafSize: 32 << 10, BufferSize: bufferSize, MaxFanout: 128, MaxRootFanout: 16}}, rand.New(rand.NewPCG(1, 2))
					for index := range workload.count {
						if index == workload.count/2 {
							m.source.putCount, m.source.reclaimCount = 0, 0
						}
						workload.addOperation(m, random, index)
						m.flushBuffers(b)
					}
					b.ReportMetric(float64(m.source.putCount+m.source.reclaimCount)/float64(workload.count/2), "PUTs/write")
					b.ReportMetric(float64(m.roots[SectionLive].GetDepth()), "depth")
					b.ReportMetric(float64(m.roots[SectionLive].GetSummary().ByteCount)/1e6, "MB")
				}
			})
		}
	}
}

// BenchmarkScanEvents scans 5 million events at 50 ms per GET.
func BenchmarkScanEvents(b *testing.B) {
	const eventCount = 5_000_000
	source := newMemorySource()
	root := source.buildTree(b, defaultLimits, eventCount, newEvent)
	source.latency = 50 * time.Millisecond
	count := 0
	for b.Loop() {
		scanner := NewScanner(b.Context(), source, root, ScanOptions{})
		for range eventCount {
			if entry, err := scanner.GetNextEntry(); entry == nil {
				b.Fatalf("the scan ended early: err=%v", err)
			}
		}
		scanner.Close()
		count += eventCount
	}
	b.ReportMetric(float64(count)/b.Elapsed().Seconds(), "entries/s")
	b.ReportMetric(float64(root.GetDepth()), "depth")
	b.ReportMetric(float64(source.maxActiveCount), "concurrent-GETs")
}
