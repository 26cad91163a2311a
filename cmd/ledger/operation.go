package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

// operationKind is the field "op" of a line of ledger commit.
type operationKind string

const (
	operationPut           operationKind = "put"
	operationInsert        operationKind = "insert"
	operationDelete        operationKind = "delete"
	operationAdd           operationKind = "add"
	operationAppend        operationKind = "append"
	operationCompareAndSet operationKind = "compare-and-set"
)

func parseOperationKind(text string) operationKind {
	return operationKind(strings.ReplaceAll(strings.ToLower(strings.TrimSpace(text)), "_", "-"))
}

// operation is one write of a transaction.
type operation struct {
	kind operationKind
	// key is the prefix of an append.
	key, value, expected    string
	delta, minimum, maximum int64
	// target is nil for a raw key. Otherwise key only identifies it.
	target *recordTarget
}

func newOperation(kind operationKind) operation {
	return operation{kind: kind, minimum: math.MinInt64, maximum: math.MaxInt64}
}

// validateFields finds errors before the database is opened, which would create it.
func (o operation) validateFields() error {
	maxKeySize := ledger.MaxKeySize
	if o.kind == operationAppend {
		maxKeySize -= ledger.AppendSuffixSize
	}
	switch {
	case o.key == "":
		return errors.New("the key is empty")
	case len(o.key) > maxKeySize:
		return fmt.Errorf("the key has %d bytes, the limit is %d", len(o.key), maxKeySize)
	case len(o.value) > ledger.MaxValueSize:
		return fmt.Errorf("the value is larger than the limit of %d bytes", ledger.MaxValueSize)
	case o.minimum > o.maximum:
		return fmt.Errorf("min %d is above max %d", o.minimum, o.maximum)
	}
	return nil
}

func (o operation) addToTransaction(tx *ledger.Tx) error {
	if o.target != nil {
		return o.target.addToTransaction(tx, o)
	}
	switch o.kind {
	case operationPut:
		tx.PutValue(o.key, []byte(o.value))
	case operationInsert:
		tx.InsertValue(o.key, []byte(o.value))
	case operationDelete:
		tx.DeleteValue(o.key)
	case operationAdd:
		tx.AddBoundedValue(o.key, o.delta, o.minimum, o.maximum)
	case operationAppend:
		tx.AppendValue(o.key, []byte(o.value))
	case operationCompareAndSet:
		tx.CompareAndSetValue(o.key, []byte(o.expected), []byte(o.value))
	}
	return nil
}

// encodeOperations identifies a transaction however its input was spelled. Idempotency
// records store a digest of the result, so the encoding must not change.
func encodeOperations(operations []operation) (encoded []byte) {
	for _, o := range operations {
		if o.target != nil {
			encoded = append(encoded, "table "...)
		}
		for _, field := range []string{string(o.kind), o.key, o.value, o.expected} {
			encoded = fmt.Appendf(encoded, "%d:%s", len(field), field)
		}
		if o.kind == operationAdd {
			encoded = fmt.Appendf(encoded, "%d,%d,%d;", o.delta, o.minimum, o.maximum)
		}
	}
	return encoded
}

// operationParser is a pointer to one line of a transaction.
type operationParser[Line any] interface {
	*Line
	parseOperation() (operation, error)
}

func readOperations(input io.Reader) ([]operation, error) {
	return readTransaction[operationLine](input)
}

// readTransaction reads one transaction. It stops at the first line that is invalid or exceeds a limit.
func readTransaction[Line any, Parser operationParser[Line]](input io.Reader) (operations []operation, err error) {
	size := 0
	err = jsonl.ReadLines(input, func(line *Line) error {
		parsed, err := Parser(line).parseOperation()
		if err != nil {
			return err
		}
		operations = append(operations, parsed)
		size += len(parsed.key) + len(parsed.value) + len(parsed.expected)
		if len(operations) > ledger.MaxTransactionKeys || size > ledger.MaxTransactionSize {
			return fmt.Errorf("a transaction has at most %d operations and %d bytes; use ledger import for more",
				ledger.MaxTransactionKeys, ledger.MaxTransactionSize)
		}
		return parsed.validateFields()
	})
	if err == nil && len(operations) == 0 {
		return nil, errors.New("the input has no operations")
	}
	return operations, err
}

