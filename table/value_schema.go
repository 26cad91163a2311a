package table

import (
	"encoding/json"
	"fmt"
	"reflect"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
)

// WithSchemaVersion declares a version, from 1, of a table's values, and the members whose notation it has changed or that it has removed.
// Pass it once for each version that the table has had. Records store the highest one, and PutRecord never lowers it.
// A put over a record of a lower version discards the stored form of those members, instead of keeping it or failing with ErrSchemaMismatch.
//
// changedPaths are as in OnField. They can also have JSON names, which need no field, and "*" for every member of an object.
// Writes get ledger.ErrUpgradePending until the database's upgrade is finalized.
func WithSchemaVersion(version uint64, changedPaths ...string) Option {
	if version == 0 {
		panic("table: WithSchemaVersion: version is 0, expected at least 1")
	}
	var changes []recordvalue.Change
	for _, path := range changedPaths {
		steps, err := jsontype.SplitPath(path)
		if err != nil {
			panic(fmt.Sprintf("table: WithSchemaVersion: %v", err))
		}
		changes = append(changes, recordvalue.Change{Version: version, Path: steps})
	}
	return func(o *collectionOptions) {
		o.schemaVersion, o.schemaChanges = max(o.schemaVersion, version), append(o.schemaChanges, changes...)
		if len(changes) == 0 {
			o.pathlessVersion = max(o.pathlessVersion, version)
		}
	}
}

// mayHaveUnknownFields reports whether a put of goType can leave a part of the value unchanged.
// Another release may have stored more fields, elements or digits there.
func mayHaveUnknownFields(goType reflect.Type) bool {
	valueType := jsontype.NewType(goType)
	switch {
	case valueType.Go == reflect.TypeFor[time.Time]() || valueType.Go == reflect.TypeFor[json.RawMessage]():
		return false
	case valueType.HasOwnDecoder():
		return true
	case valueType.HasKind(reflect.Slice):
		return valueType.Go.Elem().Kind() != reflect.Uint8
	}
	return valueType.HasKind(reflect.Struct, reflect.Interface, reflect.Map, reflect.Array, reflect.Float32, reflect.Float64)
}

// newValueSchema returns the schema of version 0 for the values of a codec.
func newValueSchema[V any](values Codec[V]) *recordvalue.Schema {
	encodeValue := values.EncodeValue
	if _, isDefault := values.(JSONCodec[V]); isDefault {
		encodeValue = func(value V) ([]byte, error) { return marshalJSON(&value) } // The result is not stored, so it needs no round trip check.
	}
	// A record on which the codec panics must remain replaceable.
	return &recordvalue.Schema{
		Type: jsontype.NewType(reflect.TypeFor[V]()),
		ReencodeValue: func(stored string) (_ string, err error) {
			defer func() {
				if cause := recover(); cause != nil {
					err = fmt.Errorf("the codec panics: %v", cause)
				}
			}()
			value, err := values.DecodeValue([]byte(stored))
			if err != nil {
				return "", err
			}
			encoded, err := encodeValue(value)
			return string(encoded), err
		},
		HasEqualValue: func(first, second string) bool {
			defer func() { _ = recover() }()
			firstValue, firstErr := values.DecodeValue([]byte(first))
			secondValue, secondErr := values.DecodeValue([]byte(second))
			return firstErr == nil && secondErr == nil && reflect.DeepEqual(firstValue, secondValue)
		},
	}
}
