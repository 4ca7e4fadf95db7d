package peer

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// A node asks its peers for newer layouts. But one with an old folder, or only its identity, may know none of the
// present members, and refuses their links. So they bring the layout to it: each node to the peers
// that it misses, and the control group's nodes to those that nobody would miss.

const (
	seekEvery = 500 * time.Millisecond
	// soughtAtOnce bounds a round's calls on nodes that nobody misses, which include all that were ever removed.
	soughtAtOnce = 32
	// FoundWithin is how soon a node that starts with an old layout has been given a newer one, if a member can reach it.
	FoundWithin = 2 * time.Second
)

func (t *Transport) seekStragglers(ctx context.Context) {
	var calling sync.Map // so that an address that does not answer holds up no other
	var calls sync.WaitGroup
	defer calls.Wait()
	for turn := 0; wait.Sleep(ctx, seekEvery); {
		layout := t.View.Layout()
		if layout.Version == 1 { // nobody has an older one
			continue
		}
		sought := map[cluster.NodeID]bool{}
		for id := range *t.links.Load() {
			sought[id] = t.LongSilent(id)
		}
		if slices.Contains(layout.Control, t.Identity.Self) {
			unmissed := slices.DeleteFunc(unmissedIn(layout), func(id cluster.NodeID) bool { return t.linkTo(id) != nil })
			for range min(len(unmissed), soughtAtOnce) {
				turn++
				sought[unmissed[turn%len(unmissed)]] = true
			}
		}
		for _, node := range layout.Nodes {
			if !sought[node.ID] {
				continue
			}
			if _, busy := calling.LoadOrStore(node.ID, nil); !busy {
				calls.Go(func() {
					defer calling.Delete(node.ID)
					_ = t.bringLayout(ctx, node, layout) // it is most likely down
				})
			}
		}
	}
}

// LayoutVersionAt returns the version of another node's layout.
func (t *Transport) LayoutVersionAt(ctx context.Context, id cluster.NodeID) (uint64, error) {
	g, err := t.meet(ctx, t.View.Layout().Node(id), noReply)
	if err == nil && g.Epoch != t.View.Layout().Epoch {
		t.estranged(id)
		return 0, UnreachableError{t.View.Layout().Node(id).Name}
	}
	return g.LayoutVersion, err
}

// unmissedIn returns the nodes that are dead or hold nothing.
func unmissedIn(layout *cluster.Layout) (unmissed []cluster.NodeID) {
	holds := map[cluster.NodeID]bool{}
	for _, g := range layout.WithControl() {
		for _, id := range layout.Holders(g) {
			holds[id] = true
		}
	}
	for _, n := range layout.Nodes {
		if n.Dead || !holds[n.ID] {
			unmissed = append(unmissed, n.ID)
		}
	}
	return unmissed
}

// bringLayout follows a node's greeting with the changes that it lacks.
func (t *Transport) bringLayout(ctx context.Context, node cluster.Node, layout *cluster.Layout) error {
	_, err := t.meet(ctx, node, func(conn *tls.Conn, g Greeting) error {
		if g.Epoch != layout.Epoch {
			t.estranged(node.ID)
			return nil
		}
		if g.LayoutVersion >= layout.Version {
			return nil
		}
		return json.NewEncoder(conn).Encode(layout.Since(g.LayoutVersion))
	})
	return err
}

// serve sends the greeting, and takes any changes to the layout that follow it. A node that joined after
// this one's layout has the authority's word for it.
func (g Greeting) serve(conn *tls.Conn, identity *cluster.Identity, view *cluster.View) error {
	layout := view.Layout()
	g.Newest, g.LayoutVersion, g.Epoch, g.Facts = cluster.Supported.Newest, layout.Version, layout.Epoch, identity.Facts(layout)
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if err := json.NewEncoder(conn).Encode(g); err != nil {
		return err
	}
	if caller, _ := layout.Named(nameOn(conn)); caller.State == cluster.Removed {
		return nil
	}
	var text json.RawMessage
	if err := json.NewDecoder(io.LimitReader(conn, maxMessageBytes)).Decode(&text); errors.Is(err, io.EOF) {
		return nil // the caller had no news
	} else if err != nil {
		return err
	}
	var changes cluster.Changes
	if err := strict.JSON(text, &changes); err != nil {
		return err
	}
	newer, err := layout.With(&changes)
	if err == nil {
		view.Offer(newer)
	}
	return err
}