// operationLine is one line of the input of ledger commit.
type operationLine struct {
	Op string `json:"op"`
	keyFields
	Value          *string     `json:"value"`
	ValueBase64    []byte      `json:"value_base64"`
	Expected       *string     `json:"expected"`
	ExpectedBase64 []byte      `json:"expected_base64"`
	Delta          json.Number `json:"delta"`
	Min            json.Number `json:"min"`
	Max            json.Number `json:"max"`
}

// CheckNullField refuses a null condition, which would otherwise make the write unconditional.
func (*operationLine) CheckNullField(name string) error {
	if strings.EqualFold(name, "expected") || strings.EqualFold(name, "expected_base64") {
		return fmt.Errorf(`field %q is null; omit it, or use "op":"insert" to require that the key is absent`, name)
	}
	return refuseNullField(name, "min", "max")
}

func refuseNullField(name string, integerNames ...string) error {
	if slices.Contains(integerNames, strings.ToLower(name)) {
		return fmt.Errorf("field %q is null; give an integer, or omit it for no bound", name)
	}
	return nil
}

func (l *operationLine) parseOperation() (operation, error) {
	parsed := newOperation(parseOperationKind(l.Op))
	var keyErr, fieldErr error
	parsed.key, keyErr = jsonl.DecodeBytes("key", l.Key, l.KeyBase64)
	hasValue := l.Value != nil || l.ValueBase64 != nil
	switch parsed.kind {
	case operationPut, operationInsert, operationAppend, operationCompareAndSet:
		parsed.value, fieldErr = jsonl.DecodeBytes("value", l.Value, l.ValueBase64)
	case operationAdd:
		if l.Delta == "" && l.Value != nil && l.ValueBase64 == nil {
			l.Delta, hasValue = json.Number(*l.Value), false
		}
		fieldErr = cmp.Or(
			requireFields(`"delta"`, l.Delta != "", true), requireFields(`"value" with "delta"`, hasValue, false),
			parseInteger("delta", l.Delta, &parsed.delta), parseInteger("min", l.Min, &parsed.minimum), parseInteger("max", l.Max, &parsed.maximum),
		)
	case operationDelete:
		fieldErr = requireFields(`"value"`, hasValue, false)
	default:
		return parsed, fmt.Errorf(`field "op" is %.40q, expected put, insert, delete, add, append or compare-and-set`, l.Op)
	}
	expectedErr := requireFields(`"expected"`, l.Expected != nil || l.ExpectedBase64 != nil, false)
	if parsed.kind == operationCompareAndSet {
		parsed.expected, expectedErr = jsonl.DecodeBytes("expected", l.Expected, l.ExpectedBase64)
	}
	if err := cmp.Or(keyErr, fieldErr, expectedErr,
		requireFields(`"delta", "min" or "max"`, parsed.kind != operationAdd && l.Delta+l.Min+l.Max != "", false),
	); err != nil {
		return parsed, fmt.Errorf("%s: %w", parsed.kind, err)
	}
	return parsed, nil
}

func requireFields(names string, isPresent, isExpected bool) error {
	switch {
	case isPresent && !isExpected:
		return fmt.Errorf("unexpected field %s", names)
	case isExpected && !isPresent:
		return fmt.Errorf("field %s is missing", names)
	}
	return nil
}

// parseInteger leaves destination unchanged if the field is absent.
func parseInteger(name string, text json.Number, destination *int64) (err error) {
	if text == "" {
		return nil
	}
	if *destination, err = strconv.ParseInt(string(text), 10, 64); err != nil {
		return fmt.Errorf("field %q is %.40q, expected a decimal 64-bit integer", name, text)
	}
	return nil
}
