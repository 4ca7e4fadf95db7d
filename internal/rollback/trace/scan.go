package trace

import (
	"context"
	"hash/maphash"
	"slices"
)

// scanIndex answers what the table cannot: which keys in a range were tainted at a moment. It is
// made when a part first meets a declared scan, so a history without one pays nothing. It is only
// a cache of the backlog and the rows, and may be dropped between any two requests.
type scanIndex struct {
	// Invariant: the timelines have all the spans of each key under a loaded prefix and, unless few is
	// true, every span in the backlog.
	timelines
	loaded map[string]bool
	// few says that there are at most fewPrefixes, which are then listed too.
	few    bool
	listed []string
	// largestLoad is the most keys that one prefix has had.
	largestLoad int
}

// Up to fewPrefixes, spans under no scanned prefix are left out, and each new prefix costs a pass over
// the backlog. Past that, such passes would take quadratic time.
const fewPrefixes = 16

func newScanIndex() *scanIndex {
	return &scanIndex{timelines: timelines{seed: maphash.MakeSeed()}, loaded: map[string]bool{}, few: true}
}

func hasPrefix(key []byte, prefix string) bool {
	return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix
}

// follows reports whether a key's unsaved spans belong in the timelines.
func (x *scanIndex) follows(key []byte) bool {
	return !x.few || slices.ContainsFunc(x.listed, func(prefix string) bool { return hasPrefix(key, prefix) })
}

func (x *scanIndex) note(u *unsaved) {
	x.update(u.key, func(n *timeline) { n.add(mark{u.from, u.state.has(tainted)}) })
}

// follow adds the unsaved spans under a prefix, and with one prefix too many, all the others.
func (x *scanIndex) follow(prefix string, b *backlog, pace func()) {
	if !x.few {
		return
	}
	tooMany := len(x.listed) == fewPrefixes
	for _, u := range b.all(pace) {
		if (tooMany || hasPrefix(u.key, prefix)) && !x.follows(u.key) {
			pace()
			x.note(u)
		}
	}
	x.few, x.listed = !tooMany, append(x.listed, prefix)
}

// size returns how many keys and prefixes it holds.
func (x *scanIndex) size() int {
	if x == nil {
		return 0
	}
	return x.keys + len(x.loaded)
}

// outgrows leaves room for the largest prefix, which would otherwise be loaded again and again.
func (x *scanIndex) outgrows() bool {
	return x != nil && x.size() > 2*x.largestLoad
}

// loadPrefix adds the spans under a prefix, unless they are there.
func (p *Part) loadPrefix(ctx context.Context, prefix string) error {
	x := p.scans
	for end := range len(prefix) + 1 {
		if x.loaded[prefix[:end]] {
			return nil
		}
	}
	x.follow(prefix, &p.backlog, p.pace(ctx))
	keys, name := 0, appendRowKey(nil, prefix)
	for h, err := range histories(p.spans(), p.packs, name, name, Moment{At: p.saved.Through}, false) {
		if err == nil {
			err = p.Pacer.Step(ctx)
		}
		if err != nil {
			return err
		}
		x.update([]byte(h.Key), func(n *timeline) { n.prepend(h.spans) })
		keys++
	}
	x.loaded[prefix], x.largestLoad = true, max(x.largestLoad, keys)
	return nil
}
