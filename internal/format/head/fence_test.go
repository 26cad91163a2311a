package head

import "testing"

func TestFenceSparesOnlyOtherSubjects(t *testing.T) {
	for subjects, expected := range map[[2]string]bool{{"a", "a"}: true, {"a", ""}: true, {"", "a"}: true, {"a", "b"}: false} {
		h := &Head{}
		h.raiseFences([]Fence{{"k", 2, subjects[0]}, {"k", 1, "c"}})
		if _, isViolated := h.FindViolatedFence([]Fence{{"k", 1, subjects[1]}}); isViolated != expected {
			t.Errorf("raised and declared subjects %q: isViolated=%t, expected %t", subjects, isViolated, expected)
		}
	}
}
