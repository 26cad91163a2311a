package storenode_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/objectstore"
)

var (
	loadScale     = flag.Float64("load-scale", 1, "BenchmarkLoad: 1 is 14,000 GET/s, 2,500 PUT/s and 100 LIST/s")
	loadDuration  = flag.Duration("load-duration", 20*time.Second, "BenchmarkLoad: duration")
	loadNodeCount = flag.Int("load-nodes", 3, "BenchmarkLoad: nodes of the local cluster")
	loadStoreURL  = flag.String("load-store", "", "BenchmarkLoad: URL of a running cluster, with credentials in the environment")
)

const (
	loadObjectCount   = 8192
	loadListedCount   = 64
	loadGetRate       = 14000
	loadPutRate       = 2500
	loadListRate      = 100
	loadRequestExpiry = time.Second
)

// loadObject is a hot object that one goroutine at a time overwrites.
type loadObject struct {
	name   string
	mutex  sync.Mutex
	etag   objectstore.ETag
	isLost bool // The last PUT had no reply, so etag is unknown.
	// version starts the body. acknowledged is its last value that was confirmed.
	version, acknowledged int
}

// loadGenerator sends open-loop traffic, with bodies of 2 to 64 KiB (mean 18 KiB).
type loadGenerator struct {
	store       objectstore.Store
	prefix      string
	objects     []loadObject
	randomBytes []byte

	// mutex guards the fields below.
	mutex        sync.Mutex
	latencies    map[string][]time.Duration
	requestCount int
}

// recordRequest keeps the latency of a request that has succeeded.
func (g *loadGenerator) recordRequest(method string, start time.Time, err error) {
	latency := time.Since(start)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.requestCount++
	if err == nil {
		g.latencies[method] = append(g.latencies[method], latency)
	}
}

// reportClientMetrics reports what the client saw. The standard profile alone has
// a p99 of 79.4 ms, and 0.4% of its requests fail.
func (g *loadGenerator) reportClientMetrics(b *testing.B) {
	failureCount := g.requestCount
	for method, latencies := range g.latencies {
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, method+"-p99-ms")
		failureCount -= len(latencies)
	}
	b.ReportMetric(100*float64(failureCount)/float64(g.requestCount), "failed-%")
}

// BenchmarkLoad measures what the stand-in adds to the standard profile's latency
// and how much CPU it uses. At the end it reads back every acknowledged PUT, so
// it also serves as the load of a power-loss test.
func BenchmarkLoad(b *testing.B) {
	client, store := connectToLoadCluster(b)
	generator := &loadGenerator{
		store: store, prefix: rand.Text(), objects: make([]loadObject, loadObjectCount), randomBytes: make([]byte, 1<<20),
		latencies: map[string][]time.Duration{},
	}
	rand.Read(generator.randomBytes)
	for index := range generator.objects {
		generator.objects[index].name = fmt.Sprintf("%s/%d/%d", generator.prefix, index/loadListedCount, index)
	}
	requireNoError(b, generator.visitObjects(b.Context(), generator.putObject))
	for b.Loop() {
		before, err := client.GetStatistics(b.Context())
		requireNoError(b, err)
		generator.latencies, generator.requestCount = map[string][]time.Duration{}, 0
		generator.sendLoad(b.Context())
		after, err := client.GetStatistics(b.Context())
		requireNoError(b, err)
		reportClusterMetrics(b, before, after)
		generator.reportClientMetrics(b)
	}
	requireNoError(b, generator.visitObjects(b.Context(), generator.verifyObject))
}

func connectToLoadCluster(b *testing.B) (*storecluster.Client, objectstore.Store) {
	if *loadStoreURL == "" {
		cluster := startCluster(b, *loadNodeCount, control.ProfileStandard)
		return cluster.Client, cluster.store
	}
	key := control.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}
	client, err := storecluster.NewClient(*loadStoreURL, key)
	requireNoError(b, err)
	requireNoError(b, client.WaitUntilReady(newContext(b)))
	return client, openStore(b, key, client.GetEndpoints()...)
}

