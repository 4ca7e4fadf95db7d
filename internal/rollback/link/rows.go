package link

import (
	"context"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/unit"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// sendBytes of rows go to the groups at a time.
	sendBytes      = 2 << 20
	versionsPerRow = 4096
	// batchKeys bound what the driver holds of a batch, however many groups there are.
	batchKeys = 16 << 10
)

// saver has the groups store their parts of the units. It keeps to one layout, so a split makes it fail.
//
// Invariant: a row is the same whichever driver sends it, since an earlier one's may arrive at any time. So batches and
// lists are cut by the progress's Ranges, and a group that has been made since gets what the split would have given it.
type saver struct {
	*linking
	layout *cluster.Layout
	links  *pb.Links

	// The batch being filled. It is full once some range has a chunk's keys.
	ties        map[cluster.GroupID][]*pb.Tie
	inRange     map[cluster.GroupID]int
	units, keys uint32
	full        bool

	unsent      map[cluster.GroupID]*pb.LinkRows
	unsentBytes int
}

func (l *linking) save(ctx context.Context) error {
	s := &saver{
		linking: l, layout: l.rt.Placement(), links: l.Found.Links(),
		ties: map[cluster.GroupID][]*pb.Tie{}, inRange: map[cluster.GroupID]int{}, unsent: map[cluster.GroupID]*pb.LinkRows{},
	}
	if len(s.layout.Ranges) < len(l.Ranges) {
		return errUnheardSplit
	}
	parts, err := l.graph.Sort(pages{ctx, l}, l.Room)
	if err != nil {
		return err
	}
	for l.Found.Count, l.Found.LargeKeys = uint64(parts.Units)+l.Spread.units(), uint64(parts.LargeKeys); l.Stored < parts.Len; {
		l.show(l.graph.Members() * l.Stored / parts.Len)
		if err := s.saveNext(ctx, parts); err != nil {
			return err
		}
	}
	if err := s.saveExtra(ctx); err != nil {
		return err
	}
	if err := s.send(ctx, 0); err != nil {
		return err
	}
	for _, g := range s.layout.AllGroups() {
		s.put(g, table.WholeLinksRow(s.links), []byte{1})
	}
	return s.send(ctx, 0)
}

// saveNext has the groups store one more part. The last one's rows may be left unsent.
func (s *saver) saveNext(ctx context.Context, parts *unit.Parts) error {
	units, err := parts.Read(s.Stored)
	for i := 0; err == nil && i < len(units); i++ {
		err = s.saveUnit(ctx, units[i])
	}
	if err == nil && len(s.ties) > 0 {
		err = s.endBatch(ctx)
	}
	if s.Stored++; err != nil || s.Stored == parts.Len {
		return err
	}
	if err := s.send(ctx, 0); err != nil {
		return err
	}
	return s.saveIfDue(ctx)
}

func (s *saver) saveUnit(ctx context.Context, u unit.Unit) error {
	shared := unit.Key{Name: s.Found.SharedKey, Members: s.Shares}
	if s.units++; u.TooLarge() && (u.Size > s.Largest || u.Size == s.Largest && u.Busiest.Busier(shared)) {
		s.Found.SharedKey, s.Shares, s.Largest = u.Busiest.Name, u.Busiest.Members, u.Size
	}
	for i, key := range u.Keys {
		tie, shard := tieOf(key, s.links), s.layout.ShardOf(key.Name)
		if !u.TooLarge() {
			tie.Unit, tie.Keys, tie.Several = s.units, uint32(u.Size), u.Busiest.Members > 1
		}
		g, then := s.layout.Ranges.Holding(shard).Group, s.Ranges.Holding(shard).Group
		s.ties[g], s.inRange[then], s.keys = append(s.ties[g], tie), s.inRange[then]+1, s.keys+1
		if s.full = s.full || s.inRange[then] >= table.ChunkKeys || s.keys >= batchKeys; s.full && (u.TooLarge() || i == len(u.Keys)-1) {
			if err := s.endBatch(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// tieOf leaves out the key's unit.
func tieOf(key unit.Key, links *pb.Links) *pb.Tie {
	tie := &pb.Tie{Key: key.Name}
	if uint64(key.Prev) < links.GetFirst() || key.Members == 1 && !links.GetSingles() {
		tie.Version, tie.Prev, tie.Op = uint64(key.Version), uint64(key.Prev), recantpb.Op(key.Op)
	}
	return tie
}

func rowOf(ties []*pb.Tie) []byte {
	slices.SortFunc(ties, func(a, b *pb.Tie) int { return strings.Compare(a.GetKey(), b.GetKey()) })
	value, _ := (&pb.Ties{Ties: ties}).MarshalVT() // no field can fail
	return value
}

func (s *saver) endBatch(ctx context.Context) error {
	for g, ties := range s.ties {
		if err := s.job.Step(ctx); err != nil {
			return err
		}
		s.put(g, table.TieRow(s.links, s.Found.Batches), rowOf(ties))
	}
	clear(s.ties)
	clear(s.inRange)
	s.Found.Batches, s.units, s.keys, s.full = s.Found.Batches+1, 0, 0, false
	return s.send(ctx, sendBytes)
}

func (s *saver) saveExtra(ctx context.Context) error {
	if !s.Found.Extra {
		return nil
	}
	byRange := map[cluster.Span][]hlc.Timestamp{}
	err := s.eachMember(ctx, func(m *member) {
		if m.extra {
			span := s.Ranges.Holding(s.layout.ShardOf(string(m.Key))).Span()
			byRange[span] = append(byRange[span], m.Version)
		}
	})
	if err != nil {
		return err
	}
	for span, versions := range byRange {
		slices.Sort(versions)
		for some := range slices.Chunk(versions, versionsPerRow) {
			for _, r := range s.layout.Ranges.Within(span) {
				s.put(r.Group, table.ExtraRows(s.links)+some[0].String(), table.ListOf(some))
			}
			if err := s.send(ctx, sendBytes); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *saver) put(g cluster.GroupID, name string, value []byte) {
	if s.unsent[g] == nil {
		s.unsent[g] = &pb.LinkRows{Rows: map[string][]byte{}}
	}
	s.unsent[g].Rows[name], s.unsentBytes = value, s.unsentBytes+len(name)+len(value)
}

// send does nothing unless more than so many bytes wait.
func (s *saver) send(ctx context.Context, bytes int) error {
	if s.unsentBytes <= bytes {
		return nil
	}
	s.job.Pause()
	stamps, err := persist(ctx, s.linking, func() (map[cluster.GroupID]*pb.Stamp, error) { return s.store.CallAll(ctx, s.unsent) })
	for _, stamp := range stamps {
		s.Found.At = max(s.Found.At, hlc.Timestamp(stamp.GetStamp()))
	}
	s.unsent, s.unsentBytes = map[cluster.GroupID]*pb.LinkRows{}, 0
	return err
}
