package trace

import (
	"math/rand/v2"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store/codec"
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

	// unsent, which are in order, and then unsorted wait for an entry with room for them.
	unsent, unsorted mentions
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
	bytes int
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

func (m *mentions) tally() tally {
	t := tally{count: int64(m.len())}
	for i, version := range m.versions {
		t.sum += scatter(version ^ hlc.Timestamp(m.hashes[i]))
	}
	return t
}

func (n *news) waiting() int { return n.unsent.len() + n.unsorted.len() }

// add takes some of a group's mentions, which are in order and which the log does not have.
func (n *news) add(g cluster.GroupID, m mentions) {
	if m.len() == 0 {
		return
	}
	n.unsorted.addAll(&m)
	if n.all.add(m.tally()); n.room >= 0 {
		encoded := m.take(m.len())
		n.byGroup[g], n.room = append(n.byGroup[g], encoded), n.room-int64(cap(encoded))
	}
}

// namedBy returns all that the log has from a group, as long as it has had room.
func (n *news) namedBy(g cluster.GroupID) *sought {
	var m mentions
	for _, encoded := range n.byGroup[g] {
		_ = m.addEncoded(encoded, n.pace) // add encoded them
	}
	m.sort(n.pace)
	return soughtOf(m, 0, n.pace)
}

// grow adds an entry with at most so many mentions, the oldest first, if there is anything to tell. atRest says that
// every group has heard all the entries, and has named all that it found. If it adds none then, the search is over.
func (n *news) grow(most int, atRest bool) bool {
	if n.unsent.len() < most && n.unsorted.len() > 0 {
		n.unsorted.addAll(&n.unsent)
		n.unsorted.sort(n.pace)
		n.unsent, n.unsorted = n.unsorted, mentions{}
	}
	e := &pb.StepRequest{}
	if n.room >= 0 { // or else a reliance on it could not be checked
		e.HashCut = n.hashCut
	}
	if e.Tainted = n.unsent.takeCut(most, e.GetHashCut()); !n.scans.next(e, atRest, most*mentionBytes, n.pace) {
		return false
	}
	entry := &logged{News: &pb.News{Name: rand.Uint64(), Told: e}, bytes: e.SizeVT()}
	n.entries, n.room, n.hits = append(n.entries, entry), n.room-int64(entry.bytes+entryBytes), n.hits+int64(len(e.GetHits()))
	return true
}

// isSound reports whether all that the groups have relied on is in the log.
func (n *news) isSound() bool {
	relied := n.relied
	n.relied = mentions{}
	return relied.len() == 0 || n.hasAll(relied)
}

// hasAll reads the whole log.
func (n *news) hasAll(m mentions) bool {
	m.sort(n.pace)
	of, known := soughtOf(m, 0, n.pace), make([]bool, m.len())
	for _, named := range n.byGroup {
		for _, encoded := range named {
			var version hlc.Timestamp
			for r, read := codec.NewReader(encoded), 0; r.More(); read++ {
				version += hlc.Timestamp(r.Uvarint())
				if hash := r.Uint64(); of.mayHave(version) {
					for i, _ := slices.BinarySearch(of.versions, version); i < of.len() && of.versions[i] == version; i++ {
						known[i] = known[i] || of.hashes[i] == hash
					}
				}
				if read%(16*visitsPerPace) == 0 {
					n.pace()
				}
			}
		}
	}
	return !slices.Contains(known, false)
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
		if all.Hits = append(all.Hits, e.GetHits()...); len(e.GetScans())+len(e.GetPeriodsUnder()) > 0 {
			all.Scans, all.Repairs, all.PeriodsUnder = e.GetScans(), e.GetRepairs(), e.GetPeriodsUnder()
		}
	}
	return all
}

// mentionsOf returns those of a run of entries, in order, and how many bytes their hashes lack.
func mentionsOf(run []*pb.StepRequest, pace func()) (m mentions, cut uint32, err error) {
	for i, e := range run {
		if i > 0 && e.GetHashCut() != cut {
			return m, 0, errMalformed
		}
		cut = e.GetHashCut()
		if err := m.addCut(e.GetTainted(), cut, pace); err != nil {
			return m, 0, err
		}
	}
	m.sort(pace)
	return m, cut, nil
}
