package bench

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"sync"
	"time"
)

var virtualStolenShare = flag.Float64("stolen-share", 0, "with -cores, put five instances on each machine, of which the median one loses this share of its time to its host")

// The model is fitted to 120 virtual machines on shared hosts. See journal/slow-hosts.md.
const (
	instancesPerHost = 5
	// The logarithm of a machine's stolen share is the sum of a constant and of a term that is drawn again after meanEpisodeTime.
	constantDeviation, episodeDeviation = 0.8, 0.8
	meanEpisodeTime                     = 5 * time.Second
	maxStolenShare                      = 0.8
	// The mean duration of a stall is minStallTime plus stallTimeFactor times the square of the share.
	minStallTime, stallTimeFactor = time.Millisecond, 100 * time.Millisecond
)

// virtualHost stops all instances of one machine at random times.
type virtualHost struct {
	name string

	mutex                sync.Mutex
	random               *rand.Rand
	constantShare, share float64
	episodeEnd           time.Time
	// stalls is in order of time, and ends after the latest time that addRunTime has reached.
	stalls []stall
}

type stall struct{ start, end time.Time }

func newVirtualHost(seed uint64, index int) *virtualHost {
	h := &virtualHost{name: fmt.Sprint("host", index), random: rand.New(rand.NewPCG(seed, uint64(index))), stalls: []stall{{time.Now(), time.Now()}}}
	h.constantShare = *virtualStolenShare * math.Exp(constantDeviation*h.random.NormFloat64())
	return h
}

// assignHost returns the machine of the next instance, or nil without -stolen-share.
func (c *virtualCluster) assignHost() *virtualHost {
	if *virtualStolenShare == 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hostedCount%instancesPerHost == 0 {
		c.lastHost = newVirtualHost(c.seed, c.hostedCount/instancesPerHost)
	}
	c.hostedCount++
	return c.lastHost
}

func (h *virtualHost) appendStall() {
	drawDuration := func(mean float64) time.Duration { return time.Duration(h.random.ExpFloat64() * mean) }
	previousEnd := h.stalls[len(h.stalls)-1].end
	if !previousEnd.Before(h.episodeEnd) {
		h.share = min(h.constantShare*math.Exp(episodeDeviation*h.random.NormFloat64()), maxStolenShare)
		h.episodeEnd = previousEnd.Add(drawDuration(float64(meanEpisodeTime)))
	}
	meanStallTime := float64(minStallTime) + float64(stallTimeFactor)*h.share*h.share
	start := previousEnd.Add(drawDuration(meanStallTime * (1 - h.share) / h.share))
	h.stalls = append(h.stalls, stall{start, start.Add(drawDuration(meanStallTime))})
}

// addRunTime returns when work of runTime that is ready at start ends. h may be nil.
func (h *virtualHost) addRunTime(start time.Time, runTime time.Duration) time.Time {
	if h == nil {
		return start.Add(runTime)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for !h.stalls[len(h.stalls)-1].end.After(start) {
		h.appendStall()
	}
	for index := sort.Search(len(h.stalls), func(index int) bool { return h.stalls[index].end.After(start) }); ; index++ {
		if index == len(h.stalls) {
			h.appendStall()
		}
		if end := start.Add(runTime); end.Before(h.stalls[index].start) {
			return end
		}
		runTime -= max(h.stalls[index].start.Sub(start), 0)
		start = h.stalls[index].end
	}
}
