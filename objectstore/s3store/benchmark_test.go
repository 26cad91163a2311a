package s3store

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nuvola-fleet/ledger/internal/base/httptransport"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	benchmarkServerVariable = "LEDGER_TEST_BENCHMARK_SERVER"
	requestsInFlightPerCPU  = 64
)

var testCredentials = credentials.NewStaticCredentialsProvider("testkey", "testsecret", "")

func TestMain(m *testing.M) {
	if os.Getenv(benchmarkServerVariable) != "" {
		runBenchmarkServer()
		return
	}
	m.Run()
}

// runBenchmarkServer prints its URL and serves until stdin ends. The last segment
// of an object's name is its size.
func runBenchmarkServer() {
	content, listing := make([]byte, 64<<10), formatListing(1000)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("ETag", `"0123456789abcdef0123456789abcdef"`)
		switch {
		case request.Header.Get("If-None-Match") != "":
			writer.WriteHeader(http.StatusNotModified)
		case request.URL.Query().Has("list-type"):
			writer.Header().Set("Content-Length", strconv.Itoa(len(listing)))
			_, _ = writer.Write(listing)
		case request.Method == http.MethodGet:
			size, _ := strconv.Atoi(path.Base(request.URL.Path))
			writer.Header().Set("Content-Length", strconv.Itoa(size))
			_, _ = writer.Write(content[:size])
		}
	}))
	fmt.Println(server.URL)
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// startBenchmarkServer uses a subprocess, to keep its CPU time out of the results.
func startBenchmarkServer(b *testing.B) (endpoint string) {
	command := exec.Command(os.Args[0])
	command.Env = []string{benchmarkServerVariable + "=1", "GOMAXPROCS=4"}
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	if err := errors.Join(stdinErr, stdoutErr, command.Start()); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _, _ = stdin.Close(), command.Wait() })
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err != nil {
		b.Fatal(err)
	}
	return strings.TrimSpace(line)
}

func newHTTPClient() *http.Client {
	return &http.Client{Transport: httptransport.NewTransport(&http.Transport{}, httptransport.ComputeConnectionLimit(1))}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureRequests reports the user and system CPU time per call of send.
func measureRequests(b *testing.B, name string, expectedErr error, send func() error) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		b.SetParallelism(requestsInFlightPerCPU)
		startCPUTime := getCPUTime(b)
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				if err := send(); !errors.Is(err, expectedErr) {
					b.Errorf("error=%v, expected %v", err, expectedErr)
					return
				}
			}
		})
		b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	})
}

// BenchmarkRequests compares OpenStore with the SDK client, and with signed and
// unsigned net/http requests.
func BenchmarkRequests(b *testing.B) {
	// The live heap of a real process spaces out garbage collections.
	liveHeap := make([]byte, 64<<20)
	defer runtime.KeepAlive(liveHeap)
	ctx, endpoint := b.Context(), startBenchmarkServer(b)
	store, err := OpenStore(ctx, Options{Bucket: "bucket", Endpoints: []string{endpoint}, Credentials: testCredentials})
	if err != nil {
		b.Fatal(err)
	}
	sdkClient := s3.New(s3.Options{BaseEndpoint: &endpoint, Region: defaultRegion, Credentials: testCredentials, UsePathStyle: true, HTTPClient: newHTTPClient()})
	httpClient, signer := newHTTPClient(), v4.NewSigner()
	sendPlainGet := func(name string, isSigned bool) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+"/bucket/"+name, nil)
		if err == nil && isSigned {
			err = signer.SignHTTP(ctx, testCredentials.Value, request, "UNSIGNED-PAYLOAD", "s3", defaultRegion, time.Now())
		}
		if err != nil {
			return err
		}
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, err = readResponseBody(response)
		return err
	}

	for _, size := range []int{1 << 10, 16 << 10, 64 << 10} {
		name, body := strconv.Itoa(size), make([]byte, size)
		measureRequests(b, "GET/"+name+"/s3store", nil, func() error {
			_, err := store.GetObject(ctx, name, objectstore.NoETag)
			return err
		})
		measureRequests(b, "PUT/"+name+"/s3store", nil, func() error {
			_, err := store.PutObject(ctx, name, body, `"etag"`)
			return err
		})
		measureRequests(b, "GET/"+name+"/sdk-client", nil, func() error {
			output, err := sdkClient.GetObject(ctx, &s3.GetObjectInput{Bucket: aws.String("bucket"), Key: &name})
			if err != nil {
				return err
			}
			defer output.Body.Close()
			_, err = io.ReadFull(output.Body, make([]byte, size))
			return err
		})
		measureRequests(b, "GET/"+name+"/signer-only", nil, func() error { return sendPlainGet(name, true) })
		measureRequests(b, "GET/"+name+"/net-http", nil, func() error { return sendPlainGet(name, false) })
	}
	measureRequests(b, "LIST/1000/s3store", nil, func() error {
		_, err := store.ListObjects(ctx, "", "")
		return err
	})
	measureRequests(b, "LIST/1000/sdk-client", nil, func() error {
		_, err := sdkClient.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: aws.String("bucket")})
		return err
	})
	measureRequests(b, "GET/304/s3store", objectstore.ErrNotModified, func() error {
		_, err := store.GetObject(ctx, "0", `"etag"`)
		return err
	})
}
