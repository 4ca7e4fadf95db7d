package cluster

import (
	"errors"
	"maps"
	"testing"
	"time"
)

func TestALayoutIsReplacedOnlyByOneThatFollowsFromIt(t *testing.T) {
	first, err := NewLayout([]Node{{Name: "n1", HTTP: "a:1", GRPC: "a:2", Peer: "a:3"}}, 8, 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	after := func(l *Layout, changes int) *Layout {
		for range changes {
			l, _ = l.Amend(func(draft *Layout) error { draft.ReplaceAfter += time.Second; return nil })
		}
		return l
	}
	branchOf := func(l *Layout, stamp uint64) *Layout { // as format 2 made them
		next := after(l, 1)
		next.Branches = Branches{next.Version: stamp}
		maps.Copy(next.Branches, l.Branches)
		return next
	}
	branch, recovered := branchOf(first, 7), after(first, 1)
	recovered.Epoch = "a."
	for name, c := range map[string]struct {
		have, offered *Layout
		parted, taken bool
	}{
		"a later one":                   {have: first, offered: after(first, 2), taken: true},
		"a later one in its epoch":      {have: recovered, offered: after(recovered, 2), taken: true},
		"a later epoch's":               {have: first, offered: recovered, parted: true},
		"an earlier epoch's":            {have: recovered, offered: after(first, 5), parted: true},
		"a branch of it":                {have: first, offered: after(branch, 2), taken: true},
		"a branch of its branch":        {have: branch, offered: branchOf(branch, 8), taken: true},
		"one from before its branch":    {have: branch, offered: first},
		"the missing node's":            {have: branch, offered: after(first, 5), parted: true},
		"a branch of an older one":      {have: after(first, 1), offered: after(branch, 5), parted: true},
		"the same version":              {have: after(first, 1), offered: branch, parted: true},
		"another vouch for those disks": {have: branch, offered: after(branchOf(first, 8), 1), parted: true},
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := c.have.With(c.offered.Since(c.have.Version)); errors.Is(err, ErrParted) != c.parted {
				t.Errorf("its changes gave %v", err)
			}
			view := NewView(c.have)
			view.Offer(c.offered)
			if taken := view.Layout() == c.offered; taken != c.taken {
				t.Errorf("taken is %v", taken)
			}
		})
	}
}
