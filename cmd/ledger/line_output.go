package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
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

// partialLineTimeout is how long a repair waits for another process to continue the last line. Version 0.5 divides lines among writes.
const partialLineTimeout = 3 * time.Second

// repairLastLine lets the next line of output be valid JSON, if output is a regular file. A kill, a full disk or a power loss can interrupt
// any write. It overwrites the start of a JSON object with spaces, and ends any other text. It returns the count of overwritten bytes.
// Other processes may be appending to the file, so it never truncates, and keeps a line that one of them continues within timeout.
func repairLastLine(output io.Writer, timeout time.Duration) (int, error) {
	file, isFile := output.(*os.File)
	if !isFile {
		return 0, nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return 0, err
	}
	// The shell has opened file only for appending.
	editor, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", file.Fd()), os.O_RDWR, 0)
	if err != nil {
		return 0, nil //nolint:nilerr // The output may be unreadable by design.
	}
	defer editor.Close()
	line, err := readPartialLine(editor, info.Size())
	if err != nil || len(line) == 0 {
		return 0, err
	}
	// That may be another process's write in progress. It holds the inode's lock, for which a change of the file's times waits.
	if err := unix.Utimes(editor.Name(), nil); err != nil {
		return 0, err
	}
	if end, err := file.Seek(0, io.SeekEnd); err != nil {
		return 0, err
	} else if line[0] != '{' && line[0] != 0 || json.Valid(line) || len(line) == maxPartialLineSize {
		if end == info.Size() {
			_, err = file.WriteString("\n")
		}
		return 0, err
	}
	offset := info.Size() - int64(len(line))
	if isAbandoned, err := isLineAbandoned(editor, offset, line, timeout); err != nil || !isAbandoned {
		return 0, err
	}
	return editor.WriteAt(bytes.Repeat([]byte(" "), len(line)), offset)
}

// isLineAbandoned reports whether the partial line at offset is followed by a whole line of JSON, or by nothing until timeout.
// The rest of a divided JSON object is never valid by itself.
func isLineAbandoned(file *os.File, offset int64, line []byte, timeout time.Duration) (bool, error) {
	for deadline := time.Now().Add(timeout); ; time.Sleep(10 * time.Millisecond) {
		isLastCheck := !time.Now().Before(deadline)
		content, err := bufio.NewReader(io.NewSectionReader(file, offset, 2*maxPartialLineSize)).ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return false, err
		}
		appended, isUnchanged := bytes.CutPrefix(content, line)
		switch {
		case !isUnchanged: // Another process has repaired or truncated the file.
			return false, nil
		case err == nil:
			return json.Valid(appended), nil
		case isLastCheck:
			return len(appended) == 0, nil
		}
	}
}

// readPartialLine returns up to maxPartialLineSize bytes between the last line end of file and the offset end, without leading spaces.
func readPartialLine(file *os.File, end int64) ([]byte, error) {
	tail := make([]byte, min(end, maxPartialLineSize))
	_, err := file.ReadAt(tail, end-int64(len(tail)))
	return bytes.TrimLeft(tail[bytes.LastIndexByte(tail, '\n')+1:], " "), err
}
