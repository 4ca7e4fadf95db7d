// Package control keeps the cluster's layout, and every node's copy of it.
//
// The layout is a row in the control group, which is replicated like any other. Each node sends that
// group's leader a pulse. The leader plans from those, and from what operators and new nodes ask.
// Layouts then spread from node to node by version, within an epoch. Nothing else waits for the control group:
// while it is down, the layout merely stands still.
package control

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/control/partition"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

// The rows of store.Control. There are none until the first layout is amended.
const (
	layoutRow  = "layout"
	versionRow = "version"
	// recordedRow is the version up to which history has the nodes' changes.
	recordedRow = "recorded"
	// grantedRows, with the ID of an operator's request, says when that was granted.
	grantedRows = "granted/"
)

// Control is one node's part in it.
type Control struct {
	router     *route.Router
	host       *replica.Host
	identity   *cluster.Identity
	records    *records.Records
	heard      hearing
	partitions *partition.Groups

	// CheckJoinToken says whether the token with an ID has been revoked. Set it before the node runs.
	CheckJoinToken func(ctx context.Context, id string) error
	// BatchesWaited is for how long some batch has waited for its turn on this node. A simulation may replace it.
	BatchesWaited func() time.Duration
	// MirrorInStep says whether this node's mirror of a group could take another's place. Set it before the node runs.
	MirrorInStep func(cluster.GroupID) bool

	pulse *route.Method[*wire.Pulse, *wire.LayoutVersion]
	amend *route.Method[*wire.Amendment, *wire.LayoutChanges]
}

// New offers the control group's methods to peers. It must be called before the node runs.
func New(rt *route.Router, host *replica.Host, identity *cluster.Identity, recs *records.Records) *Control {
	c := &Control{router: rt, host: host, identity: identity, records: recs, partitions: partition.New(rt)}
	c.BatchesWaited = func() time.Duration { return host.Budget.Waits().All }
	c.pulse = route.Register(rt, "control.Pulse", route.Leader, c.takePulse)
	c.amend = route.Register(rt, "control.Amend", route.Leader|route.Writes, c.takeAmendment)
	wire.RegisterLayoutsServer(host.Peers.Services(), layoutServer{view: host.View})
	host.Peers.OnJoin(c.admit)
	host.OnLeadControl(c.steer)
	host.OnLeadControl(c.record)
	host.OnLeadControl(c.driveDeclarations)
	host.OnLeadControl(c.recordUpgrade)
	host.OnLeadControl(c.closeSeam)
	host.OnLeadControl(c.raiseFormat)
	host.OnLead(c.raiseFormat)
	return c
}

// update commits what change makes of the newest layout, and shows it to this node.
func (c *Control) update(ctx context.Context, r *replica.Replica, change func(*store.Writer, *cluster.Layout) (*cluster.Layout, error)) error {
	var next *cluster.Layout
	var refusal error // like an answer, it is certain only once the transaction has committed
	err := r.Update(ctx, replica.Foreground, func(w *store.Writer) error {
		before, err := c.layoutIn(w.Row)
		if err != nil {
			return err
		}
		if next, refusal = change(w, before); refusal != nil {
			next = before
		}
		if before.Format < format.Previous {
			next = upgraded(before, next)
		}
		if next == before {
			return nil
		}
		text, err := json.Marshal(next)
		w.SetRow(store.Control, layoutRow, text)
		w.SetRow(store.Control, versionRow, versionText(next.Version))
		return err
	})
	if err != nil {
		return err
	}
	c.host.View.Offer(next)
	return refusal
}

func versionText(version uint64) []byte { return strconv.AppendUint(nil, version, 10) }

// Newest returns the newest layout that this node has, even if only its replica of the control group knows of that.
func (c *Control) Newest() *cluster.Layout {
	if r := c.host.Replica(cluster.ControlGroup); r != nil {
		if stored, err := c.layoutIn(r.Store().Row); err == nil {
			return stored
		}
	}
	return c.host.Layout()
}

// Logged returns the layouts in this node's replica of the control group, from the last that it has applied. It leaves out what cannot be read.
func (c *Control) Logged(ctx context.Context) (layouts []*cluster.Layout) {
	r := c.host.Replica(cluster.ControlGroup)
	if r == nil {
		return nil
	}
	texts, _ := r.LoggedRows(ctx, store.Control, layoutRow)
	for _, text := range texts {
		if l := new(cluster.Layout); strict.JSON(text, l) == nil {
			layouts = append(layouts, l)
		}
	}
	return layouts
}

func (c *Control) layoutIn(row func(store.Table, string) ([]byte, error)) (*cluster.Layout, error) {
	known := c.host.Layout()
	version, err := row(store.Control, versionRow)
	if err != nil || version == nil || string(version) == string(versionText(known.Version)) {
		return known, err
	}
	text, err := row(store.Control, layoutRow)
	if err != nil {
		return nil, err
	}
	stored := &cluster.Layout{}
	if err := strict.JSON(text, stored); err != nil {
		return nil, fmt.Errorf("the stored layout: %w", err)
	}
	return known.With(stored.Since(known.Version)) // it is no news if this leader has been deposed
}

// ClusterIn returns the ID of the cluster that a store's control group names. It is empty until the first layout has been amended.
func ClusterIn(st *store.Store) string {
	var layout struct {
		ID string `json:"id"`
	}
	if g := st.Group(cluster.ControlGroup); g != nil {
		text, _ := g.Row(store.Control, layoutRow) // a row that cannot be read names nobody
		_ = json.Unmarshal(text, &layout)
	}
	return layout.ID
}
