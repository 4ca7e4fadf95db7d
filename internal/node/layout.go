package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

const saveLayoutGap = 500 * time.Millisecond

// loadLayout returns the saved layout or, failing that, the identity's. An old one does no harm: a
// replica is never dropped on the word of a layout that is older than what the replica knows.
func loadLayout(o Options, identity *cluster.Identity) *cluster.Layout {
	data, err := readFile(o.FS, o.FS.PathJoin(o.Dir, layoutFile))
	saved := &cluster.Layout{}
	text, sound := cutChecksum(data)
	switch {
	case errors.Is(err, os.ErrNotExist):
	case err != nil || !sound || strict.JSON(text, saved) != nil:
		o.Log.Warn("the saved layout is unreadable, and will be learned again from the other nodes", "error", err)
	case saved.ID == identity.Layout.ID && saved.Version > identity.Layout.Version:
		return saved
	}
	return identity.Layout
}

func hasParted(layout *cluster.Layout, report *wire.NodeReport) bool {
	return layout.PartedFrom(layout.Epoch, report.GetLayoutVersion(), report.GetLayoutBranches())
}

// KnownLayout returns the newest layout in a node's folder.
func KnownLayout(dir string) (*cluster.Layout, error) {
	o := Options{Dir: dir, Log: slog.New(slog.DiscardHandler)}.withDefaults()
	identity, err := ReadIdentity(o.FS, dir)
	if err != nil {
		return nil, err
	}
	return loadLayout(o, identity), nil
}

func saveLayout(o Options, layout *cluster.Layout) error {
	text, err := json.Marshal(layout)
	if err != nil {
		return err
	}
	return durable.Replace(o.FS, o.FS.PathJoin(o.Dir, layoutFile), withChecksum(text))
}

// savedLayout is the one in the node's folder.
type savedLayout struct {
	// turn is the lock, which is held while the disk works.
	turn   chan struct{}
	layout *cluster.Layout
}

// saveView returns the node's layout, once a restart would find it.
func (n *node) saveView() (*cluster.Layout, error) {
	n.saved.turn <- struct{}{}
	defer func() { <-n.saved.turn }()
	if layout := n.view.Layout(); layout != n.saved.layout {
		if err := saveLayout(n.Options, layout); err != nil {
			n.Log.Warn("could not save the layout", "error", err)
			return nil, err
		}
		n.saved.layout = layout
	}
	return n.saved.layout, nil
}

// keepLayout saves each newer layout, the last as ctx ends, and calls removed if one has no place for this node or its build.
func (n *node) keepLayout(ctx context.Context, removed func()) {
	for running := true; ; {
		layout, newer := n.view.Watch()
		_, _ = n.saveView() // it has been logged
		if err := checkMember(layout, n.identity.Self); err != nil {
			n.Log.Warn(err.Error())
			removed()
			return
		}
		if !running {
			return
		}
		running = arrives(ctx, time.After(saveLayoutGap)) && arrives(ctx, newer)
	}
}

func arrives[T any](ctx context.Context, c <-chan T) bool {
	select {
	case <-c:
		return true
	case <-ctx.Done():
		return false
	}
}

func checkMember(layout *cluster.Layout, self cluster.NodeID) error {
	if n := layout.Node(self); n.State == cluster.Removed {
		return fmt.Errorf("node %s has been removed from its cluster; delete its folder, which holds the cluster's keys", n.Name)
	}
	return layout.CheckFit(layout.Node(self).Name, cluster.Supported)
}
