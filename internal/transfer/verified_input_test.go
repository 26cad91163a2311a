package transfer

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestVerifiedInputReturnsOnlyBytesOfFirstPass(t *testing.T) {
	for _, size := range []int{1, inputBlockSize - 1, inputBlockSize, inputBlockSize + 1, 2 * inputBlockSize} {
		content := strings.Repeat("a", size)
		stream := strings.NewReader(content)
		source, err := NewInput(struct {
			io.Reader
			io.Seeker
		}{iotest.HalfReader(stream), stream})
		if err != nil {
			t.Fatal(err)
		}
		input := VerifiedInput{Source: source}
		for _, next := range []string{content, content + "b", content[1:], content[1:] + "b", "b" + content[1:], "", content} {
			stream.Reset(next)
			if _, err := source.NewReader().Read(make([]byte, 1)); err != nil && next != "" { // This synchronizes the offsets after Reset.
				t.Fatal(err)
			}
			switch actual, err := io.ReadAll(input.NewReader()); {
			case next == content && (err != nil || string(actual) != content):
				t.Errorf("size=%d: read %d bytes with err=%v, expected the whole content", size, len(actual), err)
			case next != content && (!errors.Is(err, ErrInputChanged) || !strings.HasPrefix(content, string(actual))):
				t.Errorf("size=%d: read %d of %d bytes with err=%v, expected a prefix of the first content and ErrInputChanged", size, len(actual), len(next), err)
			}
		}
	}
}
