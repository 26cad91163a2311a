package mutation

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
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
	if *seedCount > 0 {
		cache = createBuildCache(t)
	}
	mutations := slices.Concat(modelMutations, removalMutations, parentMutations, conflictMutations, meshMutations, reuseMutations, ownerMutations, writerMutations, mailboxMutations, replicaMutations, readLeaseMutations, turnMutations, libraryMutations, readMutations, mergeMutations, tableMutations, clockMutations, backupMutations, standbyMutations, storeMutations, idempotencyMutations, watchMutations, feedMutations, leaseMutations, rangeDeletionMutations, simulatedDeletionMutations, expiryMutations)
	var binaryPaths map[string]string
	if *isMutating {
		binaryPaths = buildCombinedTests(t, cache, selectMutations(t, mutations))
	}
	for _, m := range mutations {
		t.Run(m.Name, func(t *testing.T) {
			t.Parallel()
			if _, err := m.ApplyEdits(getModuleRoot(t)); err != nil {
				t.Fatal(err)
			}
			if !hasTest(t, filepath.Join(getModuleRoot(t), m.Package), m.Test) {
				t.Fatalf("package %s has no %s", m.Package, m.Test)
			}
			if *isMutating {
				requireDetection(t, cache, m, binaryPaths[m.Name])
			}
			if *seedCount > 0 {
				t.Log("simulation: " + runSimulation(t, cache, m))
			}
		})
	}
}

// selectMutations returns those whose subtests the flag -run selects.
func selectMutations(t *testing.T, mutations []Mutation) []Mutation {
	t.Helper()
	_, pattern, _ := strings.Cut(flag.Lookup("test.run").Value.String(), "/")
	selector, err := regexp.Compile(pattern)
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(slices.Clone(mutations), func(m Mutation) bool { return !selector.MatchString(m.Name) })
}

// buildCombinedTests returns the path of the test binary for each mutation that fits into a CombinedBuild, by name.
func buildCombinedTests(t *testing.T, cache buildCache, mutations []Mutation) map[string]string {
	t.Helper()
	build, outputDirectory := NewCombinedBuild(getModuleRoot(t)), t.TempDir()
	binaryPaths, packages := map[string]string{}, map[string]string{}
	for _, m := range mutations {
		if isAdded, _ := build.AddMutation(m); isAdded { // The subtest reports an error.
			binaryPaths[m.Name] = filepath.Join(outputDirectory, m.Package, "combined.test")
			packages[filepath.Clean(m.Package)] = binaryPaths[m.Name]
		}
	}
	overlay, err := build.WriteOverlay(outputDirectory)
	if err != nil {
		t.Fatal(err)
	}
	runGo := func(arguments ...string) error {
		if output, err := cache.newGoCommand(t, arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("compile the combined mutations: %w\n%s", err, output)
		}
		return nil
	}
	// The parallel builds would each compile the packages that they share.
	if len(packages) > 1 {
		if err := runGo("build", "-overlay", overlay, "./admin", "./table", "./ledgertest"); err != nil {
			t.Fatal(err)
		}
	}
	var builds errgroup.Group
	builds.SetLimit(runtime.GOMAXPROCS(0))
	for directory, binaryPath := range packages {
		builds.Go(func() error {
			return runGo("test", "-c", "-vet=off", "-overlay", overlay, "-o", binaryPath, "./"+directory)
		})
	}
	if err := builds.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d of %d mutations share one build", len(binaryPaths), len(mutations))
	return binaryPaths
}

// runCombined returns the output of a binary of buildCombinedTests with m selected.
func runCombined(t *testing.T, binaryPath string, m Mutation, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), binaryPath, arguments...)
	command.Dir, command.Env = filepath.Join(getModuleRoot(t), m.Package), append(os.Environ(), "GOMAXPROCS=1", SelectorVariable+"="+m.Name)
	output, _ := command.CombinedOutput() // The test is expected to fail.
	return string(output)
}

// requireDetection fails unless every run of the test of m fails. A panic ends the runs early.
// If binaryPath is empty, m gets its own build.
func requireDetection(t *testing.T, cache buildCache, m Mutation, binaryPath string) {
	t.Helper()
	arguments := []string{"-test.v", fmt.Sprintf("-test.timeout=%dm", 4+*runCount), fmt.Sprintf("-test.count=%d", *runCount), "-test.run=^" + m.Test + "$"}
	var output string
	if binaryPath == "" {
		output = runMutated(t, cache, m, m.Package, arguments...)
	} else {
		output = runCombined(t, binaryPath, m, arguments...)
	}
	passCount, failureCount := strings.Count(output, "--- PASS: "+m.Test+" "), strings.Count(output, "--- FAIL: "+m.Test+" ")
	if passCount > 0 || failureCount == 0 {
		t.Errorf("%s passed %d times and failed %d times, expected only failures", m.Test, passCount, failureCount)
	}
	t.Logf("%.1500s", output)
}

var failedSeedPattern = regexp.MustCompile(`seed (\d+) failed.*\s+(.*)`)

// runSimulation describes the first seed that fails. A mutation may need a rarer schedule than any seed has.
func runSimulation(t *testing.T, cache buildCache, m Mutation) string {
	t.Helper()
	output := runMutated(t, cache, m, "internal/lab/sim", "-v", "-timeout=0", "-run=^(TestOutcomes|TestSimulation)$", "-failfast", "-args",
		fmt.Sprintf("-seeds=%d", *seedCount), "-workers=1", "-max-failures=1", "-output-directory="+t.TempDir())
	if match := failedSeedPattern.FindStringSubmatch(output); match != nil {
		return fmt.Sprintf("seed %s failed: %.200s", match[1], match[2])
	}
	if !strings.Contains(output, ": 0 failed") {
		t.Fatalf("the simulation did not run:\n%s", output)
	}
	return fmt.Sprintf("%d seeds passed", *seedCount)
}
