package jsontype

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"
)

// EachElement is the step of a path that selects every element of an array.
const EachElement = "[]"

var (
	pathPattern = regexp.MustCompile(`^(([^.\[\]]+|\[\])(\.[^.\[\]]+|\[\])*)?$`)
	stepPattern = regexp.MustCompile(`[^.\[\]]+|\[\]`)
)

// SplitPath returns the steps of a path such as "Items[].Price". The empty path, which selects the whole value, has none.
func SplitPath(path string) ([]string, error) {
	if !pathPattern.MatchString(path) {
		return nil, fmt.Errorf(`path %q is malformed, expected a form such as "Address.City" or "Items[].Price"`, path)
	}
	return stepPattern.FindAllString(path, -1), nil
}

// UnquoteScalar returns the content of a valid JSON string as encoding/json decodes it, and any other scalar unchanged.
func UnquoteScalar(scalar string) string {
	if !strings.HasPrefix(scalar, `"`) {
		return scalar
	}
	if !strings.Contains(scalar, `\`) && utf8.ValidString(scalar) {
		return scalar[1 : len(scalar)-1]
	}
	var content string
	_ = json.Unmarshal([]byte(scalar), &content) // scalar is valid.
	return content
}
