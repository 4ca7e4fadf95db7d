package trace

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// spreadOut has a world's groups on that many nodes.
type spreadOut struct {
	*world
	nodes int
}

func (s spreadOut) Groups() Groups {
	groups := s.world.Groups()
	groups.Nodes = s.nodes
	return groups
}

func TestManyNodesTakeFewerWindowsAndSaveEach(t *testing.T) {
	const groups, targets, end = 128, 20_000, 20_010
	trace := func(nodes int, losesLarge bool) (windows, unsaved int) {
		w := newWorld(groups, 20, 0)
		for i := range targets {
			w.add(&entry{Change: change.Change{Key: fmt.Sprint(i), Version: hlc.Timestamp(end - targets + i)}, kind: Target})
		}
		large, losses := false, 0
		w.intercept = func(g *group, req *pb.StepRequest) {
			if req.GetDo() == pb.StepRequest_READ {
				large = int(req.GetWindowBytes()) > w.roundBytes/groups
			} else if losesLarge && large && req.GetDo() == pb.StepRequest_BEGIN && g == w.groups[0] {
				if losses++; losses > 100 {
					t.Fatal("it keeps to windows that never end")
				}
				g.lose()
			}
		}
		d := w.driver(t)
		d.Cluster = spreadOut{w, nodes}
		err := d.Advance(t.Context(), end, false, func() {
			if windows++; d.Saved().Through < d.Progress().Through {
				unsaved++
			}
		})
		if found := d.Progress().Targets; err != nil || found != targets {
			t.Fatalf("%d nodes found %d targets: %v", nodes, found, err)
		}
		return windows, unsaved
	}
	trace(groups, true)
	onFew, _ := trace(groups/4, false)
	if onMany, unsaved := trace(groups, false); 3*onMany > onFew || unsaved > 0 {
		t.Errorf("four times the nodes took %d windows against %d, and a new leader would have lost %d", onMany, onFew, unsaved)
	}
}
