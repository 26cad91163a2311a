//go:build !race && unix

// The instances are other processes, so the race detector would check nothing.

package rollout

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/objectstore/filestore"
)

const (
	moduleRoot      = "../../.."
	applicationPath = "./internal/lab/rollout/application"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runCommand(t *testing.T, directory, name string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
}

func buildApplication(t *testing.T, root string) string {
	path := filepath.Join(t.TempDir(), "application")
	runCommand(t, root, "go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-X main.isReleased="+strconv.FormatBool(root != moduleRoot), "-o", path, applicationPath)
	return path
}

// extractRelease returns a checkout of commit, with the application of this one.
func extractRelease(t *testing.T, commit string) string {
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("the git history of this checkout lacks commit %s", commit)
	}
	root := t.TempDir()
	runCommand(t, moduleRoot, "git", "archive", "--output", filepath.Join(root, "release.tar"), commit)
	runCommand(t, root, "tar", "-xf", "release.tar")
	requireNoError(t, os.RemoveAll(filepath.Join(root, applicationPath)))
	requireNoError(t, os.CopyFS(filepath.Join(root, applicationPath), os.DirFS("application")))
	return root
}

type process struct {
	command *exec.Cmd
	input   io.WriteCloser
	reports *json.Decoder
}

type report struct {
	CommitCount       int
	WrittenHeads      map[string]bool
	IsFenced          bool
	Tokens            []string
	MaxCommitDuration time.Duration
}

type fleet struct {
	t               *testing.T
	directory, mode string
	tokens          []string
	processes       []*process
	commitCount     int
}

func (f *fleet) startProcess(path string) {
	command := exec.CommandContext(f.t.Context(), path, f.directory, f.mode)
	command.Stderr, command.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=2")
	input, err := command.StdinPipe()
	requireNoError(f.t, err)
	output, err := command.StdoutPipe()
	requireNoError(f.t, err)
	requireNoError(f.t, command.Start())
	f.processes = append(f.processes, &process{command, input, json.NewDecoder(output)})
}

// readReport fails if p has exited, which it does at its first failed operation.
func (f *fleet) readReport(p *process) (r report) {
	f.t.Helper()
	requireNoError(f.t, p.reports.Decode(&r))
	f.commitCount, f.tokens = f.commitCount+r.CommitCount, append(f.tokens, r.Tokens...)
	return r
}

func (f *fleet) requestReport(p *process) report {
	f.t.Helper()
	_, err := io.WriteString(p.input, "\n")
	requireNoError(f.t, err)
	return f.readReport(p)
}

func (f *fleet) stopOldestProcess() {
	p := f.processes[0]
	f.processes = f.processes[1:]
	requireNoError(f.t, p.input.Close())
	f.readReport(p)
	requireNoError(f.t, p.command.Wait())
}

// isStable observes the fleet until each process has made several commits. In peer mode, each head must have one writer.
func (f *fleet) isStable() bool {
	const minCommitCount = 10
	for _, p := range f.processes {
		f.requestReport(p)
	}
	writers := map[string]*process{}
	for commitCounts := make([]int, len(f.processes)); slices.Min(commitCounts) < minCommitCount; {
		time.Sleep(50 * time.Millisecond)
		for index, p := range f.processes {
			r := f.requestReport(p)
			commitCounts[index] += r.CommitCount
			for name := range r.WrittenHeads {
				if f.mode == "peer" && writers[name] != nil && writers[name] != p {
					return false
				}
				writers[name] = p
			}
		}
	}
	return true
}

func (f *fleet) waitUntil(description string, isMet func() bool) {
	f.t.Helper()
	startedAt := time.Now()
	for ; !isMet(); time.Sleep(50 * time.Millisecond) {
		if time.Since(startedAt) > time.Minute {
			f.t.Fatalf("condition %q is false after a minute", description)
		}
	}
	f.t.Logf("%s after %v", description, time.Since(startedAt).Round(time.Millisecond))
}

func TestFleetRollsForwardAndBackAndFinalizes(t *testing.T) {
	newPath := buildApplication(t, moduleRoot)
	for version, commit := range map[string]string{"0.4": "94799d98", "0.5": "9cee9332"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			oldPath := buildApplication(t, extractRelease(t, commit))
			for _, mode := range []string{"peer", "store-only"} {
				t.Run(mode, func(t *testing.T) { runRollout(t, mode, oldPath, newPath) })
			}
		})
	}
}

