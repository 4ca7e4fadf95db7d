package trace

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// news is the log of all that a search's groups have to hear: the tainted versions that any of them has named, and the scans
// with their verdicts. Each entry has the fields of a ROUND that say so. Taint is a closure, so a group may hear any run of entries at once.
type news struct {
	entries []*pb.StepRequest
	// room is the bytes left for entries, and kept is how many had room. Later ones are forgotten once every group has been sent them.
	room            int64
	kept, forgotten int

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

// An entry takes entryBytes beside its contents, and a mention usually mentionBytes.
const entryBytes, mentionBytes = 320, 11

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

// add takes mentions that the log does not have.
func (n *news) add(m *mentions) {
	n.unsorted.addAll(m)
	n.all.add(m.tally())
}

// without returns those of some mentions that the log does not have. It reads the whole log.
func (n *news) without(m *mentions) (rest *mentions) {
	if m.len() == 0 {
		return m
	}
	m.sort(n.pace)
	of, known := soughtOf(*m, 0, n.pace), make([]bool, m.len())
	strike := func(version hlc.Timestamp, hash uint64) {
		if of.mayHave(version) {
			for i, _ := slices.BinarySearch(of.versions, version); i < of.len() && of.versions[i] == version; i++ {
				known[i] = known[i] || of.hashes[i] == hash
			}
		}
	}
	for _, e := range n.entries {
		var version hlc.Timestamp
		for r, i := codec.NewReader(e.GetTainted()), 0; r.More(); i++ {
			version += hlc.Timestamp(r.Uvarint())
			if strike(version, r.Uint64()); i%(16*visitsPerPace) == 0 {
				n.pace()
			}
		}
	}
	for _, waiting := range []*mentions{&n.unsent, &n.unsorted} {
		for i, version := range waiting.versions {
			if strike(version, waiting.hashes[i]); i%(16*visitsPerPace) == 0 {
				n.pace()
			}
		}
	}
	rest = &mentions{}
	for i, version := range m.versions {
		if !known[i] {
			rest.add(version, m.hashes[i])
		}
	}
	return rest
}

// grow adds an entry with at most so many mentions, the oldest first, if there is anything to tell. atRest says that
// every group has heard all the entries, and has named all that it found. If it adds none then, the search is over.
func (n *news) grow(most int, atRest bool) bool {
	if n.unsent.len() < most && n.unsorted.len() > 0 {
		n.unsorted.addAll(&n.unsent)
		n.unsorted.sort(n.pace)
		n.unsent, n.unsorted = n.unsorted, mentions{}
	}
	e := &pb.StepRequest{Tainted: n.unsent.take(most)}
	if !n.scans.next(e, atRest, most*mentionBytes, n.pace) {
		return false
	}
	n.entries, n.room, n.hits = append(n.entries, e), n.room-int64(e.SizeVT()+entryBytes), n.hits+int64(len(e.GetHits()))
	if n.room >= 0 {
		n.kept = len(n.entries)
	}
	return true
}

// isSound reports whether all that the groups have relied on is in the log.
func (n *news) isSound() bool {
	relied := n.relied
	n.relied = mentions{}
	return n.without(&relied).len() == 0
}

// forget is given how many entries every group has been sent.
func (n *news) forget(sent int) {
	if from := max(n.forgotten, n.kept); from < sent {
		clear(n.entries[from:sent])
		n.forgotten = sent
	}
}

// round returns a request with the entries from one on, as many as have about so many mentions, and the entry after those.
func (n *news) round(from, most int) (req *pb.StepRequest, next int) {
	req = &pb.StepRequest{Do: pb.StepRequest_ROUND}
	bytes := 0
	for next = from; next < len(n.entries); next++ {
		e := n.entries[next]
		if bytes += e.SizeVT(); next > from && bytes > most*mentionBytes {
			break
		}
		// If any entry follows one that asks for verdicts, a later one asks again.
		req.Tainted, req.Judge, req.Verdicts = e.GetTainted(), e.GetJudge(), append(req.Verdicts, e.GetVerdicts()...)
		if req.Hits = append(req.Hits, e.GetHits()...); len(e.GetScans())+len(e.GetPeriodsUnder()) > 0 {
			req.Scans, req.Repairs, req.PeriodsUnder = e.GetScans(), e.GetRepairs(), e.GetPeriodsUnder()
		}
	}
	if next <= n.kept && len(req.GetTainted())+next-from > 1 { // a reliance on any later entry could not be checked
		req.HashCut = n.hashCut
	}
	if next > from+1 || req.GetHashCut() > 0 {
		var all mentions
		for _, e := range n.entries[from:next] {
			_ = all.addEncoded(e.GetTainted(), n.pace) // grow encoded them
		}
		all.sort(n.pace)
		req.Tainted = all.takeCut(all.len(), req.GetHashCut())
	}
	return req, next
}
