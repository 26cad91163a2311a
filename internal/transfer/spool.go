package transfer

import (
	"errors"
	"io"
	"os"
)

// WriteTemporaryFile returns a file without a name that has the output of write, at offset 0.
func WriteTemporaryFile(write func(io.Writer) error) (*os.File, error) {
	file, err := os.CreateTemp("", "ledger-transfer-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name()) // Windows refuses, and leaves the file to its own cleanup.
	if err = write(file); err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// SpoolOutput copies the output of write to output if write succeeds. A slow output does not delay write.
func SpoolOutput(output io.Writer, write func(io.Writer) error) error {
	file, err := WriteTemporaryFile(write)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, file)
	return errors.Join(err, file.Close())
}
