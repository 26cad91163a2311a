package storenode_test

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode"
	"github.com/nuvola-fleet/ledger/objectstore"
)

var degradedDuration = flag.Duration("degraded-duration", 10*time.Second, "BenchmarkDegraded: duration of the measurement")

const (
	degradedClientCount = 20
	degradedObjectCount = 2048
	hotObjectSize       = 40_000
	hotPutRate          = 16
	hedgeDelay          = 90 * time.Millisecond
	operationTimeout    = 5 * time.Second
	// settlingTime follows the start of a scenario, and is not measured.
	settlingTime = 2 * time.Second
)

// scenario is a condition of node 0, which is the preferred leader of the hot object.
type scenario struct {
	name      string
	nodeCount int
	// rate counts the operations per second on other objects, of which 10% are PUTs.
	rate float64
	// linkBandwidth is in bytes per second. Zero means that node 0 has no limit.
	linkBandwidth float64
	// isThrottled stops the process for 70% of the time.
	isThrottled   bool
	hotGetRate    float64
	nodeArguments []string
}

// BenchmarkDegraded measures open-loop operations of many clients, with hedges and
// retries, while one node is slow or one object is hot.
func BenchmarkDegraded(b *testing.B) {
	for _, tested := range []scenario{
		{name: "cpu", nodeCount: 3, rate: 6300},
		{name: "healthy", nodeCount: 8, rate: 4000},
		{name: "slow-cpu", nodeCount: 8, rate: 4000, isThrottled: true},
		{name: "slow-link", nodeCount: 8, rate: 4000, linkBandwidth: 5e6},
		{name: "hot", nodeCount: 8, rate: 1000, linkBandwidth: 75e6, hotGetRate: 3000},
		{name: "flood", nodeCount: 4, rate: 500, linkBandwidth: 75e6, hotGetRate: 6500},
		// One machine cannot send 20 times the default limit. This limit is 250 GETs/s.
		{name: "flood-2x", nodeCount: 4, rate: 500, hotGetRate: 500, nodeArguments: []string{"--object-bandwidth=3e6"}},
		{name: "flood-20x", nodeCount: 4, rate: 500, hotGetRate: 5000, nodeArguments: []string{"--object-bandwidth=3e6"}},
	} {
		b.Run(tested.name, func(b *testing.B) {
			for b.Loop() {
				runScenario(b, tested)
			}
		})
	}
}

func runScenario(b *testing.B, tested scenario) {
	client, firstProcess := startScenarioCluster(b, tested)
	load := newOperationLoad(b, client.GetEndpoints())
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var group sync.WaitGroup
	load.startTime = time.Now().Add(2 * settlingTime)
	load.endTime = load.startTime.Add(*degradedDuration)
	group.Go(func() { load.sendArrivals(tested.rate*0.9, "get", load.getRandomObject) })
	group.Go(func() { load.sendArrivals(tested.rate*0.1, "put", load.putRandomObject) })
	time.Sleep(settlingTime)
	requireNoError(b, client.ThrottleLink(ctx, 0, tested.linkBandwidth))
	if tested.isThrottled {
		go func() { _ = storecluster.ThrottleProcess(ctx, firstProcess) }() // It fails when the process is killed.
	}
	if tested.hotGetRate > 0 {
		group.Go(func() { load.sendArrivals(tested.hotGetRate, "hot-get", load.getHotObject) })
		group.Go(load.overwriteHotObject)
	}
	time.Sleep(time.Until(load.startTime))
	getLinkBytes := func() int64 {
		status, err := client.GetNodeStatus(ctx, 0)
		requireNoError(b, err)
		return status.LinkBytes
	}
	linkBytes := getLinkBytes()
	before, err := client.GetStatistics(ctx)
	requireNoError(b, err)
	time.Sleep(time.Until(load.endTime))
	b.ReportMetric(float64(getLinkBytes()-linkBytes)/1e6/degradedDuration.Seconds(), "link-MB/s")
	after, err := client.GetStatistics(ctx)
	requireNoError(b, err)
	if requests := after.Requests.SubtractCounts(before.Requests); len(before.UnreachableNodes) == 0 {
		b.ReportMetric(1e6*(after.CPUSeconds-before.CPUSeconds)/float64(requests.GetCount+requests.PutCount), "cpu-µs/request")
	}
	group.Wait()
	load.reportMetrics(b)
}

// startScenarioCluster starts nodes that have two threads and the arguments of tested.
func startScenarioCluster(b *testing.B, tested scenario) (client *storecluster.Client, firstProcess *os.Process) {
	addresses := make([]string, tested.nodeCount)
	for nodeIndex := range addresses {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.1.%d:0", nodeIndex+1))
		requireNoError(b, err)
		addresses[nodeIndex] = listener.Addr().String()
		listener.Close()
	}
	key := storenode.LoopbackCredentials
	for nodeIndex := range addresses {
		command := exec.Command(binaryPath, "store", "node", "--exit-on-stdin-close", "--index", strconv.Itoa(nodeIndex),
			"--peers", strings.Join(addresses, ","), "--listen", addresses[nodeIndex], "--dir", b.TempDir())
		command.Args = append(command.Args, tested.nodeArguments...)
		command.Env = slices.Concat([]string{"GOMAXPROCS=2"}, os.Environ(),
			[]string{"AWS_ACCESS_KEY_ID=" + key.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + key.SecretAccessKey})
		_, err := command.StdinPipe()
		requireNoError(b, errors.Join(err, command.Start()))
		b.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
		if nodeIndex == 0 {
			firstProcess = command.Process
		}
	}
	client, err := storecluster.NewClient(storecluster.FormatStoreURL(addresses), key)
	requireNoError(b, err)
	requireNoError(b, client.WaitUntilReady(newContext(b)))
	return client, firstProcess
}

