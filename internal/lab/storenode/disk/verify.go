package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"golang.org/x/sync/errgroup"
)

// verificationConcurrency is the number of files that verifyFiles reads at once.
const verificationConcurrency = 4

// verifyFiles checks every block of the database's table and blob files. Pebble reads a block only
// on demand, and then ends the process. The blocks of overwritten values count, because compactions read them.
func verifyFiles(directory string, options *pebble.Options) error {
	options = options.Clone()
	options.ReadOnly = true // No compaction may replace a file meanwhile.
	options.EnsureDefaults()
	if _, err := options.FS.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	database, err := pebble.Open(directory, options)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(verificationConcurrency)
	verifyFile := func(name string, verify func(objstorage.Readable) error) {
		group.Go(func() error {
			file, err := options.FS.Open(options.FS.PathJoin(directory, name))
			if err != nil {
				return err
			}
			defer file.Close()
			readable, err := sstable.NewSimpleReadable(file)
			if err == nil {
				err = verify(readable)
			}
			if err != nil {
				return fmt.Errorf("file %s is damaged: %w", name, err)
			}
			return nil
		})
	}
	version := database.DebugCurrentVersion()
	for blobFile := range version.BlobFiles.All() {
		verifyFile(blobFile.Physical.FileNum.String()+".blob", verifyBlobFile)
	}
	for _, level := range version.Levels {
		for table := range level.All() {
			verifyFile(table.TableBacking.DiskFileNum.String()+".sst", func(readable objstorage.Readable) error {
				reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
				if err != nil {
					return err
				}
				return reader.ValidateBlockChecksums()
			})
		}
	}
	return errors.Join(group.Wait(), database.Close())
}

// verifyBlobFile decodes the index block as package blob documents it, because that package exports no decoder.
func verifyBlobFile(readable objstorage.Readable) error {
	const headerSize, offsetColumn = 4, 1
	ctx := context.Background()
	reader, err := blob.NewFileReader(ctx, readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	decoder := colblk.DecodeBlock(index.BlockData(), headerSize)
	offsets := colblk.DecodeColumn(&decoder, offsetColumn, decoder.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for row := range decoder.Rows() {
		values, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, block.Handle{Offset: offsets.At(row), Length: offsets.At(row+1) - offsets.At(row) - block.TrailerLen})
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
