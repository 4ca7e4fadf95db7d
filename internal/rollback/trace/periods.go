package trace

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Where a search meets many plain scans, those that are not lookups, the groups do not each judge them all. They send the driver
// their own, and the period of each tainted version: the time in which a scan would have read it. The driver joins the two (join.go), and
// announces each scan's first tainted key. So a scan and a period each travel once. This file has a group's part.
//
// A period goes by commit times, as a moment does. It never changes, since a search has all of a tainted key's later changes.

// plainScan is a scan that is not a lookup, encoded. Its hash names it.
type plainScan []byte

func appendPlainScan(to []byte, s change.Scan) []byte {
	to = binary.LittleEndian.AppendUint64(to, uint64(s.AsOf))
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(to, s.Prefix), s.After), s.Through)
}

// bounds are a plainScan's fields.
type bounds struct {
	asOf                   hlc.Timestamp
	prefix, after, through []byte
}

func readBounds(r *codec.Reader) bounds {
	return bounds{hlc.Timestamp(r.Uint64()), r.Bytes(), r.Bytes(), r.Bytes()}
}

func (s plainScan) bounds() bounds {
	r := codec.NewReader(s)
	return readBounds(&r)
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

// hit says which tainted version comes first among those that a plain scan read.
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
	// declarers has the events that declared each plain scan, and untold those scans that the driver has yet to get.
	declarers map[uint64][]declarer
	untold    []plainScan
	// prefixes is nil until the driver has asked for the periods under those. undated are the tainted events that it has yet to get.
	prefixes []string
	undated  []uint32
	// commits has the events whose commit times are below their versions, up to lagged of them. lateOf has the late events by key.
	commits map[uint32]hlc.Timestamp
	lagged  int
	lateOf  map[string]uint32
}

// listPlainScans is for the start of a search, by which it has all the events that declared any.
func (s *search) listPlainScans(ctx context.Context) error {
	s.joining = joining{declarers: map[uint64][]declarer{}}
	byHash := map[uint64]int{}
	for _, c := range s.scanners {
		for place, scan := range c.scans {
			if scan.IsLookup() {
				continue
			}
			plain := plainScan(appendPlainScan(nil, scan))
			hash := hashOfBytes(plain)
			if i, known := byHash[hash]; !known {
				byHash[hash], s.untold = len(s.untold), append(s.untold, plain)
			} else if !slices.Equal(s.untold[i], plain) {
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

// hearOfJoin takes the driver's request for periods, and its hits.
func (s *search) hearOfJoin(ctx context.Context, req *pb.StepRequest) error {
	if len(req.GetPeriodsUnder()) > 0 {
		s.prefixes, s.commits, s.lateOf = req.GetPeriodsUnder(), map[uint32]hlc.Timestamp{}, map[string]uint32{}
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

// tellOfJoin adds to a reply about so many bytes of the scans and periods that the driver has yet to get.
func (s *search) tellOfJoin(resp *pb.StepResponse, room int, pace func()) {
	for ; len(s.untold) > 0 && len(resp.GetPlainScans()) < max(room, 1); s.untold = s.untold[1:] {
		resp.PlainScans = append(resp.PlainScans, s.untold[0]...)
	}
	for ; s.prefixes != nil && s.lagged < len(s.lagging); s.lagged++ {
		s.commits[s.lagging[s.lagged].number] = s.lagging[s.lagged].commit
	}
	commitOf := func(number uint32) hlc.Timestamp {
		if commit, lags := s.commits[number]; lags {
			return commit
		}
		return s.list[number].version
	}
	for ; len(s.undated) > 0 && len(resp.GetPeriods()) < max(room, 1); s.undated = s.undated[1:] {
		if len(s.undated)%visitsPerPace == 0 {
			pace()
		}
		number := s.undated[0]
		p := period{version: s.list[number].version, from: commitOf(number), until: hlc.Max, key: s.textAt(s.list[number].text)}
		if !slices.ContainsFunc(s.prefixes, func(prefix string) bool { return hasPrefix(p.key, prefix) }) {
			continue
		}
		if next := s.successors[number]; next != 0 {
			p.until = commitOf(next)
		} else if late := s.lateOf[string(p.key)]; late != 0 && late != number {
			p.until = commitOf(late)
		}
		if p.from < p.until {
			resp.Periods = p.appendTo(resp.Periods)
		}
	}
}
