package engine

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// KeyText is the readable form of an internal key.
type KeyText struct {
	// Collection names a table, log, counter or index, or is "". It contains no application data.
	Collection string
	// Key is the remainder, which is safe in a terminal.
	Key string
}

func (k KeyText) String() string { return strings.TrimSpace(k.Collection + " " + k.Key) }

// KeyDecoder knows the keys of keyrange.TableNamespace.
type KeyDecoder interface {
	// DescribeKey sends no request. It shows an index by its ID unless e has cached the schema.
	DescribeKey(e *Engine, key string) KeyText
	// CacheSchema loads the current schema into the cache of e.
	CacheSchema(ctx context.Context, e *Engine) error
}

// TableKeyDecoder is set during the initialization of package table. It is nil in a program without that package.
var TableKeyDecoder KeyDecoder

// DescribeKey accepts any internal key, and any prefix of one.
func (e *Engine) DescribeKey(key string) KeyText {
	switch userKey, isUserKey := strings.CutPrefix(key, keyrange.UserNamespace); {
	case key == "":
		return KeyText{Key: "the first key"}
	case isUserKey:
		return KeyText{Key: strconv.Quote(userKey)}
	case strings.HasPrefix(key, keyrange.TableNamespace) && TableKeyDecoder != nil:
		return TableKeyDecoder.DescribeKey(e, key)
	}
	return KeyText{Key: "internal key " + strconv.Quote(key)}
}

// GetPartitionID returns the hexadecimal ID of the head at start, which object names have too.
func GetPartitionID(start string) string { return fmt.Sprintf("%x", head.GetID(start)) }
