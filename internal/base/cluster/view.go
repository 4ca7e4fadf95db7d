package cluster

import (
	"sync/atomic"
)

// View holds the newest layout that a node knows. Only layouts that the control group has committed go in.
// Its format never falls, and may be that of a later layout: see Shown.
type View struct {
	current atomic.Pointer[sighting]
	// Ahead yields nodes that know a newer layout, or may.
	Ahead chan NodeID
}

type sighting struct {
	layout   *Layout
	replaced chan struct{}
}

// NewView returns a view that starts at l.
func NewView(l *Layout) *View {
	v := &View{Ahead: make(chan NodeID, 1)}
	v.current.Store(&sighting{l, make(chan struct{})})
	return v
}

// Layout returns the newest layout.
func (v *View) Layout() *Layout { return v.current.Load().layout }

// Watch returns the newest layout, and a channel that is closed once there is a newer one.
func (v *View) Watch() (*Layout, <-chan struct{}) {
	s := v.current.Load()
	return s.layout, s.replaced
}

// Offer takes l if it follows from the layout in hand.
func (v *View) Offer(l *Layout) {
	v.replaceIf(l, func(old *Layout) bool {
		return l.Version > old.Version && !old.PartedFrom(l.Epoch, l.Version, l.Branches)
	})
}

// Begin takes the first layout of an epoch, unless the view is in that epoch already.
func (v *View) Begin(l *Layout) {
	v.replaceIf(l, func(old *Layout) bool { return old.Epoch != l.Epoch })
}

func (v *View) replaceIf(l *Layout, replaces func(old *Layout) bool) {
	for s := v.current.Load(); replaces(s.layout); s = v.current.Load() {
		if v.current.CompareAndSwap(s, &sighting{l.atLeastIn(s.layout.ActiveFormat()), make(chan struct{})}) {
			close(s.replaced)
		}
	}
}

// Shown makes a format active here, before the node uses an entry or a message that is in it. Either proves that
// the finalize has been committed, and may come well before the layout that says so.
func (v *View) Shown(f Format) {
	for s := v.current.Load(); s.layout.ActiveFormat() < f; s = v.current.Load() {
		v.replaceIf(s.layout.atLeastIn(f), func(old *Layout) bool { return old == s.layout })
	}
}

func (l *Layout) atLeastIn(f Format) *Layout {
	if l.ActiveFormat() < f {
		l = new(*l)
		l.Format = f
	}
	return l
}

// Heard notes the version that another node knows. It never blocks.
func (v *View) Heard(from NodeID, version uint64) {
	if version > v.Layout().Version {
		v.Consult(from)
	}
}

// Consult asks for another node's layout to be looked at. It never blocks, and may come to nothing.
func (v *View) Consult(node NodeID) {
	select {
	case v.Ahead <- node:
	default:
	}
}