// operationLoad records the operations that arrive between startTime and endTime.
type operationLoad struct {
	stores             []objectstore.Store
	hotName            string
	randomBytes        []byte
	startTime, endTime time.Time
	throttledCount     atomic.Int64

	mutex sync.Mutex
	// latencies holds milliseconds by kind of operation. A failure is infinite.
	latencies map[string][]float64
}

func newOperationLoad(b *testing.B, endpoints []string) *operationLoad {
	load := &operationLoad{randomBytes: make([]byte, 1<<20), latencies: map[string][]float64{}}
	rand.Read(load.randomBytes)
	for range degradedClientCount {
		load.stores = append(load.stores, openStore(b, storenode.LoopbackCredentials, endpoints...))
	}
	for index := 0; load.hotName == ""; index++ {
		if directory := fmt.Sprintf("hot/%d/", index); xxhash.Sum64String(directory)%uint64(len(endpoints)) == 0 {
			load.hotName = directory + "object"
		}
	}
	var group sync.WaitGroup
	for index := range degradedObjectCount {
		group.Go(func() {
			if err := load.createObject(fmt.Sprintf("objects/%d/0", index)); err != nil {
				b.Error(err)
			}
		})
		time.Sleep(time.Millisecond / 2)
	}
	group.Wait()
	return load
}

func (l *operationLoad) drawStore() objectstore.Store { return l.stores[mathrand.IntN(len(l.stores))] }

func (l *operationLoad) drawBody(size int) []byte {
	return l.randomBytes[mathrand.IntN(len(l.randomBytes)-size):][:size]
}

func (l *operationLoad) createObject(name string) error {
	body := l.drawBody(2000 + mathrand.IntN(18_000))
	return l.repeatRequest(func(ctx context.Context, store objectstore.Store) error {
		_, err := store.PutObject(ctx, name, body, objectstore.NoETag)
		return err
	})
}

func (l *operationLoad) putRandomObject() error {
	return l.createObject(fmt.Sprintf("objects/%d/%s", mathrand.IntN(degradedObjectCount), rand.Text()))
}

func (l *operationLoad) getRandomObject() error {
	name := fmt.Sprintf("objects/%d/0", mathrand.IntN(degradedObjectCount))
	return l.repeatRequest(func(ctx context.Context, store objectstore.Store) error {
		_, err := store.GetObject(ctx, name, objectstore.NoETag)
		return err
	})
}

// getHotObject sends one request, so that retries do not change the rate of a flood.
func (l *operationLoad) getHotObject() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, err := l.drawStore().GetObject(ctx, l.hotName, objectstore.NoETag)
	if errors.Is(err, objectstore.ErrThrottled) && time.Now().After(l.startTime) {
		l.throttledCount.Add(1)
	}
	return err
}

func (l *operationLoad) overwriteHotObject() {
	for etag := objectstore.NoETag; time.Now().Before(l.endTime); {
		arrivalTime, body, expectedETag := time.Now(), l.drawBody(hotObjectSize), etag
		err := l.repeatRequest(func(ctx context.Context, store objectstore.Store) error {
			_, err := store.PutObject(ctx, l.hotName, body, expectedETag)
			return err
		})
		l.recordOperation("hot-put", arrivalTime, err)
		etag = objectstore.ComputeETag(body)
		time.Sleep(time.Until(arrivalTime.Add(time.Second / hotPutRate)))
	}
}

// repeatRequest hedges and retries send on one client. Only an earlier copy of a
// PUT can make its condition fail, so that counts as success.
func (l *operationLoad) repeatRequest(send func(context.Context, objectstore.Store) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	store := l.drawStore()
	for delay := hedgeDelay; ; delay *= 2 {
		go func() {
			if err := send(ctx, store); err == nil || errors.Is(err, objectstore.ErrPreconditionFailed) {
				cancel()
			}
		}()
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				return nil
			}
			return ctx.Err()
		}
	}
}

func (l *operationLoad) sendArrivals(rate float64, kind string, execute func() error) {
	var group sync.WaitGroup
	defer group.Wait()
	for nextTime := time.Now(); time.Now().Before(l.endTime); {
		arrivalTime := nextTime
		time.Sleep(time.Until(arrivalTime))
		group.Go(func() { l.recordOperation(kind, arrivalTime, execute()) })
		nextTime = nextTime.Add(time.Duration(mathrand.ExpFloat64() / rate * float64(time.Second)))
	}
}

func (l *operationLoad) recordOperation(kind string, arrivalTime time.Time, err error) {
	latency := time.Since(arrivalTime).Seconds() * 1000
	if err != nil {
		latency = math.Inf(1)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if arrivalTime.After(l.startTime) {
		l.latencies[kind] = append(l.latencies[kind], latency)
	}
}

func (l *operationLoad) reportMetrics(b *testing.B) {
	for kind, latencies := range l.latencies {
		slices.Sort(latencies)
		successCount, _ := slices.BinarySearch(latencies, math.Inf(1))
		b.ReportMetric(latencies[len(latencies)*99/100], kind+"-p99-ms")
		b.ReportMetric(float64(len(latencies)-successCount), kind+"-failures")
		if strings.HasPrefix(kind, "hot") {
			b.ReportMetric(float64(successCount)/degradedDuration.Seconds(), kind+"/s")
			b.ReportMetric(float64(l.throttledCount.Load())/degradedDuration.Seconds(), "503/s")
		}
	}
}