// finalizeBesideOldProcesses finalizes the upgrade while the oldest process is paused and the next one is running, and then stops both.
func (f *fleet) finalizeBesideOldProcesses(operator *ledger.DB) {
	old, paused := f.processes[:2], f.processes[0].command.Process
	f.processes = f.processes[1:]
	requireNoError(f.t, paused.Signal(syscall.SIGSTOP))
	f.waitUntil("the fleet is stable", f.isStable)
	requireNoError(f.t, admin.FinalizeUpgrade(f.t.Context(), operator))
	for _, p := range f.processes[1:] {
		var duration time.Duration
		firstCount := f.commitCount
		f.waitUntil("a new process commits", func() bool {
			duration = max(duration, f.requestReport(p).MaxCommitDuration)
			return f.commitCount > firstCount+50
		})
		f.t.Logf("its slowest commit took %v", duration)
	}
	requireNoError(f.t, paused.Signal(syscall.SIGCONT))
	f.processes = slices.Concat(old, f.processes[1:])
	for _, p := range old {
		f.waitUntil("an old process is fenced", func() bool { return f.requestReport(p).IsFenced })
		expectedCount := f.commitCount
		time.Sleep(time.Second) // It keeps trying to commit.
		if f.stopOldestProcess(); f.commitCount != expectedCount {
			f.t.Errorf("commitCount=%d after the fence, expected %d", f.commitCount, expectedCount)
		}
	}
	resolvedCount := 0
	for _, token := range f.tokens {
		_, isCommitted, err := operator.ResolveToken(f.t.Context(), token)
		if requireNoError(f.t, err); isCommitted {
			f.commitCount++
			resolvedCount++
		}
	}
	if resolvedCount > len(old) { // Each had one commit in flight.
		f.t.Errorf("%d of %d unknown outcomes have committed, expected at most %d", resolvedCount, len(f.tokens), len(old))
	}
}

func runRollout(t *testing.T, mode, oldPath, newPath string) {
	const processCount = 3
	f := &fleet{t: t, directory: t.TempDir(), mode: mode}
	runCommand(t, f.directory, oldPath, f.directory, "create")
	store, err := filestore.OpenStore(f.directory)
	requireNoError(t, err)
	operator, err := ledger.OpenDatabase(t.Context(), store, ledger.WithOperationTimeout(time.Minute))
	requireNoError(t, err)
	defer operator.Close(t.Context())

	for range processCount {
		f.startProcess(oldPath)
	}
	replaceProcesses := func(path string) {
		for range processCount {
			f.startProcess(path)
			f.waitUntil("the fleet is stable", f.isStable)
			f.stopOldestProcess()
		}
	}
	replaceProcesses(newPath)
	if mode == "peer" {
		manager := engine.UnwrapHandle(operator).GetResolver().Partitions
		stored := mesh.NewStoredAssignment(manager.Store, manager.Directory.Names)
		// A drain makes the assignment differ from the hash, and exist at any load.
		f.waitUntil("a member is drained", func() bool {
			membership, err := admin.InspectMembers(t.Context(), operator)
			requireNoError(t, err)
			return admin.DrainMember(t.Context(), operator, membership.Members[0].ID) == nil
		})
		requireNoError(t, stored.LoadAssignment(t.Context()))
		t.Logf("the rollback starts with %d assigned heads", len(stored.Units))
	}
	replaceProcesses(oldPath)
	f.stopOldestProcess()
	for range processCount {
		f.startProcess(newPath)
	}
	f.waitUntil("the fleet is stable", f.isStable)
	f.finalizeBesideOldProcesses(operator)
	f.waitUntil("the fleet is stable", f.isStable)
	if output, err := exec.CommandContext(t.Context(), oldPath, f.directory, mode).CombinedOutput(); err == nil || !strings.Contains(string(output), ledger.ErrNewerFormat.Error()) {
		t.Errorf("the start of the earlier version: err=%v output=%s, expected ErrNewerFormat", err, output)
	}
	for range processCount {
		f.stopOldestProcess()
	}

	if value, err := operator.GetValue(t.Context(), "transfers"); err != nil || string(value) != strconv.Itoa(f.commitCount) {
		t.Errorf("transfers=%s err=%v, expected %d", value, err, f.commitCount)
	}
	if verified, err := admin.VerifyDatabase(t.Context(), store, admin.VerifyOptions{}); err != nil || len(verified.Faults) > 0 {
		t.Errorf("faults=%v err=%v", verified.Faults, err)
	}
}
