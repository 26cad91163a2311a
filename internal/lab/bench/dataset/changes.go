package dataset

import (
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"

	"github.com/nuvola-fleet/ledger"
)

// inverseMultiplier reverses the multiplication in GetOrgPrefix.
var inverseMultiplier = new(big.Int).ModInverse(new(big.Int).SetUint64(indexMultiplier), big.NewInt(1<<32)).Uint64()

// ParseChange checks a write of a publish with raw keys, and returns the publish's ID and which of its writes that is.
func (d *Dataset) ParseChange(change ledger.Entry) (id ID, partName string, err error) {
	partName, key := parseKey(change.Key)
	code, _ := strconv.ParseUint(key.Org, 16, 32) // After an error, no case of an org matches.
	org := int(uint32(code*inverseMultiplier)) - 1
	channel, _ := strconv.ParseInt(key.Name, 16, 32)
	switch {
	case strings.HasPrefix(change.Key, slugPrefix):
		id, err = ParseID(change.Value)
	case change.Key == GetPointerKey(org, int(channel)):
		id, err = d.ParsePointer(change.Value, org, int(channel))
	case strings.HasPrefix(change.Key, GetEventPrefix(org)):
		id, err = d.ParseEvent(change.Value, org)
	case strings.HasPrefix(change.Key, GetConfigPrefix(org)):
		id, err = ParseID([]byte(key.Name))
		err = errors.Join(err, d.CheckValue(change.Key, change.Value, ConfigSize))
	default:
		err = fmt.Errorf("no publish writes key %q", change.Key)
	}
	return id, partName, err
}
