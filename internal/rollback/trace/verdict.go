package trace

import (
	"cmp"
	"context"
	"math"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/radix"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// A declared scan reads keys of every group, so all of them judge it. Whenever the rounds come to rest, each
// gives its verdict on each scan: the first of its keys of which that read a tainted version. The driver
// announces the first of those. Taint only grows, so a verdict only moves to an earlier key, and the rounds are
// over once none has moved.
//
// A repair's scans are judged a second time, without the keys that its call put right. Only that verdict taints it.

// hearing is the driver's part in that.
type hearing struct {
	// scans are numbered by their places. They are sent with the first request to judge them.
	scans   []*recantpb.ScanRange
	repairs []*pb.Repair
	known   map[change.Scan]bool
	named   map[callName]bool
	// join has a search's scans, unless there turn out to be no more than few.
	join join
	few  int
	// sent says that the groups have been told of the scans. moved has the verdicts that have yet to be announced.
	sent  bool
	first []string
	moved map[uint32]*pb.Verdict
	// judging says that the last request was one to judge, and judgings counts those.
	judging  bool
	judgings int
}

// mostToldBytes bounds a request's verdicts, and its lookups of too many fields. So those fit a message beside the groups' shares.
const mostToldBytes = maxSentBytes / 4

func newHearing(few int) *hearing {
	return &hearing{known: map[change.Scan]bool{}, named: map[callName]bool{}, moved: map[uint32]*pb.Verdict{}, few: few}
}

// hear takes the scans that a group's first replies have, and the verdicts and periods of any other.
func (h *hearing) hear(reply *pb.StepResponse, pace func()) error {
	before := len(h.scans) + len(h.repairs)
	for _, scan := range reply.GetScans() {
		if s := change.ScanOf(scan); !h.known[s] {
			h.known[s], h.scans = true, append(h.scans, scan)
		}
	}
	for _, r := range reply.GetRepairs() {
		if !h.named[nameOf(r)] {
			h.named[nameOf(r)], h.repairs = true, append(h.repairs, r)
		}
	}
	if h.sent && len(h.scans)+len(h.repairs) > before {
		return errOtherTaint
	}
	for _, v := range reply.GetVerdicts() {
		if int(v.GetScan()) >= len(h.first) {
			return errMalformed
		}
		if first := &h.first[v.GetScan()]; *first == "" || v.GetRead().GetKey() < *first {
			*first, h.moved[v.GetScan()] = v.GetRead().GetKey(), v
		}
	}
	return h.join.hear(reply, pace)
}

func (h *hearing) isEmpty() bool { return len(h.scans)+len(h.repairs)+len(h.join.known) == 0 }

// hasNews reports whether the groups have yet to be told of some verdict or hit.
func (h *hearing) hasNews() bool { return len(h.moved)+len(h.join.hits) > 0 }

// next adds to a round's request, and reports whether that has anything to say. atRest says that every group
// has answered all before it, and has no more to tell. room is the bytes for hits.
func (h *hearing) next(req *pb.StepRequest, atRest bool, room int, pace func()) bool {
	bytes := 0
	for number, v := range h.moved {
		if bytes += v.SizeVT(); bytes > mostToldBytes {
			atRest = false
			break
		}
		req.Verdicts = append(req.Verdicts, v)
		delete(h.moved, number)
	}
	if atRest {
		h.join.match(pace)
	}
	req.Hits = h.join.takeHits(room)
	if atRest = atRest && len(req.GetTainted())+len(req.GetHits()) == 0; atRest && !h.sent {
		h.send(req, pace)
	}
	req.Judge = atRest && len(h.first) > 0 && !h.judging
	if !req.GetJudge() && len(req.GetTainted())+len(req.GetVerdicts())+len(req.GetHits()) == 0 && !beginsJoin(req) {
		return false
	}
	if h.judging = req.GetJudge(); h.judging {
		h.judgings++
	}
	return true
}

func (h *hearing) send(req *pb.StepRequest, pace func()) {
	for _, scan := range h.join.begin(req, max(h.few, 0), pace) {
		h.scans = append(h.scans, scan.Proto())
	}
	questions := len(h.scans)
	for _, r := range h.repairs {
		questions += len(r.GetScans())
	}
	req.Scans, req.Repairs, h.first, h.sent = h.scans, h.repairs, make([]string, questions), true
}

// judged is a group's part.
type judged struct {
	scans []question
	// shown has what Overhanging returned for each of their moments.
	shown map[hlc.Timestamp]map[string]hlc.Timestamp
	// first has the least verdict that the group has given or heard of. With stale, it may have a lesser one to give.
	first []string
	stale bool
	// declarers has, for each scan, the group's events that declared it.
	declarers [][]declarer
	// ofOwnPast has, by event, a resolve's scans that may have shown it an older version of its key.
	ofOwnPast map[uint32][]change.Scan
	failure   error
}

// question is a scan, which with a repair is judged for that alone.
type question struct {
	change.Scan
	repair *pb.Repair
}

type declarer struct {
	number uint32
	place  int
}

const (
	// firstScanPlace comes after the place of any read.
	firstScanPlace = math.MaxInt32 / 2
	// maxSearchedScans in each group are about as many as a window may have.
	maxSearchedScans = 1 << 13
)

// scansUpTo returns those that the events declared, each once.
func (x *events) scansUpTo(upTo hlc.Timestamp) (scans []*recantpb.ScanRange) {
	known, late := map[change.Scan]bool{}, x.overhanging(upTo)
	for _, c := range x.scanners {
		for _, scan := range c.scans {
			if !known[scan] && (x.list[c.number].version <= upTo || late[c.number]) {
				known[scan], scans = true, append(scans, scan.Proto())
			}
		}
	}
	return scans
}

// declaredScans returns those that every group may have to judge. A search gives up if they pass the group's share of a message.
func (s *step) declaredScans(ctx context.Context, req *pb.StepRequest) ([]*recantpb.ScanRange, []*pb.Repair, error) {
	var scans []*recantpb.ScanRange
	if !req.GetJoin() {
		scans = s.scansUpTo(s.UpTo)
	}
	repairs, err := s.scanningRepairs(ctx)
	count, share := len(scans), shareOf(req)
	for _, r := range repairs {
		count += len(r.GetScans()) + r.SizeVT()/bytesPerScan
	}
	if _, searching := s.finder.(*search); searching && (count > maxSearchedScans || (&pb.StepResponse{Scans: scans, Repairs: repairs}).SizeVT() > share) {
		return nil, nil, errTooDear
	}
	return scans, repairs, err
}

func (s *step) hearOfScans(ctx context.Context, req *pb.StepRequest) error {
	j, pace := &s.judged, s.part.pace(ctx)
	if n := len(req.GetScans()); n > 0 || beginsJoin(req) {
		*j = judged{scans: make([]question, n), first: make([]string, n), stale: true, declarers: make([][]declarer, n), shown: map[hlc.Timestamp]map[string]hlc.Timestamp{}}
		j.ofOwnPast = map[uint32][]change.Scan{}
		numbers := make(map[change.Scan]int, n)
		for i, scan := range req.GetScans() {
			pace()
			j.scans[i].Scan = change.ScanOf(scan)
			numbers[j.scans[i].Scan] = i
		}
		for _, c := range s.scanners {
			pace()
			for place, scan := range c.scans {
				if i, ok := numbers[scan]; ok {
					j.declarers[i] = append(j.declarers[i], declarer{c.number, firstScanPlace + place})
				}
				if e := &s.list[c.number]; e.kind.draws() && scan.AsOf < e.follows && scan.Place(string(s.textAt(e.text))) == 0 {
					j.ofOwnPast[c.number] = append(j.ofOwnPast[c.number], scan)
				}
			}
		}
		for _, r := range req.GetRepairs() {
			for _, scan := range r.GetScans() {
				pace()
				j.scans, j.first = append(j.scans, question{change.ScanOf(scan), r}), append(j.first, "")
			}
		}
	}
	for _, v := range req.GetVerdicts() {
		if int(v.GetScan()) >= len(j.scans) {
			return errMalformed
		}
		j.first[v.GetScan()] = v.GetRead().GetKey()
		if r := j.scans[v.GetScan()].repair; r != nil {
			for _, number := range s.madeBy[nameOf(r)] {
				s.taint(number)
			}
			continue
		}
		key := []byte(v.GetRead().GetKey())
		for _, d := range j.declarers[v.GetScan()] {
			pace()
			s.blame(d.number, cause{d.place, key, hlc.Timestamp(v.GetRead().GetVersion())})
		}
	}
	return nil
}

// judgeScans returns the group's verdicts that have moved, up to its share of a message.
// Each is below all that have been announced, so the driver moves some verdict, and comes back for the rest.
func (s *step) judgeScans(ctx context.Context, share int) (moved []*pb.Verdict, err error) {
	p, j, pace := s.part, &s.judged, s.part.pace(ctx)
	if !j.stale {
		return nil, nil
	}
	j.stale = false
	x, after, err := s.indexOfScans(ctx)
	if err != nil {
		return nil, err
	}
	defer s.showTaint(x, after, pace)()
	if x.root == nil {
		return nil, ctx.Err()
	}
	for _, scan := range j.scans {
		if err := j.learnShown(p.Source, scan.AsOf, x.root.began); err != nil {
			return nil, err
		}
	}
	lookups, err := s.judgeLookups(ctx, x.root)
	if err != nil {
		return nil, err
	}
	for i := range j.scans {
		q, key := &j.scans[i], lookups[i]
		if !q.IsLookup() {
			key = x.root.firstShown(q.Scan, j.shown[q.AsOf], func(key string) bool { return s.excuses(ctx, q, key) }, pace)
		}
		if key == "" || j.first[i] != "" && key >= j.first[i] {
			continue
		}
		version, err := s.versionScanned(q, key)
		if err != nil {
			return nil, err
		}
		j.first[i], moved = key, append(moved, &pb.Verdict{Scan: uint32(i), Read: change.Ref{Key: key, Version: version}.Proto()})
		if share -= (&pb.StepResponse{Verdicts: moved[len(moved)-1:]}).SizeVT(); share <= 0 {
			j.stale = true
			break
		}
	}
	return moved, cmp.Or(j.failure, ctx.Err())
}

// learnShown reads a moment's late changes, unless all are from before any taint. Those may be in the archive, however recent the rollback.
func (j *judged) learnShown(source Source, moment, firstTaint hlc.Timestamp) error {
	if _, known := j.shown[moment]; known {
		return nil
	}
	if moment < firstTaint {
		if late, err := source.Overhang(moment); len(late) == 0 || late[len(late)-1].UpTo < firstTaint {
			return err
		}
	}
	m, err := MomentOf(moment, source.Late)
	if err == nil {
		j.shown[moment] = m.Late
	}
	return err
}

func (s *step) versionScanned(q *question, key string) (hlc.Timestamp, error) {
	return s.part.Source.VersionAt(key, max(q.AsOf, s.judged.shown[q.AsOf][key]))
}

// firstShown is first for a scan that read some keys at versions above its moment. It passes over those that are excused.
func (n *timeline) firstShown(scan change.Scan, shown map[string]hlc.Timestamp, excused func(key string) bool, visit func()) string {
	rest := scan
	first := n.first(&rest, visit)
	for ; shown[first] != 0 || excused(first); first = n.first(&rest, visit) {
		rest.After = first
	}
	for key, version := range shown {
		if scan.Place(key) == 0 && (first == "" || key < first) && n.first(&change.Scan{Prefix: key, Through: key, AsOf: version}, visit) != "" && !excused(key) {
			first = key
		}
	}
	return first
}

// indexOfScans returns one that knows the keys under the step's scans, up to a time. A search's is empty: the
// part's own may have a key as tainted whose later changes the search has yet to come to.
func (s *step) indexOfScans(ctx context.Context) (_ *scanIndex, upTo hlc.Timestamp, err error) {
	p := s.part
	if _, searching := s.finder.(*search); searching {
		x := newScanIndex()
		for _, scan := range s.judged.scans {
			if !x.follows([]byte(scan.Prefix)) {
				x.follow(scan.Prefix, &backlog{}, p.pace(ctx))
			}
		}
		return x, 0, nil
	}
	if p.scans == nil {
		p.scans = newScanIndex()
	}
	for _, scan := range s.judged.scans {
		if err := p.loadPrefix(ctx, scan.Prefix); err != nil {
			p.scans = nil
			return nil, 0, err
		}
	}
	return p.scans, p.progress.Through, nil
}

// showTaint adds what the step knows so far above a time to an index of scans, until hide is called.
func (s *step) showTaint(x *scanIndex, after hlc.Timestamp, pace func()) (hide func()) {
	var keys [][]byte
	order := s.ordered(after, pace)
	for number := range s.late { // each is its key's last
		if s.list[number].version > after {
			order = append(order, radix.Item{Place: number})
		}
	}
	for _, item := range order {
		e := &s.list[item.Place]
		if key := s.textAt(e.text); e.kind.plain() < Conflict && x.follows(key) {
			pace()
			x.update(key, func(n *timeline) { n.add(mark{e.version, s.tainted[item.Place]}) })
			keys = append(keys, key)
		}
	}
	return func() {
		for _, key := range keys {
			pace()
			x.update(key, func(n *timeline) { n.cutAt(after) })
		}
	}
}
