package transfer

import (
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// maxMetadataSize bounds the memory for the parts of one input that an import holds instead of streaming them.
const maxMetadataSize = 256 << 20

// MemoryBudget counts that memory, because a small compressed input can have any count of lines. The zero value has used none.
type MemoryBudget struct{ usedSize int }

// ReserveMemory returns ErrTooLarge if size more bytes exceed the budget.
func (b *MemoryBudget) ReserveMemory(size int) error {
	if b.usedSize += size; b.usedSize > maxMetadataSize {
		return fmt.Errorf("%w: the metadata of the export needs more than %d bytes of memory", failure.ErrTooLarge, maxMetadataSize)
	}
	return nil
}

// ReleaseMemory reverses ReserveMemory.
func (b *MemoryBudget) ReleaseMemory(size int) { b.usedSize -= size }

// GetUsedSize returns the reserved bytes.
func (b *MemoryBudget) GetUsedSize() int { return b.usedSize }
