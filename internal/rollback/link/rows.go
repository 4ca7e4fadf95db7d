package link

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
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
type saver struct {
	*linking
	layout *cluster.Layout
	links  *pb.Links

	// The batch being filled. It is full once some group has a chunk's keys.
	ties        map[cluster.GroupID][]*pb.Tie
	units, keys uint32
	full        bool

	unsent      map[cluster.GroupID]*pb.LinkRows
	unsentBytes int
}

func (l *linking) save(ctx context.Context) error {
	transactions, _ := l.graph.Size()
	l.found.Rows, l.found.Extra, l.found.Transactions = table.AttemptRows(l.id, rand.Uint64()), len(l.extra) > 0, uint64(transactions)
	s := &saver{linking: l, layout: l.rt.Placement(), links: l.found.Links(), ties: map[cluster.GroupID][]*pb.Tie{}, unsent: map[cluster.GroupID]*pb.LinkRows{}}
	if err := s.saveUnits(ctx); err != nil {
		return err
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

func (s *saver) saveUnits(ctx context.Context) error {
	largest := 0
	for u := range s.graph.Units() {
		s.found.Count++
		if s.units++; u.TooLarge() {
			if s.found.LargeKeys += uint64(len(u.Keys)); len(u.Keys) > largest {
				s.found.SharedKey, largest = u.Busiest, len(u.Keys)
			}
		}
		for i, key := range u.Keys {
			tie, g := &pb.Tie{Key: key.Name}, s.layout.GroupOf(key.Name)
			if key.Prev < s.found.First || key.Members == 1 && !s.found.Singles {
				tie.Version, tie.Prev, tie.Op = uint64(key.Version), uint64(key.Prev), recantpb.Op(key.Op)
			}
			if !u.TooLarge() {
				tie.Unit, tie.Keys, tie.Several = s.units, uint32(len(u.Keys)), u.Several
			}
			s.ties[g], s.keys = append(s.ties[g], tie), s.keys+1
			if s.full = s.full || len(s.ties[g]) >= table.ChunkKeys || s.keys >= batchKeys; s.full && (u.TooLarge() || i == len(u.Keys)-1) {
				if err := s.endBatch(ctx); err != nil {
					return err
				}
			}
		}
	}
	if len(s.ties) == 0 {
		return nil
	}
	return s.endBatch(ctx)
}

func (s *saver) endBatch(ctx context.Context) error {
	for g, ties := range s.ties {
		slices.SortFunc(ties, func(a, b *pb.Tie) int { return strings.Compare(a.GetKey(), b.GetKey()) })
		value, err := (&pb.Ties{Ties: ties}).MarshalVT()
		if err != nil {
			return err
		}
		s.put(g, table.TieRow(s.links, s.found.Batches), value)
	}
	clear(s.ties)
	s.found.Batches, s.units, s.keys, s.full = s.found.Batches+1, 0, 0, false
	return s.send(ctx, sendBytes)
}

func (s *saver) saveExtra(ctx context.Context) error {
	byGroup := map[cluster.GroupID][]hlc.Timestamp{}
	for _, ref := range s.extra {
		g := s.layout.GroupOf(ref.Key)
		byGroup[g] = append(byGroup[g], ref.Version)
	}
	for g, versions := range byGroup {
		slices.Sort(versions)
		for some := range slices.Chunk(versions, versionsPerRow) {
			s.put(g, table.ExtraRows(s.links)+some[0].String(), table.ListOf(some))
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
	stamps, err := s.store.CallAll(ctx, s.unsent)
	for _, stamp := range stamps {
		s.found.At = max(s.found.At, hlc.Timestamp(stamp.GetStamp()))
	}
	s.unsent, s.unsentBytes = map[cluster.GroupID]*pb.LinkRows{}, 0
	s.rt.Clock().Observe(s.found.At)
	return err
}
