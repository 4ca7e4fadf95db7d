// Package slow marks the tests that run only when RECANT_SLOW=1 is set, as it is in CI.
package slow

import (
	"os"
	"testing"
)

// Test skips t unless the slow tests were asked for. Call it first in a test that takes over a few seconds on two cores.
func Test(t testing.TB) {
	t.Helper()
	if os.Getenv("RECANT_SLOW") != "1" {
		t.Skip("a slow test: set RECANT_SLOW=1 to run it")
	}
}
