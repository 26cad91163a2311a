package background

import (
	"errors"
	"io"
	"runtime"
	"strings"
	"sync"
	"testing"
)

func TestRunOnOtherStackEndsAsItsFunctionDoes(t *testing.T) {
	if err := RunOnOtherStack(func() error { return io.EOF }, nil); !errors.Is(err, io.EOF) {
		t.Errorf("err=%v, expected io.EOF", err)
	}
	var group sync.WaitGroup
	group.Go(func() {
		err := RunOnOtherStack(func() error { runtime.Goexit(); return nil }, nil)
		t.Errorf("err=%v after runtime.Goexit, expected no return", err)
	})
	group.Wait()
	var stack string
	defer func() {
		if value := recover(); value != "value" || !strings.Contains(stack, t.Name()) {
			t.Errorf("panic=%v stack=%q, expected the value and the frames of the function", value, stack)
		}
	}()
	t.Error(RunOnOtherStack(func() error { panic("value") }, func(reported []byte) { stack = string(reported) }))
}
