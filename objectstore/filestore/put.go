package filestore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	// temporaryDirectoryName is not a valid object name, so listings omit it.
	temporaryDirectoryName = "+tmp"
	// maxTemporaryFileAge is the age at which a temporary file counts as left by
	// a dead process. If its writer is only paused, it writes the file again.
	maxTemporaryFileAge = time.Hour
	// A PUT in a system call takes a thread, and the runtime ends a process that has 10,000.
	maxActivePutCount = 128
	// The umask restricts both modes.
	fileMode      = 0o666
	directoryMode = 0o777
)

var errTemporaryFileRemoved = errors.New("another writer or an erasure has removed the temporary file")

// PutObject implements objectstore.Store.
func (s *Store) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	path, err := s.resolvePath(ctx, name)
	if err != nil {
		return objectstore.NoETag, err
	}
	if err := s.putSlots.Acquire(ctx, 1); err != nil {
		return objectstore.NoETag, translateError("PUT", path, err)
	}
	defer s.putSlots.Release(1)
	for err = errTemporaryFileRemoved; errors.Is(err, errTemporaryFileRemoved); {
		if err = ctx.Err(); err == nil {
			err = s.writeObject(name, path, body, expectedETag)
		}
	}
	if err == nil || errors.Is(err, objectstore.ErrPreconditionFailed) {
		// An If-Match can fail because the directory is missing.
		if syncErr := s.syncDirectory(filepath.Dir(path)); syncErr != nil && (err == nil || !isMissing(syncErr)) {
			// Never ErrRejected, which would mean that the PUT was not applied.
			return objectstore.NoETag, fmt.Errorf("PUT %q: sync the directory: %w", path, syncErr)
		}
	}
	if err != nil {
		return objectstore.NoETag, translateError("PUT", path, err)
	}
	return objectstore.ComputeETag(body), nil
}

func (s *Store) writeObject(name, path string, body []byte, expectedETag objectstore.ETag) error {
	// This check only saves the write and sync of a PUT that has already lost.
	if err := checkETag(path, expectedETag); err != nil {
		return err
	}
	temporaryDirectory := filepath.Join(s.root, temporaryDirectoryName)
	if err := os.MkdirAll(temporaryDirectory, directoryMode); err != nil {
		return err
	}
	s.cleanupOnce.Do(func() { removeExpiredFiles(temporaryDirectory) })
	temporaryPath := filepath.Join(temporaryDirectory, getTemporaryPrefix(name)+rand.Text())
	defer os.Remove(temporaryPath)
	err := writeSyncedFile(temporaryPath, body)
	if err != nil {
		return err
	}
	if expectedETag == objectstore.NoETag {
		err = s.createObject(temporaryPath, path)
	} else {
		err = s.replaceObject(name, temporaryPath, path, expectedETag)
	}
	if errors.Is(err, fs.ErrNotExist) {
		if _, statErr := os.Stat(temporaryPath); isMissing(statErr) {
			return errTemporaryFileRemoved
		}
	}
	return err
}

func checkETag(path string, expectedETag objectstore.ETag) error {
	object, err := readObject(path)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	if object.ETag != expectedETag {
		return objectstore.ErrPreconditionFailed
	}
	return nil
}

func writeSyncedFile(path string, body []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	_, err = file.Write(body)
	return errors.Join(err, file.Sync(), file.Close())
}

func (s *Store) createObject(temporaryPath, path string) error {
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	if err := s.syncAncestors(directory); err != nil {
		return err
	}
	err := os.Link(temporaryPath, path)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return fmt.Errorf("the name is a directory prefix of another name: %w", syscall.EISDIR)
	}
	return objectstore.ErrPreconditionFailed
}

// syncAncestors includes directories that already existed: their creator may not have synced them yet.
func (s *Store) syncAncestors(directory string) error {
	for directory != filepath.Dir(directory) && (directory != s.root || !s.isRootSynced.Load()) {
		directory = filepath.Dir(directory)
		// Nothing was created in a directory that this user may not open, or on a read-only file system.
		err := s.syncDirectory(directory)
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
			return err
		}
	}
	s.isRootSynced.Store(true)
	return nil
}

// replaceObject needs no lock. Of two writers, the one that lists the temporary files later
// either removes the other's file before its rename, or sees the result of that rename in its last check.
func (s *Store) replaceObject(name, temporaryPath, path string, expectedETag objectstore.ETag) error {
	// A writer that has already lost must not make others start again.
	if _, err := os.Stat(temporaryPath); err != nil {
		return err
	}
	if err := checkETag(path, expectedETag); err != nil {
		return err
	}
	if err := s.removeTemporaryFiles(getTemporaryPrefix(name), temporaryPath); err != nil {
		return err
	}
	if err := checkETag(path, expectedETag); err != nil {
		return err
	}
	return s.renameFile(temporaryPath, path)
}
