// Package mutation shows that the protocol's tests can fail. Each mutation is a
// plausible but wrong implementation of one step, and names the test that must
// catch it in every run. Mutations reach the compiler through go test -overlay only.
// A run of all mutations compiles them together: see CombinedBuild.
//
//	go test ./internal/lab/mutation -timeout 0 -args -mutate
//	go test ./internal/lab/mutation -run TestMutations/NAME -args -mutate -runs=20
//	go test ./internal/lab/mutation -timeout 0 -v -args -simulation-seeds=1000
//
// When a change to the library breaks a search text, update the mutation so that it
// removes the same step. When it adds a step that safety depends on, add a mutation.
package mutation

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Mutation is a fault, and the test that detects it.
type Mutation struct {
	Name string
	// Package is the directory of Test, relative to the module's root.
	Package, Test string
	Edits         []Edit
}

// Edit replaces the only occurrence of Search in the file at Path, which is relative to the module's root.
type Edit struct{ Path, Search, Replacement string }

// ApplyEdits returns the mutated content of each file, by absolute path.
func (m Mutation) ApplyEdits(moduleRoot string) (map[string]string, error) {
	contents := map[string]string{}
	for _, edit := range m.Edits {
		path := filepath.Join(moduleRoot, edit.Path)
		if _, isRead := contents[path]; !isRead {
			content, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			contents[path] = string(content)
		}
		if count := strings.Count(contents[path], edit.Search); count != 1 {
			return nil, fmt.Errorf("mutation %s: %s has %d occurrences of %q, expected 1", m.Name, edit.Path, count, edit.Search)
		}
		contents[path] = strings.Replace(contents[path], edit.Search, edit.Replacement, 1)
	}
	return contents, nil
}

// WriteOverlay writes the mutated files to outputDirectory, and returns the argument of go test -overlay.
func (m Mutation) WriteOverlay(moduleRoot, outputDirectory string) (string, error) {
	contents, err := m.ApplyEdits(moduleRoot)
	if err != nil {
		return "", err
	}
	return writeOverlay(contents, outputDirectory)
}

func writeOverlay(contents map[string]string, outputDirectory string) (string, error) {
	replacements := map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(outputDirectory, strconv.Itoa(len(replacements))+".go")
		if err := os.WriteFile(replacements[path], []byte(content), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
