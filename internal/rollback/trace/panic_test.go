package trace

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/contain"
)

// chokingSource cannot take one change.
type chokingSource struct {
	*group
	on change.Ref
}

func (s chokingSource) KindOf(c *change.Change) Kind {
	if c.Key == s.on.Key && c.Version == s.on.Version {
		panic("a bug")
	}
	return s.group.KindOf(c)
}

func TestAPanicFailsOneAttemptOfATrace(t *testing.T) {
	contain.Enabled = true
	t.Cleanup(func() { contain.Enabled = false })
	const scanners = 20
	w := manyScanners(scanners)
	g, d := w.groups[0], w.driver(t)
	g.ownPart().Source = chokingSource{g, g.entries[scanners/2].ref()}
	if err := d.Advance(t.Context(), 1000, true, func() {}); err == nil {
		t.Fatalf("the trace has passed the change, with %+v", d.Progress())
	}
	g.ownPart().Source = g
	if err := d.Advance(t.Context(), 1000, true, func() {}); err != nil || d.Progress().Derived != scanners {
		t.Errorf("the next attempt gave %+v, %v", d.Progress(), err)
	}
}
