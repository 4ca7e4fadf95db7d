package knownbug

import (
	"errors"
	"testing"
)

type verdict struct{ failed bool }

func (*verdict) Helper()                 {}
func (*verdict) Logf(string, ...any)     {}
func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestAnExpectedFailureFailsOnceItsBugIsGone(t *testing.T) {
	var open, gone verdict
	Shows(&open, "example", errors.New("a write was lost"))
	Shows(&gone, "example", nil)
	if open.failed || !gone.failed {
		t.Errorf("failed with the bug: %v, and without it: %v; want false and true", open.failed, gone.failed)
	}
}
