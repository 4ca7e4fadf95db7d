package replica

import (
	"bytes"
	"context"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

// Data from format 1 does not say whose it is, and Raft would take another cluster's log for a part of its own. So
// before it takes any part, it is compared with the peers'. Two replicas of a group have applied the same entries, as far as
// each has got, and have the same entry wherever their logs have the same index and term.

// Inspection is data that takes no part yet.
type Inspection struct {
	store   *store.Store
	logged  map[cluster.GroupID]*wal.Group
	samples []peer.Sample
}

// Inspect may apply entries that are not committed, so the store must then be closed with no checkpoint.
func Inspect(st *store.Store, logged map[cluster.GroupID]*wal.Group) *Inspection {
	in := &Inspection{store: st, logged: logged}
	for _, g := range st.Groups() {
		s, ok := sampleOf(g)
		if !ok {
			continue
		}
		in.samples = append(in.samples, sampleWithLog(g, s, in.entriesFrom(g.ID(), s.Index+1)))
	}
	return in
}

// HasHistory reports whether any group holds a change.
func (in *Inspection) HasHistory() bool { return slices.ContainsFunc(in.samples, hasHistory) }

// sampleWithLog adds to a sample what the entries after it show. If it has no history, some of them are applied to g.
func sampleWithLog(g *store.Group, s peer.Sample, later []*wire.LogEntry) peer.Sample {
	if !hasHistory(s) {
		s = sampleAtFirstChange(g, s, later)
	}
	if i := slices.IndexFunc(later, hasData); i >= 0 {
		s.Logged = digestOf(later[i])
	}
	return s
}

func hasData(e *wire.LogEntry) bool { return len(e.Data) > 0 }

// sampleAtFirstChange is for a group so young that all its history is in the log.
func sampleAtFirstChange(g *store.Group, empty peer.Sample, entries []*wire.LogEntry) peer.Sample {
	for _, e := range entries {
		if e.ChangesMembers || g.Apply(e.Index, e.Term, e.Data) != nil {
			break
		}
		if s, ok := sampleOf(g); ok && hasHistory(s) {
			s.Tentative = true
			return s
		}
	}
	return empty
}

func hasHistory(s peer.Sample) bool { return !bytes.Equal(s.Chain, make([]byte, len(s.Chain))) }

func sampleOf(g *store.Group) (_ peer.Sample, ok bool) {
	at, chain := g.Ancestry()
	return peer.Sample{Group: g.ID(), Index: at.Index, Term: at.Term, Stamp: at.Stamp, Chain: chain}, at.Index > 0 && chain != nil
}

func digestOf(e *wire.LogEntry) peer.EntryDigest {
	return peer.EntryDigest{Index: e.Index, Term: e.Term, Sum: crc32.ChecksumIEEE(e.Data)}
}

// entriesFrom returns none unless the log has that index.
func (in *Inspection) entriesFrom(id cluster.GroupID, index uint64) []*wire.LogEntry {
	if g := in.logged[id]; g != nil && len(g.Entries) > 0 && index-g.Entries[0].Index < uint64(len(g.Entries)) {
		return g.Entries[index-g.Entries[0].Index:]
	}
	return nil
}

// Samples returns one for each group that has data.
func (in *Inspection) Samples() []peer.Sample { return in.samples }

// Compare is a peer.Comparer. It never fails.
func (in *Inspection) Compare(_ context.Context, samples []peer.Sample) (c peer.Comparison, _ error) {
	for _, theirs := range samples {
		if i := slices.IndexFunc(in.samples, func(s peer.Sample) bool { return s.Group == theirs.Group }); i >= 0 {
			compareGroup(&c, in.store.Group(theirs.Group), in.samples[i], theirs, in.entriesFrom(theirs.Group, theirs.Logged.Index))
		}
	}
	return c, nil
}

// compare is the peer.Comparer of a node that runs.
func (h *Host) compare(ctx context.Context, samples []peer.Sample) (c peer.Comparison, _ error) {
	for _, theirs := range samples {
		r := h.Replica(theirs.Group)
		if r == nil {
			continue
		}
		var entries []*raftpb.Entry
		if err := h.inLoop(ctx, func() { entries = slices.Clone(r.log.entries) }); err != nil {
			return peer.Comparison{}, err
		}
		if err := compareRunning(&c, r.store, entries, theirs); err != nil {
			return peer.Comparison{}, err
		}
	}
	return c, nil
}

// compareRunning is compareGroup for a store that must apply only what is committed. With no leader, all of a young
// group's history may wait in the log, and a sample without it would agree with anyone. So a store in memory applies it.
func compareRunning(c *peer.Comparison, g *store.Group, entries []*raftpb.Entry, theirs peer.Sample) error {
	own, ok := sampleOf(g)
	if !ok {
		return nil
	}
	from := func(index uint64) []*raftpb.Entry {
		if len(entries) == 0 || index-entries[0].GetIndex() >= uint64(len(entries)) {
			return nil
		}
		return entries[index-entries[0].GetIndex():]
	}
	logged := from(theirs.Logged.Index)
	atTheirs := loggedEntries(logged[:min(1, len(logged))])
	var later []*wire.LogEntry
	if !hasHistory(own) {
		later = loggedEntries(from(own.Index + 1))
	}
	if !slices.ContainsFunc(later, hasData) {
		compareGroup(c, g, own, theirs, atTheirs)
		return nil
	}
	scratch, err := store.Open(vfs.NewMem(), "store", []cluster.GroupID{g.ID()}, store.Options{CacheBytes: 1 << 20, Unpaced: true})
	if err != nil {
		return err
	}
	g = scratch.Group(g.ID())
	compareGroup(c, g, sampleWithLog(g, own, later), theirs, atTheirs)
	return scratch.Close()
}

// compareGroup adds to c what this side can see of whether two replicas are of one group. logged begins at the index of their entry.
func compareGroup(c *peer.Comparison, g *store.Group, own, theirs peer.Sample, logged []*wire.LogEntry) {
	c.Samples = append(c.Samples, own)
	if len(logged) > 0 && logged[0].Term == theirs.Logged.Term && digestOf(logged[0]) != theirs.Logged {
		c.Differs = true
	}
	if own.Index < theirs.Index {
		return
	}
	chain, err := g.Chain(theirs.Stamp)
	known := err == nil && g.Whole() && !g.Damaged()
	switch {
	case own.Term >= theirs.Term && own.Stamp >= theirs.Stamp && (!known || bytes.Equal(chain[:], theirs.Chain)):
		c.Related = c.Related || known && hasHistory(theirs)
	case own.Term != theirs.Term && (own.Tentative || theirs.Tentative):
		c.Disputed = true
	default:
		c.Differs = true
	}
}
