package replay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
	"github.com/harbor-mutual/recant/recantpb"
)

// The trace has flagged all that a replay may find wrong, unless a step upsets a key (upsets.go). That key's later versions look clean,
// and so does all that was built on them, and any of that work might have written any record. So while such a step is open, or one
// whose function cannot be run, all that comes later is in doubt.
// Once a person has settled it, only the key's later versions are, and all that was built on those.

// Past these, all that comes later is in doubt.
const mostDoubtBytes, mostRounds = 32 << 20, 256

const doubtsAtOnce = 5000

// doubt holds from a moment on. The zero doubt is none.
type doubt struct {
	since uint64
	why   *obstacle
}

func (d doubt) at(moment uint64) *obstacle {
	if moment < d.since {
		return nil
	}
	return d.why
}

func (d doubt) precedes(other doubt) bool { return other.why == nil || d.since < other.since }

// doubts are a session's. They only grow.
type doubts struct {
	keys map[string]doubt
	// all is about every step.
	all doubt
	// awaited has the keys that open steps upset. Their own conflicts stay open, however early.
	awaited map[string]*obstacle
	bytes   int
	// edition counts the changes, and keysEdition those of keys.
	edition, keysEdition int

	// The readers of all keys but the fresh ones are in doubt too, as far as they had committed by spreadTo.
	fresh    map[string]bool
	spreadTo uint64
	rounds   int
	sorted   []string
}

func newDoubts() *doubts {
	return &doubts{keys: map[string]doubt{}, fresh: map[string]bool{}, awaited: map[string]*obstacle{}}
}

func (d *doubts) add(key string, found doubt) {
	switch {
	case !found.precedes(d.keys[key]):
	case d.bytes > mostDoubtBytes:
		d.addAll(found)
	default:
		d.keys[key], d.fresh[key], d.sorted = found, true, nil
		d.bytes, d.edition, d.keysEdition = d.bytes+len(key)+rowBytes, d.edition+1, d.keysEdition+1
	}
}

func (d *doubts) await(key string, why *obstacle) {
	if d.bytes > mostDoubtBytes {
		d.addAll(doubt{0, why})
	} else if d.awaited[key] == nil {
		d.awaited[key], d.bytes = why, d.bytes+len(key)+len(why.why)+rowBytes
	}
}

func (d *doubts) addAll(found doubt) {
	if found.precedes(d.all) {
		d.all, d.edition = found, d.edition+1
	}
}

// inRange returns why some key that a scan may read is in doubt, or nil.
func (d *doubts) inRange(scan change.Scan) *obstacle {
	if d.sorted == nil {
		d.sorted = slices.Sorted(maps.Keys(d.keys))
	}
	first, _ := slices.BinarySearchFunc(d.sorted, scan, func(key string, scan change.Scan) int { return scan.Place(key) })
	for _, key := range d.sorted[first:] {
		if scan.Place(key) > 0 {
			break
		} else if why := d.keys[key].at(uint64(scan.AsOf)); why != nil {
			return why
		}
	}
	return nil
}

// mayWriteAnything is for a step that has failed. A function that fails saves nothing, and a change with no intent has no other branch.
func (s *step) mayWriteAnything() bool {
	return s.first.Intent != nil && s.first.Tainted && s.first.Op != recantpb.Op_OP_RESOLVE && s.failure != s.refusal
}

// noteDoubts takes them from the steps. One that a person has settled, and that cannot be run, is taken as given.
func (g *graph) noteDoubts() {
	for _, s := range g.order {
		switch {
		case s.failure == nil:
		case !slices.ContainsFunc(s.keys, s.isOpenIn):
			for _, l := range s.upsets {
				g.doubts.add(l.key, doubt{s.commit, s.failure})
			}
		case s.failure == tooMuch && g.mayShrink(): // a smaller batch will tell
		case len(s.upsets) > 0, s.mayWriteAnything():
			for _, l := range s.upsets {
				g.doubts.await(l.key, s.failure)
			}
			if found := (doubt{s.commit, s.failure}); found.precedes(g.doubts.all) {
				g.doubts.addAll(doubt{s.commit, obstaclef(s.failure.code, "it comes after %s, which is still open: %s", s, s.failure.why)})
			}
		}
	}
}

var earlierRelease = &obstacle{otherRecords, "it depends on a record with no conflict that a replay by release 0.5.0 changed"}

