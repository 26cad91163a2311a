package table_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestManualSnippetsAreInExamples(t *testing.T) {
	normalizeSpace := func(text string) string { return strings.Join(strings.Fields(text), " ") }
	readFile := func(path string) string { return string(requireResult(os.ReadFile(path))(t)) }
	manual := readFile("../docs/data-modelling.md") + readFile("../docs/indexes.md") + readFile("../docs/counts.md")
	examples := normalizeSpace(readFile("example_test.go") + readFile("example_count_test.go"))
	snippets := regexp.MustCompile("(?s)```go\\s(.*?)```").FindAllStringSubmatch(manual, -1)
	if len(snippets) == 0 {
		t.Fatal("the manual has no Go snippet")
	}
	for _, snippet := range snippets {
		if !strings.Contains(examples, normalizeSpace(snippet[1])) {
			t.Errorf("the examples lack this snippet:\n%s", snippet[1])
		}
	}
}
