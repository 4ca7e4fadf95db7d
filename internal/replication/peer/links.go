package peer

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// spareFor is how long a link outlasts the last sign that either end needs it.
const spareFor = 3 * time.Second

// linkSet is replaced and never changed, so that sending takes no lock on it.
type linkSet map[cluster.NodeID]*link

func (t *Transport) linkTo(id cluster.NodeID) *link { return (*t.links.Load())[id] }

// Links returns how many nodes this one exchanges heartbeats with.
func (t *Transport) Links() int { return len(*t.links.Load()) }

// ensureLink returns the link to a node, which it starts if there is none.
func (t *Transport) ensureLink(ctx context.Context, node cluster.Node) *link {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.linkTo(node.ID)
	if l == nil {
		l = newLink(t, node)
		l.ctx, l.end = context.WithCancel(ctx)
		l.keep()
		links := maps.Clone(*t.links.Load())
		links[node.ID] = l
		t.links.Store(&links)
		t.running.Go(l.run)
	}
	return l
}

func (t *Transport) endLink(l *link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	links := maps.Clone(*t.links.Load())
	delete(links, l.node.ID)
	t.links.Store(&links)
	l.end()
}

func (l *link) keep() { l.lastNeeded.Store(new(time.Now())) }

// follow starts the links that a layout calls for, and lets go of the nodes that it has removed.
func (t *Transport) follow(ctx context.Context, layout *cluster.Layout) {
	hubs, isHub := layout.HubsOf(t.Identity.Self)
	t.agreement.SetVoters(t.voters(layout, isHub))
	needed := append(layout.PeersOf(t.Identity.Self), hubs...)
	for _, id := range needed {
		t.ensureLink(ctx, layout.Node(id))
	}
	for id, l := range *t.links.Load() {
		if l.needed.Store(slices.Contains(needed, id)); layout.Node(id).State == cluster.Removed {
			t.endLink(l)
		}
	}
	t.mu.Lock()
	conns := maps.Clone(t.conns)
	t.mu.Unlock()
	for id, conn := range conns {
		if layout.Node(id).State == cluster.Removed {
			t.dropConn(id, conn)
		}
	}
}
