package doctest

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// relativeLinkPattern captures the path and the anchor of a link without a URL scheme.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
)

// listManualPages returns the paths of all pages under docs, relative to the repository.
func listManualPages(t *testing.T) (pagePaths []string) {
	for _, pattern := range []string{"docs/*.md", "docs/*/*.md"} {
		matches, err := fs.Glob(os.DirFS(repositoryRoot), pattern)
		if err != nil || len(matches) == 0 {
			t.Fatalf("pattern=%s err=%v, expected some pages", pattern, err)
		}
		pagePaths = append(pagePaths, matches...)
	}
	return pagePaths
}

// findOutsideBlocks returns the submatches of pattern in the page, without those in fenced blocks.
func findOutsideBlocks(t *testing.T, pagePath string, pattern *regexp.Regexp) [][]string {
	return pattern.FindAllStringSubmatch(blockPattern.ReplaceAllString(readRepositoryFile(t, pagePath), ""), -1)
}

func hasAnchor(t *testing.T, pagePath, anchor string) bool {
	return slices.ContainsFunc(findOutsideBlocks(t, pagePath, headingPattern), func(heading []string) bool {
		return anchor == strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
	})
}

func TestManualLinksResolve(t *testing.T) {
	journalPaths, err := fs.Glob(os.DirFS(repositoryRoot), "journal/*.md")
	if err != nil || len(journalPaths) == 0 {
		t.Fatalf("err=%v, expected some journal pages", err)
	}
	for _, pagePath := range slices.Concat(listManualPages(t), journalPaths, []string{"README.md", "CHANGELOG.md"}) {
		for _, link := range findOutsideBlocks(t, pagePath, relativeLinkPattern) {
			targetPath, anchor := pagePath, link[2]
			if link[1] != "" {
				targetPath = path.Join(path.Dir(pagePath), link[1])
			}
			if _, err := fs.Stat(os.DirFS(repositoryRoot), targetPath); err != nil {
				t.Errorf("%s has a broken link: %v", pagePath, err)
			} else if anchor != "" && !hasAnchor(t, targetPath, anchor) {
				t.Errorf("%s has a broken link: %s has no heading #%s", pagePath, targetPath, anchor)
			}
		}
	}
}

func TestManualIndexListsEveryPage(t *testing.T) {
	const indexPath = "docs/README.md"
	index := readRepositoryFile(t, indexPath)
	for _, pagePath := range listManualPages(t) {
		if pagePath != indexPath && !strings.Contains(index, "]("+strings.TrimPrefix(pagePath, "docs/")+")") {
			t.Errorf("%s has no link to %s", indexPath, pagePath)
		}
	}
}
