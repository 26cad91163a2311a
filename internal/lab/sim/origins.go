package sim

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/checker"
)

// objectOrigin is the last PUT of an object that took effect.
type objectOrigin struct {
	writer   *process
	storedAt time.Time
}

func (p *process) recordOrigin(name string) {
	s := p.simulation
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.origins == nil {
		s.origins = map[string]objectOrigin{}
	}
	s.origins[name] = objectOrigin{p, time.Now()}
}

// addOrigins appends to each violation the origin of the object that it quotes, because a failed seed may not replay.
func (s *simulation) addOrigins(violations []checker.Violation) []checker.Violation {
	for index := range violations {
		message := &violations[index].Message
		for name, origin := range s.origins {
			if !strings.Contains(*message, strconv.Quote(name)) {
				continue
			}
			*message += fmt.Sprintf("; %v last wrote the object at %v", origin.writer, origin.storedAt.Sub(s.startTime))
			if killedAt := origin.writer.killedAt; !killedAt.IsZero() {
				*message += fmt.Sprintf(" and was killed at %v", killedAt.Sub(s.startTime))
			}
		}
	}
	return violations
}
