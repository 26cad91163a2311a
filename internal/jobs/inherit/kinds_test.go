package inherit

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

func TestEveryKindHasAllRules(t *testing.T) {
	for _, kind := range Kinds {
		if kind.Load == 0 || kind.Standby == 0 || kind.Erasure == 0 {
			t.Errorf("kind=%+v, expected a rule for a load, a standby and an erasure", kind)
		}
		if hasCarrier := kind.carrier != nil; hasCarrier != (kind.Load == Inherited) || hasCarrier != (kind.Standby == Inherited) {
			t.Errorf("kind=%+v, expected a carrier exactly if both copies inherit it", kind)
		}
	}
}

func TestEveryFixedNameHasEnvelope(t *testing.T) {
	for name, envelope := range ListFixedNames(storeio.NewNames(storeio.DatabaseID{})) {
		if envelope == 0 {
			t.Errorf("the row of %q has no Envelope, which the verification needs", name)
		}
	}
}

func requireObjectKind(t *testing.T, source, name string) {
	t.Helper()
	if _, isFound := FindObjectKind(name); !isFound {
		t.Errorf("%s has the object %q, expected a row of Kinds that says what copies and erasures do with it", source, name)
	}
}

func TestEveryObjectNameHasKind(t *testing.T) {
	names := reflect.ValueOf(storeio.NewNames(storeio.DatabaseID{}))
	for method, value := range names.Methods() {
		// The objects under those two prefixes have several kinds.
		if !strings.HasPrefix(method.Name, "Get") || method.Name == "GetDatabasePrefix" || method.Name == "GetStandbyPrefix" || value.Type().Out(0).Kind() != reflect.String {
			continue
		}
		var arguments []reflect.Value
		for parameter := range value.Type().Ins() {
			arguments = append(arguments, reflect.Zero(parameter))
		}
		requireObjectKind(t, "storeio.Names."+method.Name, value.Call(arguments)[0].String())
	}
}

func TestEveryDocumentedObjectHasKind(t *testing.T) {
	page, err := os.ReadFile("../../../docs/internals/storage-format.md")
	_, table, _ := strings.Cut(string(page), "\n## Objects\n")
	table, _, _ = strings.Cut(table, "\n## ")
	rows := regexp.MustCompile("(?m)^\\| `([^`]+)`").FindAllStringSubmatch(table, -1)
	if err != nil || len(rows) < 30 {
		t.Fatalf("err=%v rowCount=%d, expected the table of objects", err, len(rows))
	}
	for _, row := range rows {
		requireObjectKind(t, "storage-format.md", strings.NewReplacer("DB", "0123456789abcdef", "SCRATCH", "0123456789abcdee").Replace(row[1]))
	}
}

// requireListedNames compares expected with the names that getList returns for all kinds.
func requireListedNames(t *testing.T, expected []string, getList func(Kind) string) {
	t.Helper()
	var listed []string
	for _, kind := range Kinds {
		listed = append(listed, strings.Fields(getList(kind))...)
	}
	for _, name := range slices.Concat(expected, listed) {
		if isDeclared, isListed := slices.Contains(expected, name), slices.Contains(listed, name); isDeclared != isListed {
			t.Errorf("%s: isDeclared=%t isListed=%t, expected a row of Kinds exactly for what package head declares", name, isDeclared, isListed)
		}
	}
}

func TestEveryHeadFieldHasKind(t *testing.T) {
	var fields []string
	for _, field := range reflect.VisibleFields(reflect.TypeFor[head.Head]()) {
		if field.IsExported() && !field.Anonymous {
			fields = append(fields, field.Name)
		}
	}
	requireListedNames(t, fields, func(kind Kind) string { return kind.HeadFields })
}

func TestEveryFenceHasKind(t *testing.T) {
	paths, _ := filepath.Glob("../../format/head/*.go") // The pattern is valid.
	var functions []string
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Name.IsExported() && function.Type.Results.NumFields() == 1 {
				if result, isName := function.Type.Results.List[0].Type.(*ast.Ident); isName && result.Name == "Fence" {
					functions = append(functions, function.Name.Name)
				}
			}
		}
	}
	requireListedNames(t, functions, func(kind Kind) string { return kind.Fences })
}
