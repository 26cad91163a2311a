package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
)

// lineWriter is a bufio.Writer that divides no Write, each of which must be whole lines.
type lineWriter struct{ *bufio.Writer }

func (w lineWriter) Write(lines []byte) (int, error) {
	if len(lines) > w.Available() {
		if err := w.Flush(); err != nil {
			return 0, err
		}
	}
	return w.Writer.Write(lines)
}

// maxPartialLineSize is above the size of a line with the largest value or cursor.
const maxPartialLineSize = 16 << 20

// repairLastLine makes output end with a whole line, if it is a regular file. A kill, a full disk or a power loss can
// interrupt any write. It removes the start of a JSON object, and ends any other text. It returns the count of removed bytes.
func repairLastLine(output io.Writer) (int, error) {
	file, isFile := output.(*os.File)
	if !isFile {
		return 0, nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return 0, err
	}
	line, err := readPartialLine(file, info.Size())
	if err != nil || len(line) == 0 {
		return 0, nil //nolint:nilerr // The output may be unreadable by design.
	}
	if line[0] != '{' && line[0] != 0 || json.Valid(line) || len(line) == maxPartialLineSize {
		_, err = file.WriteString("\n")
		return 0, err
	}
	end := info.Size() - int64(len(line))
	if err = file.Truncate(end); err == nil {
		_, err = file.Seek(end, io.SeekStart)
	}
	return len(line), err
}

// readPartialLine returns up to maxPartialLineSize bytes after the last line end of file, which the shell has opened only for writing.
func readPartialLine(file *os.File, size int64) ([]byte, error) {
	reader, err := os.Open(fmt.Sprintf("/proc/self/fd/%d", file.Fd()))
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	tail := make([]byte, min(size, maxPartialLineSize))
	_, err = reader.ReadAt(tail, size-int64(len(tail)))
	return tail[bytes.LastIndexByte(tail, '\n')+1:], err
}
