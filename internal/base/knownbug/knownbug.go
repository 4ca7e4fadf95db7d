// Package knownbug marks a test as expected to fail, for a bug that the README lists.
package knownbug

// T is the part of testing.TB that Shows needs.
type T interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Shows takes the verdict of a test that has set off the named bug: broken says which promise did not hold.
// It fails the test if broken is nil, so that a mark cannot outlive its bug.
// Only the verdict is excused. A failure in the test's set-up fails it as usual.
func Shows(t T, name string, broken error) {
	t.Helper()
	if broken == nil {
		t.Errorf("the known issue %s no longer shows: make this test an ordinary one, and take the issue out of the README", name)
		return
	}
	t.Logf("known issue %s: %v", name, broken)
}
