// Package testserver runs a third-party S3 server on loopback for a test.
//
// Tests that use it have the build tag s3server, and names that contain
// "S3Server". scripts/test-s3-server.sh runs them.
package testserver

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nuvola-fleet/ledger/objectstore/s3store"
)

// BinaryVariable is the environment variable that holds the absolute path of the
// server's executable, whose file name is a Kind.
const BinaryVariable = "LEDGER_TEST_S3_SERVER"

// Kind identifies a server implementation.
type Kind string

// The supported servers.
const (
	KindVersityGW Kind = "versitygw"
	KindMinIO     Kind = "minio"
)

const (
	accessKeyID     = "testkey"
	secretAccessKey = "testsecret"
	bucket          = "ledger"
	prefix          = "test"

	startTimeout = time.Minute
	pollInterval = 50 * time.Millisecond
)

// Server is a running S3 server with one empty bucket.
type Server struct {
	Kind Kind
	// StoreURL is for storeurl.OpenStore and the flag --store.
	StoreURL string
	// Environment holds the credentials, as NAME=value entries for a subprocess.
	Environment []string
	// Options is for s3store.OpenStore. It includes the credentials.
	Options s3store.Options
}

// StartServer starts the server that BinaryVariable names, and stops it when the
// test ends.
func StartServer(t testing.TB) *Server {
	t.Helper()
	binary, address := os.Getenv(BinaryVariable), findFreeAddress(t)
	endpoint := "http://" + address
	server := &Server{
		Kind:        Kind(filepath.Base(binary)),
		StoreURL:    "s3://" + bucket + "/" + prefix + "?endpoint=" + endpoint,
		Environment: []string{"AWS_ACCESS_KEY_ID=" + accessKeyID, "AWS_SECRET_ACCESS_KEY=" + secretAccessKey},
		Options: s3store.Options{
			Bucket: bucket, Prefix: prefix, Endpoints: []string{endpoint}, Region: "us-east-1",
			Credentials: credentials.NewStaticCredentialsProvider(accessKeyID, secretAccessKey, ""),
		},
	}

	var command *exec.Cmd
	switch server.Kind {
	case KindVersityGW:
		command = exec.Command(binary, "--access", accessKeyID, "--secret", secretAccessKey,
			"--port", address, "--quiet", "posix", t.TempDir())
		command.Env = []string{}
	case KindMinIO:
		command = exec.Command(binary, "server", t.TempDir(), "--address", address, "--quiet")
		command.Env = []string{
			"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + accessKeyID, "MINIO_ROOT_PASSWORD=" + secretAccessKey,
			"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
		}
	default:
		t.Fatalf("%s=%q, expected the path of %s or %s", BinaryVariable, binary, KindVersityGW, KindMinIO)
	}
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		t.Fatalf("start %s: %v", binary, err)
	}
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait() // It reports the signal.
		if t.Failed() {
			t.Logf("output of %s:\n%s", server.Kind, output.Bytes())
		}
	})
	server.createBucket(t)
	return server
}

// OpenStore returns a new client of the store at StoreURL.
func (s *Server) OpenStore(t testing.TB) *s3store.Store {
	t.Helper()
	store, err := s3store.OpenStore(t.Context(), s.Options)
	if err != nil {
		t.Fatalf("open %s: %v", s.StoreURL, err)
	}
	return store
}

// SetCredentials puts the credentials into the environment of this process until
// the test ends. As with t.Setenv, the test cannot be parallel.
func (s *Server) SetCredentials(t testing.TB) {
	t.Setenv("AWS_ACCESS_KEY_ID", accessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretAccessKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
}

// createBucket retries until the server is ready.
func (s *Server) createBucket(t testing.TB) {
	t.Helper()
	client := s3.New(s3.Options{
		BaseEndpoint: &s.Options.Endpoints[0], Region: s.Options.Region, Credentials: s.Options.Credentials,
		UsePathStyle: true, Retryer: aws.NopRetryer{},
	})
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(pollInterval) {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucket)})
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s is not ready after %v: %v", s.Kind, startTimeout, err)
		}
	}
}

func findFreeAddress(t testing.TB) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatalf("listen on loopback: %v", err)
	}
	defer listener.Close()
	return listener.Addr().String()
}
