package indexfield

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
)

// occurrences is the JSON values that encoding/json decodes into one Go variable, in order. There are several if an object repeats a member.
//
// A null in it may or may not reset the variable: it resets a pointer, and leaves a string or a struct unchanged. A Definition does
// not say which, so that a program can change one into the other. A result that depends on it is errAmbiguous.
// The zero gjson.Result is a null that marks where the parent of the variable may have been reset.
type occurrences []gjson.Result

var errAmbiguous = errors.New("the JSON repeats a member, and Go types differ in how they combine its values; write each member once")

// getLast returns null if o is empty.
func (o occurrences) getLast() (last gjson.Result) {
	if len(o) > 0 {
		last = o[len(o)-1]
	}
	return last
}

// visitPath calls visit with each variable at path in values: exactly once, unless path has a multivalued step.
func visitPath(values occurrences, path []step, visit func(occurrences) error) error {
	for position, s := range path {
		for _, value := range values {
			if value.Type != gjson.Null && (value.Type != gjson.JSON || value.IsArray() != (s.kind == stepEachElement)) {
				return fmt.Errorf("the JSON value before the step %s%s is of another kind", s.kind, s.name)
			}
		}
		if !s.isMultivalued() {
			values = values.selectMember(s)
			continue
		}
		children, err := values.listChildren(s)
		for _, child := range children {
			if err := visitPath(child, path[position+1:], visit); err != nil {
				return err
			}
		}
		return err
	}
	return visit(values)
}

// selectMember returns the occurrences of the struct field or map element s in the objects o.
func (o occurrences) selectMember(s step) (members occurrences) {
	for _, object := range o {
		// A repeated object is merged into a struct or a map, but replaces the content of an interface.
		if len(members) > 0 && (object.Type == gjson.Null || s.kind != stepField) {
			members = append(members, gjson.Result{})
		}
		if object.Type == gjson.Null {
			continue
		}
		for name, member := range object.ForEach {
			if !s.matchesName(jsontype.UnquoteScalar(name.Raw)) {
				continue
			}
			if s.kind != stepField {
				members = members[:0] // Each occurrence of a map element starts from the zero value.
			}
			members = append(members, member)
		}
	}
	return members
}

func (s step) matchesName(name string) bool {
	if s.kind == stepIntegerKey {
		number, err := tupletext.ParseElement(name, "integer")
		return err == nil && fmt.Sprint(number) == s.name
	}
	return name == s.name || s.kind == stepField && strings.EqualFold(name, s.name)
}

// listChildren returns the occurrences of each element or key that the multivalued step s selects in o.
func (o occurrences) listChildren(s step) ([]occurrences, error) {
	switch last := o.getLast(); {
	case s.length > 0:
		return o.listElements(s.length), nil
	case !last.Exists() && slices.ContainsFunc(o, hasChildren): // The parent may have been reset.
		return nil, errAmbiguous
	case last.Type == gjson.Null:
		return nil, nil
	case s.kind == stepEachElement:
		return o.listElements(int(last.Get("#").Int())), nil
	}
	return o.listMapKeys()
}

func hasChildren(value gjson.Result) bool {
	return len(value.Map()) > 0 || value.IsArray() && len(value.Array()) > 0
}

// listElements returns the occurrences of the first count elements of the arrays o.
func (o occurrences) listElements(count int) []occurrences {
	elements := make([]occurrences, count)
	// finalCount is the count of elements that the last occurrence writes.
	finalCount := 0
	for _, array := range o {
		written := array.Array()
		finalCount = min(len(written), count)
		for index, element := range written[:finalCount] {
			if len(elements[index]) > 0 { // The decoder may reuse the element of an earlier array.
				elements[index] = append(elements[index], gjson.Result{})
			}
			elements[index] = append(elements[index], element)
		}
	}
	for index := finalCount; index < count; index++ {
		if o.getLast().Type != gjson.Null {
			elements[index] = nil
		}
		elements[index] = append(elements[index], gjson.Result{})
	}
	return elements
}

// listMapKeys returns the keys of the last of the objects o, which is not null.
func (o occurrences) listMapKeys() (keys []occurrences, err error) {
	isInLast := map[string]bool{}
	for name := range o.getLast().ForEach {
		keys, isInLast[name.Raw] = append(keys, occurrences{name}), true
	}
	for _, object := range o[:len(o)-1] {
		for name := range object.ForEach {
			if object.Type != gjson.Null && !isInLast[name.Raw] {
				return nil, errAmbiguous
			}
		}
	}
	return keys, nil
}
