package background

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestScopeEndsForEachCauseWhetherArmedOrNot(t *testing.T) {
	for _, cause := range []string{"Cancel", "Parent", "SecondParent", "ExpiresAt"} {
		for _, isArmed := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				parent, cancelParent := context.WithCancel(t.Context())
				second, cancelSecond := context.WithCancel(t.Context())
				defer cancelParent()
				defer cancelSecond()
				scope := &Scope{Parent: parent, SecondParent: second, ExpiresAt: time.Now().Add(time.Second)}
				defer scope.Cancel()
				var observed context.Context = scope
				if isArmed {
					child, cancel := context.WithCancel(scope)
					defer cancel()
					observed = child
				}
				if err := observed.Err(); err != nil || (scope.armed.Load() != nil) != isArmed {
					t.Fatalf("isArmed=%t: err=%v armed=%v before the end", isArmed, err, scope.armed.Load())
				}
				map[string]func(){"Cancel": scope.Cancel, "Parent": cancelParent, "SecondParent": cancelSecond, "ExpiresAt": func() { time.Sleep(time.Second) }}[cause]()
				synctest.Wait()
				expected := context.Canceled
				if cause == "ExpiresAt" {
					expected = context.DeadlineExceeded
				}
				if err := observed.Err(); !errors.Is(err, expected) || !errors.Is(context.Cause(observed), expected) || !IsClosed(observed.Done()) {
					t.Errorf("cause=%s isArmed=%t: err=%v, expected %v and a closed channel", cause, isArmed, err, expected)
				}
			})
		}
	}
}

func TestScopeHasEarlierDeadline(t *testing.T) {
	deadline := time.Now().Add(time.Hour)
	parent, cancel := context.WithDeadline(t.Context(), deadline)
	defer cancel()
	for expiresAt, expected := range map[time.Time]time.Time{{}: deadline, deadline.Add(1): deadline, deadline.Add(-1): deadline.Add(-1)} {
		if actual, _ := (&Scope{Parent: parent, ExpiresAt: expiresAt}).Deadline(); !actual.Equal(expected) {
			t.Errorf("ExpiresAt=%v: deadline=%v, expected %v", expiresAt, actual, expected)
		}
	}
}

func TestScopeStopsWhatOnArmedHasStarted(t *testing.T) {
	var startCount, stopCount int
	scope := &Scope{Parent: t.Context(), OnArmed: func() func() bool {
		startCount++
		return func() bool { stopCount++; return true }
	}}
	_, _ = scope.Done(), scope.Done()
	if scope.Cancel(); startCount != 1 || stopCount != 1 {
		t.Errorf("startCount=%d stopCount=%d, expected 1 and 1", startCount, stopCount)
	}
}

func TestWaitIsDeferredOnlyDirectlyBelowCall(t *testing.T) {
	for _, test := range []struct{ isCall, hasCancellableParent, expected bool }{{true, false, true}, {false, false, false}, {true, true, false}} {
		for _, end := range []func(*Scope){(*Scope).Cancel, (*Scope).ResumeWaits} {
			var parent context.Context = &Scope{Parent: t.Context(), IsCall: test.isCall}
			if test.hasCancellableParent {
				cancellable, cancel := context.WithCancel(parent)
				t.Cleanup(cancel)
				parent = cancellable
			}
			scope, isWoken := &Scope{Parent: parent}, false
			wake := func() { isWoken = true }
			scope.DeferWaits()
			isDeferred := BeginDeferredWait(scope, &wake)
			if end(scope); isDeferred != test.expected || isWoken != test.expected || BeginDeferredWait(scope, &wake) {
				t.Errorf("%+v: isDeferred=%t isWoken=%t, or a later wait was deferred", test, isDeferred, isWoken)
			}
		}
	}
}
