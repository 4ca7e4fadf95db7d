package trace

import (
	"cmp"
	"context"
	"encoding/binary"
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
}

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
	for len(s.unplaced) > 0 && len(resp.GetPlacings()) < max(room, 1) {
		some := s.unplaced[:min(len(s.unplaced), store.PrefetchBatch)]
		spells, unknown := make([][]fieldtaint.Spell, len(some)), []string(nil)
		for i, k := range some {
			if spells[i] = s.spellsOf(k); len(spells[i]) > 1 {
				unknown = append(unknown, k.key)
			}
		}
		s.part.Source.PrefetchKeys(unknown)
		for number, field := range s.fields {
			if err := s.placeIn(ctx, resp, number, field, some, spells); err != nil {
				return err
			}
		}
		for _, k := range some {
			k.waiting = false
		}
		s.unplaced = s.unplaced[len(some):]
	}
	return nil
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

func (s *search) placeIn(ctx context.Context, resp *pb.StepResponse, number int, field *pb.JoinedField, some []*keyTaint, spells [][]fieldtaint.Spell) error {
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
			if len(places) > 0 {
				resp.Placings = appendPlacing(resp.Placings, number, owner{[]byte(k.key), versions}, places)
			}
		}
	}
	c := fieldtaint.Case{History: p.History, Keys: keys, Known: known, Pace: func() error { return p.Pacer.Step(ctx) }}
	return fieldtaint.Places(c, field.GetField(), latest, func(sortKey string, from, until hlc.Timestamp) {
		places = (&period{from, from, until, []byte(sortKey)}).appendTo(places)
	})
}

// appendPlacing takes places as periods, whose keys are sort keys.
func appendPlacing(to []byte, field int, o owner, places []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(binary.AppendUvarint(to, uint64(field)), o.key), o.versions), places)
}
