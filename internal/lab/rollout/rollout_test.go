//go:build !race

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
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/objectstore/filestore"
)

const (
	secondRelease   = "ab1da0b"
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
	runCommand(t, root, "go", "build", "-trimpath", "-buildvcs=false", "-o", path, applicationPath)
	return path
}

// extractSecondRelease returns a checkout of that release, with the application of this one.
func extractSecondRelease(t *testing.T) string {
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", secondRelease).Run() != nil {
		t.Skipf("the git history of this checkout lacks commit %s", secondRelease)
	}
	root := t.TempDir()
	runCommand(t, moduleRoot, "git", "archive", "--output", filepath.Join(root, "release.tar"), secondRelease)
	runCommand(t, root, "tar", "-xf", "release.tar")
	requireNoError(t, os.CopyFS(filepath.Join(root, applicationPath), os.DirFS("application")))
	return root
}

type process struct {
	command *exec.Cmd
	input   io.WriteCloser
	reports *json.Decoder
}

type report struct {
	CommitCount  int
	WrittenHeads map[string]bool
}

type fleet struct {
	t           *testing.T
	directory   string
	processes   []*process
	commitCount int
}

func (f *fleet) startProcess(path string) {
	command := exec.CommandContext(f.t.Context(), path, f.directory)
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
	f.commitCount += r.CommitCount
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

// hasOneWriterPerHead observes the fleet until each process has made several commits.
func (f *fleet) hasOneWriterPerHead() bool {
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
				if writers[name] != nil && writers[name] != p {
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

func TestPeerFleetRollsFromSecondReleaseAndBack(t *testing.T) {
	const processCount = 3
	oldPath, newPath := buildApplication(t, extractSecondRelease(t)), buildApplication(t, moduleRoot)
	f := &fleet{t: t, directory: t.TempDir()}
	store, err := filestore.OpenStore(f.directory)
	requireNoError(t, err)
	plan, err := admin.NewLoadPlan([]string{"b", "c", "d", "e", "f"}, 0)
	requireNoError(t, err)
	for index := range plan.GetPartitionCount() {
		requireNoError(t, plan.LoadPartition(t.Context(), store, index, slices.Values([]admin.Record{})))
	}
	requireNoError(t, plan.CreateDatabase(t.Context(), store))
	operator, err := ledger.OpenDatabase(t.Context(), store, ledger.WithOperationTimeout(time.Minute))
	requireNoError(t, err)
	defer operator.Close(t.Context())

	for range processCount {
		f.startProcess(oldPath)
	}
	replaceProcesses := func(path string) {
		for range processCount {
			f.startProcess(path)
			f.waitUntil("one writer per head", f.hasOneWriterPerHead)
			f.stopOldestProcess()
		}
	}
	replaceProcesses(newPath)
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
	replaceProcesses(oldPath)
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
