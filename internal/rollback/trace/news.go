package trace

import (
	"math/rand/v2"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// news is the log of all that a search's groups have to hear: the tainted versions that any of them has named, and the scans
// with their verdicts. Each entry has the fields of a ROUND that say so. Taint is a closure, so a group may hear any run of entries at once.
type news struct {
	entries []*logged
	// byGroup has what the leaders of each group, or of its parent, have named, encoded with whole hashes.
	byGroup map[cluster.GroupID][][]byte
	// room is the bytes left for those two. Once it is negative byGroup gets no more, and entries are forgotten when every group has heard them.
	room      int64
	forgotten int

	// The hashes would be most of what the driver sends, so the groups get them without their last hashCut bytes. They say which reads
	// they have then taken for tainted ones, and relied has those that have yet to be checked. One mistake ends the search.
	// The oldest mistaken read is of a version that no mistake has tainted, so mistakes cannot vouch for each other.
	hashCut uint32
	relied  mentions
	// reliedBy has all that the leaders of each group have relied on, encoded, for as long as there is room.
	reliedBy map[cluster.GroupID][][]byte

	// unsent has so many mentions that wait for an entry with room for them.
	unsent  merger
	waiting int
	// all counts those too.
	all tally
	// hits counts the entries' bytes of those.
	hits  int64
	scans *hearing
	pace  func()
}

// logged is one entry.
type logged struct {
	*pb.News
	bytes, mentions int
	// given is nil unless it has been sent to the nodes, and is closed once it has reached all that it will.
	given <-chan struct{}
}

// An entry takes entryBytes beside its contents, and a mention usually mentionBytes.
const entryBytes, mentionBytes = 400, 11

// tally tells one set of mentions from another.
type tally struct {
	count int64
	sum   uint64
}

func (t *tally) add(other tally) { t.count, t.sum = t.count+other.count, t.sum+other.sum }

func tallyOf(encoded []byte, pace func()) (t tally, _ error) {
	s := stream{rest: encoded}
	for s.next() {
		if t.add(tally{1, scatter(s.version ^ hlc.Timestamp(s.hash))}); t.count%(16*visitsPerPace) == 0 {
			pace()
		}
	}
	return t, s.err()
}

// add takes some of a group's mentions, which the log does not have, and their tally.
func (n *news) add(g cluster.GroupID, encoded []byte, t tally) {
	n.unsent.add(encoded, 0)
	n.all.add(t)
	if n.waiting += int(t.count); n.room >= 0 && t.count > 0 {
		n.byGroup[g], n.room = append(n.byGroup[g], encoded), n.room-int64(cap(encoded))
	}
}

// rely takes the reads that a group has matched with the log.
func (n *news) rely(g cluster.GroupID, encoded []byte) error {
	if n.room >= 0 && len(encoded) > 0 {
		n.reliedBy[g], n.room = append(n.reliedBy[g], encoded), n.room-int64(cap(encoded))
	}
	return n.relied.addEncoded(encoded, n.pace)
}

// digestFor returns an entry with only the mentions that a group's leaders have found readers of. To that group it tells
// as much as all the entries that they have heard, if those have cut hashes and no scans. It returns nil if it would have over so many.
func (n *news) digestFor(g cluster.GroupID, most int) *pb.News {
	var all merger
	for _, encoded := range n.reliedBy[g] {
		all.add(encoded, 0)
	}
	told := &pb.StepRequest{HashCut: n.hashCut} // so a mistake is made again, and a new driver hears of it
	var last hlc.Timestamp
	for count, lastHash := 0, uint64(0); all.more(); {
		version, hash := all.pop()
		if version == last && hash == lastHash {
			continue
		}
		if count++; count > most {
			return nil
		} else if count%visitsPerPace == 0 {
			n.pace()
		}
		told.Tainted, last, lastHash = appendMention(told.Tainted, version-last, hash, n.hashCut), version, hash
	}
	return &pb.News{Name: rand.Uint64(), Told: told}
}

// namedBy returns all that the log has from a group, as long as it has had room.
func (n *news) namedBy(g cluster.GroupID) *sought {
	var m mentions
	for _, encoded := range n.byGroup[g] {
		_ = m.addEncoded(encoded, n.pace) // they have been tallied
	}
	m.sort(n.pace)
	return soughtOf(m, n.pace)
}

// grow adds an entry with at most so many mentions, the oldest first, if there is anything to tell. atRest says that
// every group has heard all the entries, and has named all that it found. If it adds none then, the search is over.
func (n *news) grow(most int, atRest bool) bool {
	e := &pb.StepRequest{}
	if n.room >= 0 { // or else a reliance on it could not be checked
		e.HashCut = n.hashCut
	}
	some := min(most, n.waiting)
	if e.Tainted, n.waiting = n.unsent.take(some, e.GetHashCut(), n.pace), n.waiting-some; !n.scans.next(e, atRest, most*mentionBytes, n.pace) {
		return false
	}
	entry := &logged{News: &pb.News{Name: rand.Uint64(), Told: e}, bytes: e.SizeVT(), mentions: some}
	n.entries, n.room, n.hits = append(n.entries, entry), n.room-int64(entry.bytes+entryBytes), n.hits+int64(len(e.GetHits()))
	return true
}

// isSound reports whether all that the groups have relied on is in the log.
func (n *news) isSound() bool {
	relied := n.relied
	n.relied = mentions{}
	return relied.len() == 0 || n.hasAll(relied)
}

// checkedTogether mentions, with their filter, fit the processor's cache.
const checkedTogether = 1 << 14

// hasAll reads the whole log, as one range of versions after another.
func (n *news) hasAll(m mentions) bool {
	m.sort(n.pace)
	var runs []stream
	for _, named := range n.byGroup {
		for _, encoded := range named {
			if s := (stream{rest: encoded}); s.next() {
				runs = append(runs, s)
			}
		}
	}
	for m.len() > 0 {
		end := min(checkedTogether, m.len())
		for end < m.len() && m.versions[end] == m.versions[end-1] {
			end++
		}
		var all bool
		if runs, all = soughtOf(mentions{m.versions[:end], m.hashes[:end]}, n.pace).areIn(runs, n.pace); !all {
			return false
		}
		m.versions, m.hashes = m.versions[end:], m.hashes[end:]
	}
	return true
}

// areIn takes streams that are each at a mention, and reads them past the last version that is sought. It returns those that have not ended.
func (s *sought) areIn(runs []stream, pace func()) (rest []stream, all bool) {
	known, last, visits := make([]bool, s.len()), s.versions[s.len()-1], 0
	rest = runs[:0]
	for _, run := range runs {
		more := true
		for ; more && run.version <= last; more = run.next() {
			if s.mayHave(run.version) {
				for i, _ := slices.BinarySearch(s.versions, run.version); i < s.len() && s.versions[i] == run.version; i++ {
					known[i] = known[i] || s.hashes[i] == run.hash
				}
			}
			if visits++; visits%(16*visitsPerPace) == 0 {
				pace()
			}
		}
		if more {
			rest = append(rest, run)
		}
	}
	return rest, !slices.Contains(known, false)
}

// forget is given how many entries every group has heard.
func (n *news) forget(heard int) {
	if n.room < 0 && n.forgotten < heard {
		clear(n.entries[n.forgotten:heard])
		n.forgotten = heard
	}
}

// run returns the entries from one on that can be heard together: about so many bytes of them, and one at least.
func (n *news) run(from, bytes int) []*logged {
	rest := n.entries[from:]
	for i, e := range rest {
		if bytes -= e.bytes; i > 0 && (bytes < 0 || e.GetTold().GetHashCut() != rest[0].GetTold().GetHashCut()) {
			return rest[:i]
		}
	}
	return rest
}

// joined returns all that a run of entries tells, apart from the mentions.
func joined(run []*pb.StepRequest) *pb.StepRequest {
	all := &pb.StepRequest{}
	for _, e := range run {
		// If any entry follows one that asks for verdicts, a later one asks again.
		all.Judge, all.Verdicts = e.GetJudge(), append(all.Verdicts, e.GetVerdicts()...)
		if all.Hits = append(all.Hits, e.GetHits()...); len(e.GetScans()) > 0 || beginsJoin(e) {
			all.Scans, all.Repairs, all.PeriodsUnder, all.Fields = e.GetScans(), e.GetRepairs(), e.GetPeriodsUnder(), e.GetFields()
		}
	}
	return all
}

// mentionsOf returns those of a run of entries, and how many bytes their hashes lack.
func mentionsOf(run []*pb.StepRequest) (m merger, cut uint32) {
	for _, e := range run {
		if cut = e.GetHashCut(); cut != run[0].GetHashCut() {
			return merger{err: errMalformed}, 0
		}
		m.add(e.GetTainted(), cut)
	}
	return m, cut
}
