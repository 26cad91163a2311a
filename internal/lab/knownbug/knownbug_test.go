package knownbug

import "testing"

// recordingTest records the verdict of a test without failing the real one.
type recordingTest struct {
	testing.TB
	cleanup   func()
	hasFailed bool
}

func (r *recordingTest) Cleanup(cleanup func()) { r.cleanup = cleanup }
func (r *recordingTest) Error(...any)           { r.hasFailed = true }
func (r *recordingTest) Errorf(string, ...any)  { r.hasFailed = true }
func (r *recordingTest) Failed() bool           { return r.hasFailed }

func TestVerdictOfExpectedFailure(t *testing.T) {
	for _, test := range []struct {
		name, strictValue                          string
		showsBug, hasOtherFailure, expectedFailure bool
	}{
		{name: "bug shows", showsBug: true},
		{name: "bug does not show", expectedFailure: true},
		{name: "unrelated failure beside the bug", showsBug: true, hasOtherFailure: true, expectedFailure: true},
		{name: "strict run", strictValue: "1", showsBug: true, expectedFailure: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Setenv(strictVariable, test.strictValue)
			recorder := &recordingTest{TB: t}
			bug := ExpectFailure(recorder, "example")
			if test.showsBug {
				bug.Errorf("commitCount=%d, expected 1", 2)
			}
			if test.hasOtherFailure {
				recorder.Error("unrelated")
			}
			recorder.cleanup()
			if recorder.hasFailed != test.expectedFailure {
				t.Errorf("hasFailed=%t, expected %t", recorder.hasFailed, test.expectedFailure)
			}
		})
	}
}
