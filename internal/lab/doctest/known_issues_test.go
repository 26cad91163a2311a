package doctest

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func findNames(pattern *regexp.Regexp, text string) (names []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	return names
}

func TestKnownIssuesAreTheExpectedFailures(t *testing.T) {
	module, mark := os.DirFS("../../.."), regexp.MustCompile(`knownbug\.ExpectFailure\([\w.]+, "([\w-]+)"\)`)
	var expected []string
	err := fs.WalkDir(module, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(module, path)
		expected = append(expected, findNames(mark, string(source))...)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	link := regexp.MustCompile(`journal/bug-([\w-]+)\.md\)`)
	listed := findNames(link, readRepositoryFile(t, "docs/known-issues.md"))
	slices.Sort(listed)
	slices.Sort(expected)
	if expected = slices.Compact(expected); !slices.Equal(listed, expected) {
		t.Errorf("docs/known-issues.md lists the bugs %q, expected those of the expected failures, %q", listed, expected)
	}
	for _, name := range findNames(link, readRepositoryFile(t, "README.md")) {
		if !slices.Contains(expected, name) {
			t.Errorf("README.md lists the bug %q, which has no expected failure", name)
		}
	}
}
