package trace

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

// Where a search meets many scans and lookups, the groups do not each judge them all. They send the driver their own, and the period of
// each tainted version: the time in which a scan would have read it. The driver joins the two (join.go), and announces each
// scan's first tainted key. So a scan and a period each travel once. This file has a group's part, and placings.go what lookups need besides.
//
// A period goes by commit times, as a moment does. It never changes, since a search has all of a tainted key's later changes.

// appendScan encodes a scan or a lookup. The hash of that names it.
func appendScan(to []byte, s change.Scan) []byte {
	to = binary.LittleEndian.AppendUint64(to, uint64(s.AsOf))
	for _, text := range [...]string{s.Prefix, s.After, s.Through, s.Field, s.Equals, s.From, s.To} {
		to = codec.AppendBytes(to, text)
	}
	return to
}

// bounds are an encoded scan's fields.
type bounds struct {
	asOf                                            hlc.Timestamp
	prefix, after, through, field, equals, from, to []byte
}

func readBounds(r *codec.Reader) bounds {
	return bounds{hlc.Timestamp(r.Uint64()), r.Bytes(), r.Bytes(), r.Bytes(), r.Bytes(), r.Bytes(), r.Bytes(), r.Bytes()}
}

func (b bounds) scan() change.Scan {
	return change.Scan{
		AsOf: b.asOf, Prefix: string(b.prefix), After: string(b.after), Through: string(b.through),
		Field: string(b.field), Equals: string(b.equals), From: string(b.from), To: string(b.to),
	}
}

// appendRange returns the scan's places, from low up to but not including high. They are put at the end of text.
func (b bounds) appendRange(text []byte) (_, low, high []byte) {
	if len(b.field) > 0 {
		r := fieldrange.Of(&recantpb.ScanRange{After: string(b.after), Through: string(b.through), Equals: b.equals, From: b.from, To: b.to})
		text, low = appended(text, []byte(r.Low))
		text, high = appended(text, []byte(r.High))
		return text, low, high
	}
	next, pastKeys := []byte{0}, []byte{0xff} // no key has that byte
	if low = b.prefix; len(b.after) > 0 && bytes.Compare(b.after, b.prefix) >= 0 {
		text, low = appended(text, b.after, next)
	}
	if text, high = appended(text, b.prefix, pastKeys); len(b.through) > 0 && bytes.Compare(b.through, high) < 0 {
		text, high = appended(text, b.through, next)
	}
	return text, low, high
}

// period is a tainted version, which is its key's from one moment until another.
type period struct {
	version, from, until hlc.Timestamp
	key                  []byte
}

func (p *period) appendTo(to []byte) []byte {
	lasts := uint64(p.until - p.from)
	if p.until == hlc.Max {
		lasts = 0
	}
	return codec.AppendBytes(codec.AppendUvarints(binary.LittleEndian.AppendUint64(to, uint64(p.version)), uint64(p.version-p.from), lasts), p.key)
}

func readPeriod(r *codec.Reader) (p period) {
	p.version = hlc.Timestamp(r.Uint64())
	p.from = p.version - hlc.Timestamp(r.Uvarint())
	if p.until = p.from + hlc.Timestamp(r.Uvarint()); p.until == p.from {
		p.until = hlc.Max
	}
	p.key = r.Bytes()
	return p
}

// hit says which tainted version comes first among those that a scan read.
type hit struct {
	scan    uint64
	version hlc.Timestamp
	key     []byte
}

func (f hit) appendTo(to []byte) []byte {
	return codec.AppendBytes(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(to, f.scan), uint64(f.version)), f.key)
}

func readHit(r *codec.Reader) hit {
	return hit{r.Uint64(), hlc.Timestamp(r.Uint64()), r.Bytes()}
}

// joining is what a search has to tell the driver for its join.
type joining struct {
	// declarers has the events that declared each scan, and untold those scans that the driver has yet to get, encoded.
	declarers map[uint64][]declarer
	untold    [][]byte
	// dating says that the driver has asked for periods: under some prefixes, or for some fields. undated are the tainted events that it has yet to get.
	dating   bool
	prefixes []string
	undated  []uint32
	placer
	// commits has the events whose commit times are below their versions, up to lagged of them. lateOf has the late events by key.
	commits map[uint32]hlc.Timestamp
	lagged  int
	lateOf  map[string]uint32
}

