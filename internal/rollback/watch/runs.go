package watch

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/radix"
)

// runs hold the keys of any number of rollbacks in a few sorted runs, as an LSM tree would, so that neither a
// look-up nor the replacing of one rollback's keys grows with their number.
type runs struct {
	list []*run // each over runRatio times the next
	// Each reading of a rollback has a number. The entries of one that is not in live are dropped at their next merge.
	live       map[uint32]summary
	numbers    map[string]uint32
	lastNumber uint32
	liveBytes  int64
}

const runRatio, entriesPerPace = 8, 256

// summary is of one rollback's keys.
type summary struct {
	id          string
	first, last string
	newest      hlc.Timestamp
	bytes       int64
}

type run struct {
	// Once runs have been merged, only bytes is set.
	summary
	byHash []entry
	// byName has the keys that are tainted now, for scans.
	byName []named
}

type entry struct {
	hash    uint64
	since   hlc.Timestamp
	reading uint32
	minds   Ways
}

type named struct {
	name    string
	reading uint32
}

const entryBytes = int64(unsafe.Sizeof(entry{}))

func (n named) bytes() int64 { return int64(unsafe.Sizeof(n)) + int64(len(n.name)) }

func newRuns() runs { return runs{live: map[uint32]summary{}, numbers: map[string]uint32{}} }

// add takes one rollback's keys, in order.
func (r *run) add(k Key) {
	r.first, r.last, r.newest = cmp.Or(r.first, k.Name), k.Name, max(r.newest, k.Since)
	r.byHash, r.bytes = append(r.byHash, entry{hash: xxhash.Sum64String(k.Name), since: k.Since, minds: k.Minds}), r.bytes+entryBytes
	if n := (named{name: k.Name}); k.Minds&Read != 0 {
		r.byName, r.bytes = append(r.byName, n), r.bytes+n.bytes()
	}
}

func (r *run) sort(pace func()) {
	order, sorted := make([]radix.Item, len(r.byHash)), make([]entry, len(r.byHash))
	for i, e := range r.byHash {
		order[i] = radix.Item{Digits: e.hash, Place: uint32(i)}
	}
	radix.ByDigits(order, pace)
	for i, item := range order {
		if sorted[i] = r.byHash[item.Place]; i%entriesPerPace == 0 {
			pace()
		}
	}
	r.byHash = sorted
}

func (s *runs) bytes() (sum int64) {
	for _, r := range s.list {
		sum += r.bytes
	}
	return sum
}

// replace drops a rollback's keys, and takes a sorted run of them unless that is nil.
func (s *runs) replace(id string, r *run, pace func()) {
	s.liveBytes -= s.live[s.numbers[id]].bytes
	if delete(s.live, s.numbers[id]); r != nil {
		s.lastNumber++
		for i := range r.byHash {
			r.byHash[i].reading = s.lastNumber
		}
		for i := range r.byName {
			r.byName[i].reading = s.lastNumber
		}
		r.id, s.numbers[id] = id, s.lastNumber
		s.live[s.lastNumber], s.liveBytes, s.list = r.summary, s.liveBytes+r.bytes, append(s.list, r)
	}
	for n := len(s.list); n > 1 && s.list[n-2].bytes <= runRatio*s.list[n-1].bytes; n-- {
		s.list = slices.Replace(s.list, n-2, n, s.merge(s.list[n-2], s.list[n-1], pace))
	}
	if s.bytes() > 2*s.liveBytes {
		all := new(run)
		for _, r := range slices.Backward(s.list) {
			all = s.merge(r, all, pace)
		}
		s.list = []*run{all}
	}
}

func (s *runs) merge(a, b *run, pace func()) *run {
	isLive := func(reading uint32) bool { _, is := s.live[reading]; return is }
	r := &run{
		byHash: merged(a.byHash, b.byHash, func(a, b *entry) bool { return a.hash < b.hash }, func(e *entry) bool { return isLive(e.reading) }, pace),
		byName: merged(a.byName, b.byName, func(a, b *named) bool { return a.name < b.name }, func(n *named) bool { return isLive(n.reading) }, pace),
	}
	r.bytes = int64(len(r.byHash)) * entryBytes
	for _, n := range r.byName {
		r.bytes += n.bytes()
	}
	return r
}

func merged[E any](a, b []E, less func(a, b *E) bool, keep func(*E) bool, pace func()) []E {
	all := make([]E, 0, len(a)+len(b))
	for ; len(a)+len(b) > 0; a = a[1:] {
		if len(a) == 0 || len(b) > 0 && less(&b[0], &a[0]) {
			a, b = b, a
		}
		if keep(&a[0]) {
			all = append(all, a[0])
		}
		if (len(a)+len(b))%entriesPerPace == 0 {
			pace()
		}
	}
	return all
}

func (s *runs) touched(touches iter.Seq[Touch], scans []change.Scan, pace func()) (ids []string) {
	if len(s.live) == 0 {
		return nil
	}
	found := map[uint32]bool{}
	for t := range touches {
		pace()
		for _, r := range s.list {
			r.findTouched(t, found)
		}
	}
	if len(scans) > 0 {
		s.findScanned(scans, found, pace)
	}
	for reading := range found {
		if of, live := s.live[reading]; live {
			ids = append(ids, of.id)
		}
	}
	return ids
}

func (r *run) findTouched(t Touch, found map[uint32]bool) {
	first := sort.Search(len(r.byHash), func(i int) bool { return r.byHash[i].hash >= t.Hash })
	for _, e := range r.byHash[first:] {
		if e.hash != t.Hash {
			return
		}
		// A group may have saved a change that its driver has yet to count, so the change at since is a touch too.
		if t.Ways&e.minds != 0 || t.Version < e.since || t.Version == e.since && t.Ways != Read {
			found[e.reading] = true
		}
	}
}

func (s *runs) findScanned(scans []change.Scan, found map[uint32]bool, pace func()) {
	oldest := slices.MinFunc(scans, func(a, b change.Scan) int { return cmp.Compare(a.AsOf, b.AsOf) }).AsOf
	for reading, of := range s.live { // a key that is clean now may have been tainted then
		if of.newest > oldest && slices.ContainsFunc(scans, func(scan change.Scan) bool {
			pace()
			return scan.AsOf < of.newest && scan.Place(of.first) <= 0 && scan.Place(of.last) >= 0
		}) {
			found[reading] = true
		}
	}
	for _, r := range s.list {
		r.findScanned(scans, found, pace)
	}
}

// findScanned visits each key once, however many scans have it.
func (r *run) findScanned(scans []change.Scan, found map[uint32]bool, pace func()) {
	type stretch struct{ from, to int }
	stretches := make([]stretch, len(scans))
	for i, scan := range scans {
		pace()
		stretches[i].from = sort.Search(len(r.byName), func(i int) bool { return scan.Place(r.byName[i].name) >= 0 })
		stretches[i].to = sort.Search(len(r.byName), func(i int) bool { return scan.Place(r.byName[i].name) > 0 })
	}
	slices.SortFunc(stretches, func(a, b stretch) int { return a.from - b.from })
	next := 0
	for _, s := range stretches {
		for next = max(next, s.from); next < s.to; next++ {
			if found[r.byName[next].reading] = true; next%entriesPerPace == 0 {
				pace()
			}
		}
	}
}
