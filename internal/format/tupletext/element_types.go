package tupletext

import "strings"

// CutElementTypes splits a stored key type or index definition, which starts as "(string, integer) ".
func CutElementTypes(definition string) (types []string, rest string) {
	list, rest, _ := strings.Cut(strings.TrimPrefix(definition, "("), ") ")
	return strings.Fields(strings.ReplaceAll(list, ",", "")), rest
}
