package tupletext

import (
	"testing"
	"time"
)

func TestParseTimeInEachForm(t *testing.T) {
	for text, expected := range map[string]time.Time{
		"2026-12-31 23:30:00.5-01:00": time.Date(2027, 1, 1, 0, 30, 0, 5e8, time.UTC),
		"2024-02-29t00:00:00z":        time.Date(2024, 2, 29, 0, 0, 0, 0, time.UTC),
		"2024-02-29T01:30:00+0130":    time.Date(2024, 2, 29, 0, 0, 0, 0, time.UTC),
		"-0208-02-29T00:00:00Z":       time.Date(-208, 2, 29, 0, 0, 0, 0, time.UTC),
		"12000-03-01T00:00:00+02:00":  time.Date(12000, 2, 29, 22, 0, 0, 0, time.UTC),
	} {
		if actual, err := ParseElement(text, "time"); err != nil || actual != expected {
			t.Errorf("text=%q: time=%v err=%v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "2026", "-12-31T00:00:00Z", "26-12-31T00:00:00Z", "2100-02-29T00:00:00Z"} {
		if actual, err := ParseElement(text, "time"); err == nil {
			t.Errorf("text=%q: time=%v, expected an error", text, actual)
		}
	}
}
