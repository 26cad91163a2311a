package filestore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// getTemporaryPrefix returns the start of the names of an object's temporary files. It does not depend
// on the root, which processes may reach by different paths. A collision only costs a repeated write.
func getTemporaryPrefix(name string) string { return fmt.Sprintf("%016x-", xxhash.Sum64String(name)) }

// removeTemporaryFiles removes those with namePrefix, except keptPath. None of them can become an object afterwards.
func (s *Store) removeTemporaryFiles(namePrefix, keptPath string) error {
	directory := filepath.Join(s.root, temporaryDirectoryName)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); strings.HasPrefix(entry.Name(), namePrefix) && path != keptPath {
			if removeErr := os.Remove(path); !isMissing(removeErr) {
				err = errors.Join(err, removeErr)
			}
		}
	}
	return err
}

// discardUnfinishedPuts durably removes every temporary file.
func (s *Store) discardUnfinishedPuts() error {
	err := s.removeTemporaryFiles("", "")
	if isMissing(err) {
		return nil
	}
	return errors.Join(err, s.syncDirectory(filepath.Join(s.root, temporaryDirectoryName)))
}

// removeExpiredFiles ignores errors, because the next process repeats it.
func removeExpiredFiles(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > maxTemporaryFileAge {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}