func reportClusterMetrics(b *testing.B, before, after storecluster.Statistics) {
	requests := after.Requests.SubtractCounts(before.Requests)
	requestCount := float64(requests.GetCount + requests.PutCount + requests.ListCount)
	addedLatency := after.AddedLatency.SubtractLatency(before.AddedLatency)
	b.ReportMetric(requestCount/loadDuration.Seconds(), "requests/s")
	b.ReportMetric(requestCount/(after.CPUSeconds-before.CPUSeconds), "requests/s/core")
	b.ReportMetric(float64(addedLatency.GetQuantile(0.5).Milliseconds()), "added-p50-ms")
	b.ReportMetric(float64(addedLatency.GetQuantile(0.99).Milliseconds()), "added-p99-ms")
	b.ReportMetric(float64(addedLatency.GetQuantile(0.999).Milliseconds()), "added-p999-ms")
	b.ReportMetric(float64(after.DiskBytes>>20), "disk-MiB")
}

func (g *loadGenerator) sendLoad(ctx context.Context) {
	const totalRate = loadGetRate + loadPutRate + loadListRate
	var group sync.WaitGroup
	defer group.Wait()
	start := time.Now()
	for offset := time.Duration(0); offset < *loadDuration; {
		offset += time.Duration(mathrand.ExpFloat64() / (totalRate * *loadScale) * float64(time.Second))
		time.Sleep(time.Until(start.Add(offset)))
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, loadRequestExpiry)
			defer cancel()
			sendTime := time.Now()
			switch object, draw := &g.objects[mathrand.IntN(len(g.objects))], mathrand.IntN(totalRate); {
			case draw < loadGetRate:
				_, err := g.store.GetObject(ctx, object.name, objectstore.NoETag)
				g.recordRequest("get", sendTime, err)
			case draw < loadGetRate+loadPutRate:
				_ = g.putObject(ctx, object) // It records its own request.
			default:
				_, err := g.store.ListObjects(ctx, g.prefix+"/0/", "")
				g.recordRequest("list", sendTime, err)
			}
		})
	}
}

var errLostWrite = errors.New("an acknowledged PUT was lost")

// visitObjects calls visit for every object, and retries what may be transient.
func (g *loadGenerator) visitObjects(ctx context.Context, visit func(context.Context, *loadObject) error) error {
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(256)
	for index := range g.objects {
		group.Go(func() error {
			for ; ; time.Sleep(10 * time.Millisecond) {
				attemptCtx, cancel := context.WithTimeout(ctx, loadRequestExpiry)
				err := visit(attemptCtx, &g.objects[index])
				cancel()
				if err == nil || errors.Is(err, errLostWrite) || ctx.Err() != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (g *loadGenerator) putObject(ctx context.Context, object *loadObject) error {
	object.mutex.Lock()
	defer object.mutex.Unlock()
	if object.isLost {
		if err := g.verifyObject(ctx, object); err != nil {
			return err // A lost write stays in place for the final check.
		}
	}
	object.version++
	size := 2048 << mathrand.IntN(5)
	size += mathrand.IntN(size)
	body := append(fmt.Appendf(nil, "%d\n", object.version), g.randomBytes[mathrand.IntN(len(g.randomBytes)-size):][:size]...)
	sendTime := time.Now()
	etag, err := g.store.PutObject(ctx, object.name, body, object.etag)
	g.recordRequest("put", sendTime, err)
	if object.isLost = err != nil; err == nil {
		object.etag, object.acknowledged = etag, object.version
	}
	return err
}

// verifyObject checks that the stored version is not older than the acknowledged one.
func (g *loadGenerator) verifyObject(ctx context.Context, object *loadObject) error {
	stored, err := g.store.GetObject(ctx, object.name, objectstore.NoETag)
	var version int
	if err == nil {
		_, err = fmt.Sscanln(string(stored.Body[:32]), &version)
	}
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	if version < object.acknowledged || cmp.Or(stored.ETag, objectstore.ComputeETag(nil)) != objectstore.ComputeETag(stored.Body) {
		return fmt.Errorf("%w: %s has version %d and ETag %s, expected version %d",
			errLostWrite, object.name, version, stored.ETag, object.acknowledged)
	}
	object.etag, object.isLost = stored.ETag, false
	return nil
}