// listScans is for the start of a search, by which it has all the events that declared any.
func (s *search) listScans(ctx context.Context) error {
	s.joining = joining{declarers: make(map[uint64][]declarer, len(s.scanners))}
	byHash := make(map[uint64]int, len(s.scanners))
	var encoded []byte
	for _, c := range s.scanners {
		for place, scan := range c.scans {
			encoded = appendScan(encoded[:0], scan)
			hash := hashOfBytes(encoded)
			if i, known := byHash[hash]; !known {
				byHash[hash], s.untold = len(s.untold), append(s.untold, slices.Clone(encoded))
			} else if !slices.Equal(s.untold[i], encoded) {
				return errTooDear
			}
			s.declarers[hash] = append(s.declarers[hash], declarer{c.number, firstScanPlace + place})
		}
		if err := s.spend(ctx, 1); err != nil {
			return err
		}
	}
	return nil
}

// beginsJoin reports whether a request is the one that asks for periods.
func beginsJoin(req *pb.StepRequest) bool { return len(req.GetPeriodsUnder())+len(req.GetFields()) > 0 }

// hearOfJoin takes the driver's request for periods, and its hits.
func (s *search) hearOfJoin(ctx context.Context, req *pb.StepRequest) error {
	if beginsJoin(req) {
		s.dating, s.prefixes, s.commits, s.lateOf = true, req.GetPeriodsUnder(), map[uint32]hlc.Timestamp{}, map[string]uint32{}
		s.placer = placer{fields: req.GetFields(), taintOf: map[string]*keyTaint{}}
		for number := range s.late {
			s.lateOf[string(s.textAt(s.list[number].text))] = number
		}
		for number, tainted := range s.tainted {
			if tainted { // those that have yet to be settled will come twice
				s.undated = append(s.undated, uint32(number))
			}
		}
		for _, scans := range s.judged.ofOwnPast {
			for _, scan := range scans {
				if err := s.judged.learnShown(s.part.Source, scan.AsOf, s.After); err != nil {
					return err
				}
			}
		}
	}
	r, pace := codec.NewReader(req.GetHits()), s.part.pace(ctx)
	for i := 0; r.More(); i++ {
		f := readHit(&r)
		if declarers := s.declarers[f.scan]; len(declarers) > 0 && !r.Failed() {
			key := slices.Clone(f.key)
			for _, d := range declarers {
				s.blame(d.number, cause{d.place, key, f.version})
			}
		}
		if i%visitsPerPace == 0 {
			pace()
		}
	}
	return malformed(&r)
}

// tellOfJoin adds to a reply about so many bytes of the scans, periods and placings that the driver has yet to get.
func (s *search) tellOfJoin(ctx context.Context, resp *pb.StepResponse, room int) error {
	for ; len(s.untold) > 0 && len(resp.GetJoinedScans()) < max(room, 1); s.untold = s.untold[1:] {
		resp.JoinedScans = append(resp.JoinedScans, s.untold[0]...)
	}
	for ; s.dating && s.lagged < len(s.lagging); s.lagged++ {
		s.commits[s.lagging[s.lagged].number] = s.lagging[s.lagged].commit
	}
	for pace := s.part.pace(ctx); len(s.undated) > 0 && len(resp.GetPeriods()) < max(room, 1); s.undated = s.undated[1:] {
		if len(s.undated)%visitsPerPace == 0 {
			pace()
		}
		p := s.periodOf(s.undated[0])
		if s.noteTaint(p.key, s.undated[0]); p.from < p.until && slices.ContainsFunc(s.prefixes, func(prefix string) bool { return hasPrefix(p.key, prefix) }) {
			resp.Periods = p.appendTo(resp.Periods)
		}
	}
	if len(s.undated) > 0 { // a key may have more
		return nil
	}
	return s.tellPlacings(ctx, resp, room)
}

func (s *search) hasMoreToJoin() bool { return len(s.untold)+len(s.undated) > 0 || s.hasPlacings() }

func (s *search) commitOf(number uint32) hlc.Timestamp {
	if commit, lags := s.commits[number]; lags {
		return commit
	}
	return s.list[number].version
}

// replacing returns the next change of a tainted event's key, or zero.
func (s *search) replacing(number uint32) uint32 {
	if next := s.successors[number]; next != 0 {
		return next
	}
	if late := s.lateOf[string(s.textAt(s.list[number].text))]; late != number {
		return late
	}
	return 0
}

func (s *search) periodOf(number uint32) period {
	p := period{version: s.list[number].version, from: s.commitOf(number), until: hlc.Max, key: s.textAt(s.list[number].text)}
	if next := s.replacing(number); next != 0 {
		p.until = s.commitOf(next)
	}
	return p
}