// noteSways doubts the keys that replays by release 0.5.0 upset.
func (x *session) noteSways(ctx context.Context) error {
	sways, err := x.deps.Lookup.SwaysUpTo(ctx, x.rollback.ID, hlc.Timestamp(x.at.AsOf))
	if err != nil {
		return err
	}
	for _, sway := range sways.All() {
		x.doubts.add(sway.Key, doubt{sway.Since, earlierRelease})
	}
	return nil
}

// doubtsLag reports whether the doubts must be spread before the batch is settled.
func (g *graph) doubtsLag() bool {
	d := g.doubts
	if len(d.keys) > 0 && slices.ContainsFunc(g.order, func(s *step) bool { return s.commit > d.spreadTo }) {
		for key := range d.keys {
			d.fresh[key] = true
		}
		d.spreadTo, d.rounds = g.scope.AsOf, 0
	}
	return len(d.fresh) > 0
}

// spreadDoubts is one round, from the earliest fresh keys to those that were written on them or with them. It calls no function.
func (g *graph) spreadDoubts(ctx context.Context) error {
	d := g.doubts
	keys := slices.SortedFunc(maps.Keys(d.fresh), func(a, b string) int {
		return cmp.Or(cmp.Compare(d.keys[a].since, d.keys[b].since), strings.Compare(a, b))
	})
	earliest := d.keys[keys[0]]
	keys = keys[:min(len(keys), doubtsAtOnce)]
	slices.Sort(keys)
	var found []reached
	var whole bool
	if d.rounds < mostRounds && earliest.precedes(d.all) {
		var err error
		if found, whole, err = newGraph(g.session, g.scope, nil).builtOn(ctx, keys); err != nil {
			return err
		}
	}
	if d.rounds++; !whole {
		d.addAll(earliest)
		clear(d.fresh)
		return nil
	}
	for _, key := range keys {
		delete(d.fresh, key)
	}
	for _, r := range found {
		d.add(r.key, r.doubt)
	}
	return nil
}

type reached struct {
	key string
	doubt
}

// builtOn is for an empty graph, and some keys in order. Those may be outside the token's prefixes, as nothing of them is shown.
func (g *graph) builtOn(ctx context.Context, keys []string) (found []reached, whole bool, _ error) {
	lines := make([]*line, len(keys))
	for i, key := range keys {
		lines[i] = &line{key: key}
		g.reach(lines[i], g.doubts.keys[key].since-1)
	}
	for len(g.asking) > 0 {
		if err := g.loadLines(ctx); err != nil {
			return nil, false, err
		}
	}
	req, txns, members := &pb.ReadersRequest{Scope: g.scope}, map[change.TxnID]*obstacle{}, 0
	for _, l := range lines {
		if l.obstacle != nil {
			return nil, false, nil
		}
		d := g.doubts.keys[l.key]
		watch := &pb.Watch{Key: l.key, After: d.since}
		if version := l.actual(d.since).Version; version != 0 {
			watch.Versions = append(watch.Versions, version)
		}
		for _, e := range l.changes[l.upTo(d.since-1):] {
			watch.Versions = append(watch.Versions, e.Version)
			// Not every change of a transaction declares the keys that it found absent.
			if id := (change.TxnID{Commit: hlc.Timestamp(e.Commit), Shard: e.Shard}); e.Members > 1 && !e.Target && e.Op != recantpb.Op_OP_REVERT && txns[id] == nil {
				txns[id], members = d.why, members+int(e.Members)
			}
		}
		req.Watches = append(req.Watches, watch)
	}
	if members > mostChanges {
		return nil, false, nil
	}
	resps, err := g.readers.CallEvery(ctx, req)
	if err != nil {
		return nil, false, err
	}
	for _, resp := range resps {
		if resp.TooLarge {
			return nil, false, nil
		}
		for _, reader := range resp.Readers {
			found = append(found, reached{reader.Key, doubt{reader.Commit, g.doubts.keys[keys[reader.Watch]].why}})
		}
	}
	if len(txns) == 0 {
		return found, true, nil
	}
	written, err := g.deps.Lookup.MembersOf(ctx, slices.Collect(maps.Keys(txns)))
	for _, m := range written {
		found = append(found, reached{m.Key, doubt{m.Commit, txns[change.TxnID{Commit: hlc.Timestamp(m.Commit), Shard: m.Shard}]}})
	}
	return found, true, err
}
