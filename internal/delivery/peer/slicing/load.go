package slicing

import "github.com/nuvola-fleet/ledger/internal/format/codec"

// Load is some calls for one head, of which one was for Key.
type Load struct {
	Key                          string
	ReadCount, NotificationCount float64
}

// AddLoad returns the calls of both, with the key of later.
func (l Load) AddLoad(later Load) Load {
	return Load{later.Key, l.ReadCount + later.ReadCount, l.NotificationCount + later.NotificationCount}
}

func (l Load) countCalls() float64 { return l.ReadCount + l.NotificationCount }

func sumLoads(loads []Load) (sum Load) {
	for _, load := range loads {
		sum = sum.AddLoad(load)
	}
	return sum
}

// PutLoad appends l, whose counts are integers.
func PutLoad(e *codec.Encoder, l Load) {
	e.PutString(l.Key)
	e.PutUint(uint64(l.ReadCount))
	e.PutUint(uint64(l.NotificationCount))
}

// GetLoad reads what PutLoad wrote.
func GetLoad(d *codec.Decoder) Load {
	return Load{d.GetString(), float64(d.GetUint()), float64(d.GetUint())}
}
