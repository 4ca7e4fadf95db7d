package cli

import (
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// seenGaps are those that a command's replies have named.
type seenGaps struct {
	mu   sync.Mutex
	list []cluster.Gap
	// told counts those that the user has been told of. It is only for the goroutine that prints.
	told int
}

func (s *seenGaps) add(gap *recantpb.Gap) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if g := cluster.GapOf(gap); !slices.Contains(s.list, g) {
		s.list = append(s.list, g)
	}
}

func (s *seenGaps) all() []*recantpb.Gap {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cluster.GapProtos(s.list)
}

// noteGaps warns of each gap once.
func (a *app) noteGaps() {
	for _, g := range a.gaps.all()[a.gaps.told:] {
		a.gaps.told++
		a.notef("Gap: recovery %d may have lost changes to shards %d-%d from %s to %s.", g.Epoch, g.FirstShard, g.LastShard, timeText(g.After+1), timeText(g.UpTo))
	}
}
