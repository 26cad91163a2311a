package mutation

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	isMutating = flag.Bool("mutate", false, "build each mutation and require that its test fails")
	runCount   = flag.Int("runs", 1, "with -mutate, run each test this many times and require that every run fails")
	seedCount  = flag.Int("simulation-seeds", 0, "run up to this many seeds of the simulation on each mutation, and log the first that fails")
)

func getModuleRoot(t *testing.T) string {
	t.Helper()
	root, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	return root
}

func hasTest(t *testing.T, directory, name string) bool {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*_test.go"))
	if err != nil {
		t.Fatal(err)
	}
	return slices.ContainsFunc(paths, func(path string) bool {
		content, err := os.ReadFile(path)
		return err == nil && strings.Contains(string(content), "\nfunc "+name+"(")
	})
}

// runMutated returns the output of go test for a build that has m.
func runMutated(t *testing.T, cache buildCache, m Mutation, directory string, arguments ...string) string {
	t.Helper()
	overlay, err := m.WriteOverlay(getModuleRoot(t), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	command := cache.cloneForTest(t).newGoCommand(t, append([]string{"test", "-overlay", overlay, "-vet=off", "-count=1", "./" + directory}, arguments...)...)
	command.Env = append(command.Env, "GOMAXPROCS=1") // The subtests use the other cores.
	output, _ := command.CombinedOutput()             // A failed build has the same exit status as a failed test.
	return string(output)
}

func TestMutations(t *testing.T) {
	var cache buildCache
	if *isMutating || *seedCount > 0 {
		cache = createBuildCache(t)
	}
	for _, m := range slices.Concat(modelMutations, removalMutations, parentMutations, conflictMutations, meshMutations, reuseMutations, ownerMutations, replicaMutations, turnMutations, libraryMutations, readMutations, mergeMutations, tableMutations, clockMutations, backupMutations, storeMutations, idempotencyMutations, watchMutations, feedMutations) {
		t.Run(m.Name, func(t *testing.T) {
			t.Parallel()
			if _, err := m.ApplyEdits(getModuleRoot(t)); err != nil {
				t.Fatal(err)
			}
			if !hasTest(t, filepath.Join(getModuleRoot(t), m.Package), m.Test) {
				t.Fatalf("package %s has no %s", m.Package, m.Test)
			}
			if *isMutating {
				requireDetection(t, cache, m)
			}
			if *seedCount > 0 {
				t.Log("simulation: " + runSimulation(t, cache, m))
			}
		})
	}
}

// requireDetection fails unless every run of the test of m fails. A panic ends the runs early.
func requireDetection(t *testing.T, cache buildCache, m Mutation) {
	t.Helper()
	output := runMutated(t, cache, m, m.Package, "-v", "-timeout=2m", fmt.Sprintf("-count=%d", *runCount), "-run=^"+m.Test+"$")
	passCount, failureCount := strings.Count(output, "--- PASS: "+m.Test+" "), strings.Count(output, "--- FAIL: "+m.Test+" ")
	if t.Logf("%.1500s", output); passCount > 0 || failureCount == 0 {
		t.Errorf("%s passed %d times and failed %d times, expected only failures", m.Test, passCount, failureCount)
	}
}

var failedSeedPattern = regexp.MustCompile(`seed (\d+) failed.*\s+(.*)`)

// runSimulation describes the first seed that fails. A mutation may need a rarer schedule than any seed has.
func runSimulation(t *testing.T, cache buildCache, m Mutation) string {
	t.Helper()
	output := runMutated(t, cache, m, "internal/lab/sim", "-v", "-timeout=0", "-run=^TestSimulation$", "-args",
		fmt.Sprintf("-seeds=%d", *seedCount), "-workers=1", "-max-failures=1", "-output-directory="+t.TempDir())
	if match := failedSeedPattern.FindStringSubmatch(output); match != nil {
		return fmt.Sprintf("seed %s failed: %.200s", match[1], match[2])
	}
	if !strings.Contains(output, ": 0 failed") {
		t.Fatalf("the simulation did not run:\n%s", output)
	}
	return fmt.Sprintf("%d seeds passed", *seedCount)
}
