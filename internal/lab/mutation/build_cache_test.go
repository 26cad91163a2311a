package mutation

import (
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// buildCache is a value of GOCACHE. The empty value selects the user's cache.
//
// A mutation adds up to 200 MB to a build cache, and Go keeps those for five days. A simulation of all
// mutations therefore gives each one a temporary cache, which has links to the unmutated packages.
type buildCache string

// createBuildCache compiles the unmutated packages into a temporary cache. That takes longer
// than a few mutations do, so it returns the user's cache if -run selects some.
func createBuildCache(t *testing.T) buildCache {
	t.Helper()
	if flag.Lookup("test.run").Value.String() != "" {
		return ""
	}
	cache := buildCache(t.TempDir())
	if output, err := cache.newGoCommand(t, "list", "-export", "-deps", "-test", "./...").CombinedOutput(); err != nil {
		t.Fatalf("compile the unmutated packages: %v\n%s", err, output)
	}
	return cache
}

// cloneForTest returns a cache that has hard links to the files of c, and that is removed when t ends.
func (c buildCache) cloneForTest(t *testing.T) buildCache {
	t.Helper()
	if c == "" {
		return c
	}
	directory := t.TempDir()
	err := fs.WalkDir(os.DirFS(string(c)), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(directory, path), 0o700)
		}
		return os.Link(filepath.Join(string(c), path), filepath.Join(directory, path))
	})
	if err != nil {
		t.Fatal(err)
	}
	return buildCache(directory)
}

// newGoCommand returns a go command that runs in the module's root and uses c.
func (c buildCache) newGoCommand(t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir, command.Env = getModuleRoot(t), os.Environ()
	if c != "" {
		command.Env = append(command.Env, "GOCACHE="+string(c))
	}
	return command
}
