package ledger_test

import (
	"go/ast"
	"go/build"
	"go/doc"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

func listDocumentedDeclarations(t *testing.T, sources *build.Package) (declarations []ast.Decl) {
	positions := token.NewFileSet()
	var files []*ast.File
	for _, name := range sources.GoFiles {
		file, err := parser.ParseFile(positions, filepath.Join(sources.Dir, name), nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	reference, err := doc.NewFromFiles(positions, files, sources.Name)
	if err != nil {
		t.Fatal(err)
	}
	values, functions := slices.Concat(reference.Consts, reference.Vars), reference.Funcs
	for _, exported := range reference.Types {
		declarations = append(declarations, exported.Decl)
		values, functions = slices.Concat(values, exported.Consts, exported.Vars), slices.Concat(functions, exported.Funcs, exported.Methods)
	}
	for _, value := range values {
		declarations = append(declarations, value.Decl)
	}
	for _, function := range functions {
		declarations = append(declarations, function.Decl)
	}
	return declarations
}

// The API reference shows exported declarations, and applications cannot import what is internal.
func TestExportedDeclarationsNameNoInternalTypeOrConstant(t *testing.T) {
	for _, directory := range []string{".", "admin", "ledgertest", "table", "tuple"} {
		sources, err := build.ImportDir(directory, 0)
		if err != nil {
			t.Fatal(err)
		}
		isInternal := map[string]bool{}
		for _, importPath := range sources.Imports {
			isInternal[path.Base(importPath)] = strings.Contains(importPath, "/internal/")
		}
		for _, declaration := range listDocumentedDeclarations(t, sources) {
			ast.Inspect(declaration, func(node ast.Node) bool {
				if selector, isSelector := node.(*ast.SelectorExpr); isSelector {
					// A sentinel error is one value in all layers, so it is declared in the lowest.
					qualifier, isQualified := selector.X.(*ast.Ident)
					if isQualified && isInternal[qualifier.Name] && !strings.HasPrefix(selector.Sel.Name, "Err") {
						t.Errorf("package %s: an exported declaration names %s.%s", sources.Name, qualifier, selector.Sel)
					}
				}
				return true
			})
		}
	}
}

// The public limits are literals, so that the API reference shows their values.
func TestPublicLimitsEqualEnforcedLimits(t *testing.T) {
	for name, limits := range map[string]struct{ public, enforced int }{
		"MaxValueSize":           {ledger.MaxValueSize, txn.MaxValueSize},
		"MaxMergeSize":           {ledger.MaxMergeSize, head.MaxMergeSize},
		"MaxTransactionRanges":   {ledger.MaxTransactionRanges, txn.MaxDeletedRangeCount},
		"MaxTransactionKeys":     {ledger.MaxTransactionKeys, txn.MaxKeyCount},
		"MaxTransactionSize":     {ledger.MaxTransactionSize, txn.MaxSize},
		"MaxTransactionReads":    {ledger.MaxTransactionReads, txn.MaxReadCount},
		"MaxTransactionReadSize": {ledger.MaxTransactionReadSize, txn.MaxReadSize},
		"MaxPageSize":            {ledger.MaxPageSize, read.MaxPageSize},
		"MaxJobIDSize":           {ledger.MaxJobIDSize, jobs.MaxIDSize},
		"AppendSuffixSize":       {ledger.AppendSuffixSize, head.AppendSuffixSize},
	} {
		if limits.public != limits.enforced {
			t.Errorf("%s=%d, expected %d", name, limits.public, limits.enforced)
		}
	}
}
