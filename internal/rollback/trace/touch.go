package trace

import (
	"iter"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/watch"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

// This file says which events Part.take would ignore, in the terms of package watch. Of the changes above a finished
// rollback's watermark, the first that alters its trace is named by its selector, has a lost read, or touches a key in
// a way that the key minds. A new rule in taint.go must keep that so.

// WatchedKeys yields, in order, each key that has a span.
func WatchedKeys(rows Rows) iter.Seq2[watch.Key, error] {
	return func(yield func(watch.Key, error) bool) {
		for h, err := range Histories(rows, "", "", Moment{At: hlc.Max}) {
			var k watch.Key
			if err == nil {
				k = h.watched()
			}
			if !yield(k, err) {
				return
			}
		}
	}
}

func (h *History) watched() watch.Key {
	k, now := watch.Key{Name: h.Key, Minds: watch.Restore}, state(0)
	for _, s := range h.spans {
		if s.shape != plainSpan || (s.state^now)&^ofKey != 0 {
			k.Since = s.from
		}
		now = s.state
	}
	if now.has(aimed | reverted) {
		k.Minds |= watch.Blind
	}
	if now.has(tainted) {
		if k.Minds |= watch.Read | watch.Overwrite; !now.has(flagged) || !now.has(unsettled) {
			k.Minds |= watch.Edit
		}
	}
	return k
}

// Touches yields the changes of a window that was read for no pass in particular, and the reads that were delivered to it.
func (w *Window) Touches(yield func(watch.Touch) bool) {
	for _, e := range w.list[w.firstChange:] {
		if !yield(watch.Touch{Hash: e.hash, Version: e.version, Ways: e.kind.ways()}) {
			return
		}
	}
	for _, reads := range w.inbound {
		for r := codec.NewReader(reads.GetReads()); r.More(); {
			if version := hlc.Timestamp(r.Uint64()); !yield(watch.Touch{Hash: hashOfBytes(r.Bytes()), Version: version, Ways: watch.Read}) {
				return
			}
		}
	}
}

func (k Kind) ways() (ways watch.Ways) {
	if k&Unconditional != 0 {
		ways = watch.Blind
	}
	switch k &^ (Unconditional | AfterCut) {
	case Edit:
		return ways | watch.Edit
	case Overwrite:
		return ways | watch.Overwrite
	default:
		return ways | watch.Restore
	}
}

// Scans returns those that the window's changes declared, each once.
func (w *Window) Scans() []*recantpb.ScanRange { return w.scansUpTo(w.UpTo) }

// Keys yields the key of each of the window's changes.
func (w *Window) Keys(yield func([]byte) bool) {
	for _, e := range w.list[w.firstChange:] {
		if !yield(w.textAt(e.text)) {
			return
		}
	}
}
