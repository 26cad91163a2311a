package mutation

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// SelectorVariable is the environment variable that names the active mutation of a CombinedBuild.
const SelectorVariable = "LEDGER_MUTATION"

// CombinedBuild compiles many mutations into one test binary per package. Each mutated
// function starts with a branch to its mutated body, which SelectorVariable enables.
type CombinedBuild struct {
	moduleRoot string
	// branches has the statements to insert, by file path and by the offset of a function body.
	branches map[string]map[int]string
}

// NewCombinedBuild returns a build without mutations.
func NewCombinedBuild(moduleRoot string) *CombinedBuild {
	return &CombinedBuild{moduleRoot, map[string]map[int]string{}}
}

// AddMutation reports whether it has added m. A mutation needs its own build if it changes anything
// but function bodies, or the set of packages that a file uses.
func (b *CombinedBuild) AddMutation(m Mutation) (isAdded bool, err error) {
	contents, err := m.ApplyEdits(b.moduleRoot)
	if err != nil {
		return false, err
	}
	changed := map[string]map[int]string{}
	for path, content := range contents {
		original, err := readSourceFile(path)
		if err != nil {
			return false, err
		}
		mutated, err := parseSourceFile(path, content)
		if err != nil || original.declarations != mutated.declarations || !maps.Equal(original.usedImports, mutated.usedImports) {
			return false, err
		}
		changed[path] = map[int]string{}
		maps.Copy(changed[path], b.branches[path])
		for index, function := range original.functions {
			if body := mutated.getText(mutated.functions[index].Body); body != original.getText(function.Body) {
				changed[path][original.getOffset(function.Body.Lbrace)+1] += original.formatBranch(m.Name, function.Type, body)
			}
		}
	}
	maps.Copy(b.branches, changed)
	return true, nil
}

// WriteOverlay writes the changed files to outputDirectory, and returns the argument of go test -overlay.
func (b *CombinedBuild) WriteOverlay(outputDirectory string) (string, error) {
	contents := map[string]string{}
	for path, branches := range b.branches {
		file, err := readSourceFile(path)
		if err != nil {
			return "", err
		}
		content := file.content
		for _, offset := range slices.Backward(slices.Sorted(maps.Keys(branches))) {
			content = content[:offset] + branches[offset] + content[offset:]
		}
		contents[path] = content
		contents[filepath.Join(filepath.Dir(path), "selected_mutation.go")] = fmt.Sprintf(
			"package %s\nimport \"os\"\nvar selectedMutation = os.Getenv(%q)\n", file.syntax.Name, SelectorVariable)
	}
	return writeOverlay(contents, outputDirectory)
}

type sourceFile struct {
	content   string
	syntax    *ast.File
	functions []*ast.FuncDecl
	// declarations is content without the bodies of functions.
	declarations string
	usedImports  map[string]bool
}

func readSourceFile(path string) (*sourceFile, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseSourceFile(path, string(content))
}

func parseSourceFile(path, content string) (*sourceFile, error) {
	syntax, err := parser.ParseFile(token.NewFileSet(), path, content, 0)
	if err != nil {
		return nil, err
	}
	file, offset := &sourceFile{content: content, syntax: syntax, usedImports: map[string]bool{}}, 0
	for _, declaration := range syntax.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Body != nil {
			file.functions = append(file.functions, function)
			file.declarations += content[offset:file.getOffset(function.Body.Pos())]
			offset = file.getOffset(function.Body.End())
		}
	}
	file.declarations += content[offset:]
	for _, imported := range syntax.Imports {
		name := filepath.Base(strings.TrimSuffix(strings.Trim(imported.Path.Value, `"`), "/v2"))
		if imported.Name != nil {
			name = imported.Name.Name
		}
		file.usedImports[name] = strings.Contains(content, name+".")
	}
	return file, nil
}

func (f *sourceFile) getOffset(position token.Pos) int { return int(position - f.syntax.FileStart) }

func (f *sourceFile) getText(node ast.Node) string {
	return f.content[f.getOffset(node.Pos()):f.getOffset(node.End())]
}

// formatBranch returns a statement that runs body instead of the function's own if mutationName is selected.
// The function literal declares the parameters and results again, so that := in body does not shadow them.
func (f *sourceFile) formatBranch(mutationName string, signature *ast.FuncType, body string) string {
	var parameters, arguments []string
	for _, field := range signature.Params.List {
		for _, name := range field.Names {
			argument := name.Name
			if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
				argument += "..."
			}
			if name.Name != "_" {
				parameters, arguments = append(parameters, name.Name+" "+f.getText(field.Type)), append(arguments, argument)
			}
		}
	}
	format, results := "\nif selectedMutation == %q { func(%s) %s %s(%s); return }\n", ""
	if signature.Results != nil {
		format, results = "\nif selectedMutation == %q { return func(%s) %s %s(%s) }\n", f.getText(signature.Results)
	}
	return fmt.Sprintf(format, mutationName, strings.Join(parameters, ", "), results, body, strings.Join(arguments, ", "))
}
