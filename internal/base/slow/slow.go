// Package slow marks the tests that run only when RECANT_SLOW is set, as it is in CI.
package slow

import (
	"os"
	"testing"
)

// Test skips t unless RECANT_SLOW is 1 or required. Call it first in a test that takes over a few seconds on two cores.
// If it is required, a test fails that goes on to skip, as for want of a program, unless -short asks for that.
func Test(t testing.TB) {
	t.Helper()
	switch os.Getenv("RECANT_SLOW") {
	case "1":
	case "required":
		t.Cleanup(func() {
			if t.Skipped() && !testing.Short() {
				t.Error("every slow test is required, and this one was skipped")
			}
		})
	default:
		t.Skip("a slow test: set RECANT_SLOW=1 to run it")
	}
}
