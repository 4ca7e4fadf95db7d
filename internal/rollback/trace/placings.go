package trace

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/fieldtaint"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// For a join's lookups, a group tells the driver each tainted key's placing: the periods in which a lookup of some value of a field would have
// read it, by the rules of package fieldtaint, and its tainted versions. It tells it again whenever the key has more taint, which only adds to it.

// datedBytes are a commit time and a version.
const datedBytes = 16

// placer is a search's part in that.
type placer struct {
	fields []*pb.JoinedField
	// taintOf has the keys under those fields' prefixes. unplaced are those with taint that the driver has yet to hear of.
	taintOf  map[string]*keyTaint
	unplaced []*keyTaint
	// placing are those that it is at, as they were when it began, with their spells. It has done so many of the fields.
	placing []*keyTaint
	spells  [][]fieldtaint.Spell
	done    int
	// pieces are placings that are ready to be sent, of so many bytes.
	pieces     [][]byte
	pieceBytes int
}

// eventsPerPlacing bounds the keys that are placed together, unless one has more.
const eventsPerPlacing = 16 * store.PrefetchBatch

func (p *placer) hasPlacings() bool { return len(p.unplaced)+len(p.placing)+len(p.pieces) > 0 }

type keyTaint struct {
	key     string
	events  []uint32
	waiting bool
}

func (p *placer) noteTaint(key []byte, number uint32) {
	if !slices.ContainsFunc(p.fields, func(f *pb.JoinedField) bool { return hasPrefix(key, f.GetPrefix()) }) {
		return
	}
	k := p.taintOf[string(key)]
	if k == nil {
		k = &keyTaint{key: string(key)}
		p.taintOf[k.key] = k
	}
	if k.events = append(k.events, number); !k.waiting {
		k.waiting, p.unplaced = true, append(p.unplaced, k)
	}
}

// tellPlacings adds about so many bytes of them to a reply.
func (s *search) tellPlacings(ctx context.Context, resp *pb.StepResponse, room int) error {
	for s.hasPlacings() && len(resp.GetPlacings()) < max(room, 1) {
		switch {
		case len(s.pieces) > 0:
			resp.Placings, s.pieceBytes = append(resp.Placings, s.pieces[0]...), s.pieceBytes-len(s.pieces[0])
			s.pieces[0], s.pieces = nil, s.pieces[1:]
		case len(s.placing) == 0:
			s.beginPlacing()
		default:
			if err := cmp.Or(s.placeIn(ctx, s.done, room), s.spend(ctx, 0)); err != nil {
				return err
			}
			if s.done++; s.done == len(s.fields) {
				s.placing, s.spells, s.done = nil, nil, 0
			}
		}
	}
	return nil
}

// beginPlacing takes the next few keys. One that gains taint from now on is told again.
func (s *search) beginPlacing() {
	var unknown []string
	for events := 0; len(s.unplaced) > 0 && len(s.placing) < store.PrefetchBatch && events < eventsPerPlacing; s.unplaced = s.unplaced[1:] {
		k := s.unplaced[0]
		spells := s.spellsOf(k)
		if len(spells) > 1 {
			unknown = append(unknown, k.key)
		}
		s.placing, s.spells = append(s.placing, &keyTaint{key: k.key, events: slices.Clone(k.events)}), append(s.spells, spells)
		k.waiting, events = false, events+len(k.events)
	}
	s.part.Source.PrefetchKeys(unknown)
}

func (s *search) spellsOf(k *keyTaint) (spells []fieldtaint.Spell) {
	slices.SortFunc(k.events, func(a, b uint32) int { return cmp.Compare(s.list[a].version, s.list[b].version) })
	k.events = slices.Compact(k.events)
	for _, number := range k.events {
		spell := fieldtaint.Spell{From: s.list[number].version, Until: hlc.Max}
		if next := s.replacing(number); next != 0 {
			spell.Until = s.list[next].version
		}
		if last := len(spells) - 1; last >= 0 && spells[last].Until >= spell.From {
			spells[last].Until = spell.Until
		} else {
			spells = append(spells, spell)
		}
	}
	return spells
}

// placeIn makes the pieces for one field.
func (s *search) placeIn(ctx context.Context, number, room int) error {
	field, some, spells := s.fields[number], s.placing, s.spells
	p, earliest, latest := s.part, hlc.Timestamp(field.GetEarliest()), hlc.Timestamp(field.GetLatest())
	var places, versions []byte
	var current int
	var later []fieldtaint.Made
	known := func(string) (hlc.Timestamp, []fieldtaint.Made) {
		first := some[current].events[0]
		if later = later[:0]; s.list[first].kind.reverts() { // it does not name what it replaced
			return 0, nil
		}
		for number := first; number != 0 && s.list[number].version <= spells[current][0].Until; number = s.replacing(number) {
			later = append(later, fieldtaint.Made{Version: s.list[number].version, Commit: s.commitOf(number)})
		}
		return s.list[first].follows, later
	}
	keys := func(yield func(string, []fieldtaint.Spell) bool) {
		for i, k := range some {
			current = i
			last := k.events[len(k.events)-1]
			if !hasPrefix([]byte(k.key), field.GetPrefix()) || s.commitOf(k.events[0]) > latest || s.periodOf(last).until <= earliest {
				continue
			}
			if places, versions = places[:0], versions[:0]; !yield(k.key, spells[i]) {
				return
			}
			for _, event := range k.events {
				versions = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(versions, uint64(s.commitOf(event))), uint64(s.list[event].version))
			}
			for piece := range piecesOf(number, owner{[]byte(k.key), versions}, places, room) {
				s.pieces, s.pieceBytes = append(s.pieces, piece), s.pieceBytes+len(piece)
			}
		}
	}
	c := fieldtaint.Case{History: p.History, Keys: keys, Known: known, Pace: func() error { return p.Pacer.Step(ctx) }}
	return fieldtaint.Places(c, field.GetField(), latest, func(sortKey string, from, until hlc.Timestamp) {
		places = (&period{from, from, until, []byte(sortKey)}).appendTo(places)
	})
}

// piecesOf cuts a placing into some of about so many bytes, which the driver takes as so many tellings. Each needs all the
// versions, so it has at least as many bytes of places.
func piecesOf(field int, o owner, places []byte, room int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(places) > 0 {
			r := codec.NewReader(places)
			for r.More() && len(places)-r.Len() < max(room, len(o.versions)) {
				readPeriod(&r)
			}
			n := len(places) - r.Len()
			if !yield(appendPlacing(nil, field, o, places[:n])) {
				return
			}
			places = places[n:]
		}
	}
}

// appendPlacing takes places as periods, whose keys are sort keys.
func appendPlacing(to []byte, field int, o owner, places []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(binary.AppendUvarint(to, uint64(field)), o.key), o.versions), places)
}
