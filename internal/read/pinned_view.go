package read

import (
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// PinView makes the session read from view, whatever its age, the keys whose intents view has. Only a commit can confirm those reads.
func (s *Session) PinView(view *partition.View) {
	sequence := s.reader.Partitions.GetSequence()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := &pin{view: view, loadedAt: sequence, settledAt: sequence}
	s.pinIndex.addPin(p)
	s.pins = append(s.pins, p)
}
