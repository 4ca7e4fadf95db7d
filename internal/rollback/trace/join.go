package trace

import (
	"bytes"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// join is the driver's part in judging many scans and lookups (periods.go). It holds them, and matches the periods that come against
// them. A scan's first key only ever moves to an earlier one, so periods may come in any order, and twice, and none is kept.
type join struct {
	crew crew
	// text has the scans, encoded, and known where each begins, by its hash.
	text  []byte
	known map[uint64]uint32
	// plain has those that are not lookups. fields has the lookups of each field, by the number that the groups know it by.
	plain    space
	fields   []*space
	numberOf map[fieldName]int
	// left are lookups of too many fields, for the groups to judge. They take so many bytes.
	left      []uint32
	leftBytes int
	begun     bool

	// So many periods have been waiting to be matched, since some time.
	waiting int
	since   time.Time
	// hits have yet to be announced.
	hits []byte
	// bytes is the memory that it holds, and cost the driver's work so far.
	bytes, cost int64
}

type fieldName struct{ prefix, field string }

const (
	// bytesBesideScan is for the map, its range, and a short first key.
	bytesBesideScan = 160
	// Each group tries each tainted key against every field's prefix, so a join has mostFields. mostLeft lookups may be of others.
	mostFields, mostLeft = 256, 8 * maxSearchedScans
	// It costs 1 to take in a scan or a period, or to look at scansPerCost scans.
	scansPerCost = 8
	// More than fewPeriods may take a pass over all the scans. So those wait for more, up to longestUnmatched.
	fewPeriods, longestUnmatched = 256, 250 * time.Millisecond
)

// hear takes the scans and periods in a group's reply.
func (j *join) hear(reply *pb.StepResponse, pace func()) error {
	scans := reply.GetJoinedScans()
	for r, i := codec.NewReader(scans), 0; r.More(); i++ {
		rest := scans[len(scans)-r.Len():]
		b := readBounds(&r)
		if r.Failed() {
			return errMalformed
		}
		if err := j.hearScan(rest[:len(rest)-r.Len()], b); err != nil {
			return err
		}
		if i%visitsPerPace == 0 {
			pace()
		}
	}
	if j.waiting == 0 {
		j.since = time.Now()
	}
	r := codec.NewReader(reply.GetPeriods())
	for ; r.More(); j.waiting++ {
		if p := readPeriod(&r); !r.Failed() {
			j.plain.add(p)
		}
		if j.waiting%visitsPerPace == 0 {
			pace()
		}
	}
	if r.Failed() {
		return errMalformed
	}
	for r = codec.NewReader(reply.GetPlacings()); r.More(); j.waiting++ {
		field := r.Uvarint()
		if field >= uint64(len(j.fields)) {
			return errMalformed
		}
		if j.fields[field].addPlacing(&r); j.waiting%visitsPerPace == 0 {
			pace()
		}
	}
	return malformed(&r)
}

func (j *join) hearScan(scan []byte, b bounds) error {
	hash := hashOfBytes(scan)
	switch at, known := j.known[hash]; {
	case known && bytes.HasPrefix(j.text[at:], scan):
		return nil
	case j.begun:
		return errOtherTaint
	case known, len(j.text) > mostTextBytes, len(j.left) > mostLeft, j.leftBytes > mostToldBytes:
		return errTooDear
	case j.known == nil:
		j.known, j.numberOf = map[uint64]uint32{}, map[fieldName]int{}
	}
	at := uint32(len(j.text))
	j.known[hash], j.text = at, append(j.text, scan...)
	j.bytes += int64(2*len(scan)) + bytesBesideScan
	if len(b.field) == 0 {
		j.plain.unsorted = append(j.plain.unsorted, at)
		return nil
	}
	number, known := j.numberOf[fieldName{string(b.prefix), string(b.field)}]
	if !known && len(j.fields) == mostFields {
		j.left, j.leftBytes = append(j.left, at), j.leftBytes+len(scan)
		return nil
	} else if !known {
		field := &pb.JoinedField{Prefix: string(b.prefix), Field: string(b.field), Earliest: uint64(hlc.Max)}
		number, j.fields = len(j.fields), append(j.fields, &space{field: field})
		j.numberOf[fieldName{field.GetPrefix(), field.GetField()}] = number
	}
	s := j.fields[number]
	s.unsorted, s.field.Earliest, s.field.Latest = append(s.unsorted, at), min(s.field.Earliest, uint64(b.asOf)), max(s.field.Latest, uint64(b.asOf))
	return nil
}

func (j *join) spaces() []*space { return append([]*space{&j.plain}, j.fields...) }

func (j *join) scanAt(at uint32) bounds {
	r := codec.NewReader(j.text[at:])
	return readBounds(&r)
}

// begin is for when it has all the scans. It asks for the periods, unless there are no more than few scans.
// It returns those that the groups are to judge.
func (j *join) begin(req *pb.StepRequest, few int, pace func()) (theirs []change.Scan) {
	if j.begun = true; len(j.known) <= few {
		for _, s := range j.spaces() {
			j.left = append(j.left, s.unsorted...)
		}
		j.plain, j.fields = space{}, nil
	}
	for _, at := range j.left {
		theirs = append(theirs, j.scanAt(at).scan())
	}
	req.PeriodsUnder = j.prefixes(pace)
	for _, s := range j.fields {
		req.Fields = append(req.Fields, s.field)
	}
	for _, s := range j.spaces() {
		j.cost += int64(len(s.unsorted)) / j.crew.size()
		s.sort(j.text, j.crew, pace)
	}
	return theirs
}

// prefixes returns a few that cover the plain scans.
func (j *join) prefixes(pace func()) (prefixes []string) {
	for i, at := range j.plain.unsorted {
		if prefix := j.scanAt(at).prefix; !slices.ContainsFunc(prefixes, func(p string) bool { return hasPrefix(prefix, p) }) {
			if prefixes = append(prefixes, string(prefix)); len(prefixes) > fewPrefixes {
				return []string{""}
			}
		}
		if i%visitsPerPace == 0 {
			pace()
		}
	}
	return prefixes
}

// isDue reports whether the periods that wait should be matched before more come.
func (j *join) isDue() bool {
	return j.waiting <= fewPeriods || j.waiting >= len(j.known) || time.Since(j.since) > longestUnmatched
}

// match adds a hit for each scan that read one of the waiting periods, with a key below its first so far.
func (j *join) match(pace func()) {
	if j.waiting == 0 {
		return
	}
	looked, c := 0, j.crew
	if j.waiting <= fewPeriods {
		c = crew{}
	}
	for _, s := range j.spaces() {
		j.hits, looked = s.match(j.hits, looked, c, pace)
	}
	j.waiting, j.cost = 0, j.cost+int64(j.waiting+looked/scansPerCost)/c.size()
}

// takeHits removes the oldest, about so many bytes of them.
func (j *join) takeHits(most int) (some []byte) {
	r := codec.NewReader(j.hits)
	for r.More() && len(j.hits)-r.Len() < max(most, 1) {
		readHit(&r)
	}
	n := len(j.hits) - r.Len()
	some, j.hits = j.hits[:n:n], j.hits[n:]
	return some
}
