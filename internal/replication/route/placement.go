package route

import (
	"errors"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A partition changes where keys belong, and a node may plan a call before it has heard of one. But every group has the
// partition in its log before any takes a write under it. So the group that is wrongly asked can tell, and refuses.

// misplaced is the error of an attempt that did nothing, as its caller and its group differ over a key's place.
// Of the unavailable errors that a handler returns, only this has a Key.
func misplaced(key string) error {
	e := recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the prefix of %.100q is being partitioned, or a node has yet to hear that it is", key)
	e.Key = key
	return e
}

func misplacedKey(err error) string {
	if e, ok := errors.AsType[*recantpb.Error](err); ok && e.GetCode() == recantpb.Code_CODE_UNAVAILABLE {
		return e.Key
	}
	return ""
}

// outdated reports whether only a new plan can succeed.
func (t *task[Req, Resp]) outdated(layout *cluster.Layout) bool {
	key := misplacedKey(t.err)
	return layout.Ended(t.group) || key != "" && layout.GroupOf(key) != t.group
}

// ByKeys says that a read's group was chosen for some keys in its request. A group does not answer for those that it knows to be elsewhere.
func (m *Method[Req, Resp]) ByKeys(keys func(Req) []string) *Method[Req, Resp] {
	m.keys = keys
	return m
}

// OneKey is for ByKeys.
func OneKey[Req interface{ GetKey() string }](req Req) []string { return []string{req.GetKey()} }

// KeysOfRefs is for ByKeys.
func KeysOfRefs[Req interface{ GetRefs() []*recantpb.Ref }](req Req) (keys []string) {
	for _, ref := range req.GetRefs() {
		keys = append(keys, ref.GetKey())
	}
	return keys
}

// checkAnswered comes after the handler, by when the replica has every partition that is older than what it has read.
func (m *Method[Req, Resp]) checkAnswered(r *replica.Replica, req Req) error {
	if m.keys == nil {
		return nil
	}
	if partitions := r.Store().Partitions(); len(partitions) > 0 {
		return checkHeld(m.router.Layout(), r.ID(), partitions, m.keys(req)...)
	}
	return nil
}

func checkHeld(layout *cluster.Layout, g cluster.GroupID, partitions recantpb.Partitions, keys ...string) error {
	for _, key := range keys {
		name := partitions.Of(key)
		if name == "" {
			continue
		}
		// The second test, which is slower, is for a group that has just been split.
		if shard := recantpb.ShardOf(name, layout.Shards); layout.Ranges.Holding(shard).Group != g && !layout.RangeOf(g).Span().Has(shard) {
			return misplaced(key)
		}
	}
	return nil
}

// CheckWritable returns an error, which must end the fragment, unless a key's place is settled and is r's group.
func (rt *Router) CheckWritable(r *replica.Replica, w *store.Writer, key string) error {
	if recantpb.BracedPart(key) == "" {
		return nil
	}
	own, layout := w.Partitioning(), rt.Layout()
	switch listed, open := own.Prefixes.Cover(key), layout.Partitions.Cover(key); {
	case !open && (listed || own.Claimed != "" && strings.HasPrefix(key, own.Claimed)):
		return misplaced(key)
	case open && !listed: // all the group's disks have gone back in time
		known := store.Partitioning{At: own.At, Claimed: own.Claimed, Prefixes: own.Prefixes.With(layout.Partitions...)}
		w.SetRow(store.Suspensions, store.PartitionsRow, known.Encode())
	}
	return checkHeld(layout, r.ID(), layout.Partitions, key)
}

// Placement is Layout, with any partitions of which only this node's replicas know so far. So it places every key that
// their histories name, as the layout may not for a moment.
func (rt *Router) Placement() *cluster.Layout {
	layout := rt.Layout()
	for _, g := range rt.host.Store.Groups() {
		if known := g.Partitions(); len(known) > len(layout.Partitions) {
			layout = new(*layout)
			layout.Partitions = known
		}
	}
	return layout
}
