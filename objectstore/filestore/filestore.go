// Package filestore implements objectstore.Store on a directory of a local Unix
// file system. It is durable, and safe for concurrent use by several processes.
//
// An object is a file that holds exactly its body, and its ETag is the MD5 of
// the body. Invariants:
//
//   - An object's file is complete and synced before it gets its name, and is
//     never modified afterwards.
//   - Creation is link(2), which fails if the name exists. Replacement is
//     rename(2), after the removal of every other temporary file for that object and a
//     check of the condition. A writer whose file has been removed starts again.
//   - Every directory above a file is synced before the file gets its name.
//   - A call reports an object, or a condition that fails on it, only after
//     syncing its directory, because the writer may have died between rename and sync.
//
// No call holds a lock, so a paused process delays no other.
package filestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Store is an objectstore.Store in a directory.
type Store struct {
	root string
	// isRootSynced means that the proper ancestors of root have been synced.
	isRootSynced  atomic.Bool
	syncDirectory func(path string) error
	renameFile    func(oldPath, newPath string) error
	cleanupOnce   sync.Once
	putSlots      *semaphore.Weighted
}

var _ objectstore.Store = (*Store)(nil)

// OpenStore returns the Store in directory. The first PUT creates directory if
// it does not exist.
func OpenStore(directory string) (*Store, error) {
	root, err := filepath.Abs(directory)
	if err != nil {
		return nil, fmt.Errorf("open file store %q: %w", directory, err)
	}
	switch info, err := os.Stat(root); {
	case err == nil && !info.IsDir():
		return nil, fmt.Errorf("open file store %q: %w", directory, syscall.ENOTDIR)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("open file store: %w", err)
	}
	return &Store{root: root, syncDirectory: syncDirectory, renameFile: os.Rename, putSlots: semaphore.NewWeighted(maxActivePutCount)}, nil
}

// GetObject implements objectstore.Store.
func (s *Store) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	path, err := s.resolvePath(ctx, name)
	if err != nil {
		return objectstore.Object{}, err
	}
	if storehint.HasHint(ctx, storehint.ErasureEnd) {
		if err := s.discardUnfinishedPuts(); err != nil {
			return objectstore.Object{}, translateError("remove the temporary files of", s.root, err)
		}
	}
	object, err := readObject(path)
	if err == nil {
		err = s.syncDirectory(filepath.Dir(path))
	}
	if err != nil {
		return objectstore.Object{}, translateError("GET", path, err)
	}
	if object.ETag == cachedETag {
		return objectstore.Object{}, objectstore.ErrNotModified
	}
	return object, nil
}

// resolvePath validates ctx and name, and returns the path of name's file.
func (s *Store) resolvePath(ctx context.Context, name string) (string, error) {
	if err := ctx.Err(); err != nil {
		return "", err
	}
	if err := objectstore.ValidateName(name); err != nil {
		return "", err
	}
	return filepath.Join(s.root, escapeName(name)), nil
}

func readObject(path string) (objectstore.Object, error) {
	body, err := os.ReadFile(path)
	if isMissing(err) || errors.Is(err, syscall.EISDIR) {
		return objectstore.Object{}, objectstore.ErrNotFound
	}
	if err != nil {
		return objectstore.Object{}, err
	}
	return objectstore.Object{Body: body, ETag: objectstore.ComputeETag(body)}, nil
}

func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// permanentErrors are the system errors that a retry does not resolve.
var permanentErrors = []error{fs.ErrPermission, syscall.EROFS, syscall.ENAMETOOLONG, syscall.ENOTDIR, syscall.EISDIR}

func translateError(operation, path string, err error) error {
	if slices.ContainsFunc(permanentErrors, func(target error) bool { return errors.Is(err, target) }) {
		err = fmt.Errorf("%w: %w", objectstore.ErrRejected, err)
	}
	return fmt.Errorf("%s %q: %w", operation, path, err)
}
