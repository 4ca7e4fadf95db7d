package trace

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

// The real Driver traces Harbor's undo here, against groups that only count and a clock that only adds up. Its choices, requests
// and bytes are the product's. The seconds are a model, of the trace alone: a call takes -round, plus its bytes at -link, plus its
// slowest group's work, up to the time after which a group says that it is pending. A version is the number of changes before it.
//
//	go test ./internal/rollback/trace -run HarborsUndo -v -harbor
var (
	harborRuns   = flag.Bool("harbor", false, "model Harbor's undo at every size, and print the times")
	harborCalm   = flag.Bool("calm", false, "leave out the runs with faults and with a late start")
	harborRound  = flag.Float64("round", 0.09, "seconds for a call to all groups, as among 200 machines in journal/true-size.md")
	harborLink   = flag.Float64("link", 500e6, "the driver's bytes a second")
	harborNodes  = flag.Int("nodes", 0, "model only the size that has so many nodes")
	harborHot    = flag.Int("hot", 0, "tainted versions of one busy key")
	harborSpread = flag.Float64("tainted", 1.56, "tainted versions for each target, as in the drill")
)

// Change these only by measurement. journal/undo-cliffs.md says where each is from.
const (
	harborHistory, harborTargets, harborRate = 1_000_000_000, 3_000_000, 150_000
	// These are for each tainted version of a search, and each change of a window.
	unitsPerVersion, secondsPerVersion   = 24, 20e-6
	secondsPerChange, readBytesPerChange = 1.5e-6, 16
	// A window has a READ, a BEGIN, a CLOSE and this many ROUNDs.
	roundsPerWindow = 2
	// A group has no leader for electionSeconds after a machine is lost, and replies after callSeconds at most.
	electionSeconds, callSeconds = 1.5, 0.5
)

// damage has the tainted versions, by number. A mention's version gives its number.
type damage struct {
	// shard is where each is, reader the one that read it, and read the reverse. Zero is none.
	shard        []uint16
	reader, read []uint32
	// own has, by shard, those that are found with no news: the targets, and later changes of their keys.
	own [][]uint32
}

// newDamage has the targets in 400 of each 512 groups, each of which has two shards. Their readers are anywhere.
func newDamage(groups int) *damage {
	const ownKeys, mostReaders = 1.35, 0.8
	readers, rng := min(1 - ownKeys / *harborSpread, mostReaders), rand.New(rand.NewPCG(1, 2))
	d := &damage{shard: []uint16{0}, own: make([][]uint32, 2*groups)}
	own := int(harborTargets * *harborSpread * (1 - readers))
	for i := range own + *harborHot {
		shard := 0
		if i < own {
			shard = rng.IntN(2 * (groups * 400 / 512))
		}
		d.own[shard], d.shard = append(d.own[shard], uint32(len(d.shard))), append(d.shard, uint16(shard))
	}
	for d.reader = []uint32{0}; len(d.reader) < len(d.shard); {
		reader := uint32(0)
		if rng.Float64() < readers {
			reader, d.shard = uint32(len(d.shard)), append(d.shard, uint16(rng.IntN(2*groups)))
		}
		d.reader = append(d.reader, reader)
	}
	d.read = make([]uint32, len(d.reader))
	for number, reader := range d.reader {
		d.read[reader] = uint32(number)
	}
	return d
}

// harborCase is what befalls an undo. The times are seconds.
type harborCase struct {
	name                                     string
	lossEvery, driverLostAt, splitAt, review float64
	// wholeNode says that a loss is of all the groups that one node leads, and not of one.
	wholeNode bool
	// restless has a loss be a handover, which takes no election, and has one group in each call work five times as slowly.
	restless bool
	// cold multiplies the work of the searches that new leaders begin.
	cold float64
}

type harbor struct {
	harborCase
	*damage
	nodes, hops int
	groups      []*harborGroup
	rng         *rand.Rand
	// finder has, by tainted version, the last search that found it. searches counts those, one for each group and start.
	finder   []uint32
	searches uint32

	nextLoss float64
	harborTotals
}

type harborTotals struct {
	now, bytes     float64
	windows, calls int
	// found is all the groups' finds, of which some may be repeats.
	found int
}

type harborGroup struct {
	id             cluster.GroupID
	first, last    int // shards
	opened, cold   bool
	through, saved hlc.Timestamp

	step uint64
	upTo hlc.Timestamp
	// reply is to a turn of that step, and is ready at a time.
	turn  uint32
	reply *pb.StepResponse
	ready float64

	// search is zero in a window. Of those that it has found, so many have been named.
	search            uint32
	kept, onlyReaders bool
	found             []uint32
	named             int
	allowance         int64
}

func (g *harborGroup) lose() {
	*g = harborGroup{id: g.id, first: g.first, last: g.last, through: g.saved, saved: g.saved, cold: true}
}

func newHarbor(nodes, groups int, d *damage, c harborCase) *harbor {
	h := &harbor{harborCase: c, damage: d, nodes: nodes, hops: nodes, rng: rand.New(rand.NewPCG(1, 1)), nextLoss: c.lossEvery, finder: make([]uint32, len(d.shard))}
	if nodes > 64 {
		h.hops = 2*int(math.Ceil(math.Sqrt(float64(nodes)))) - 2
	}
	for i := range groups {
		h.groups = append(h.groups, &harborGroup{id: cluster.GroupID(i), first: 2 * i, last: 2*i + 1})
	}
	return h
}

func (h *harbor) Groups() Groups {
	all := Groups{Shards: uint32(len(h.own)), Nodes: h.nodes}
	all.Hops, all.Turn, all.Format = h.hops, time.Duration(*harborRound*float64(time.Second)), format.Newest
	for _, g := range h.groups {
		all.IDs, all.FirstShards = append(all.IDs, g.id), append(all.FirstShards, uint32(g.first))
	}
	return all
}

func (*harbor) Start(context.Context) (hlc.Timestamp, error) { return 1, nil }
func (*harbor) Shared(hlc.Timestamp) *Prepared               { return nil }
func (*harbor) Unshare(*Prepared)                            {}

func (h *harbor) AboutChanges(_ context.Context, r store.Range) (int64, error) {
	h.pass(*harborRound)
	return int64(r.UpTo - r.After), nil
}

func (h *harbor) pass(seconds float64) {
	h.now += seconds
	time.Sleep(time.Duration(seconds * float64(time.Second))) // in a bubble
}

var errDriverLost = errors.New("the driver was lost")

// befall returns how the next call fails, if it does.
func (h *harbor) befall() error {
	switch {
	case h.driverLostAt > 0 && h.now > h.driverLostAt:
		h.driverLostAt = 0
		h.lose(true)
		return errDriverLost
	case h.splitAt > 0 && h.now > h.splitAt:
		older, newer := *h.groups[1], *h.groups[1]
		older.id, older.last, newer.id, newer.first = cluster.GroupID(len(h.groups)), older.first, cluster.GroupID(len(h.groups)+1), newer.last
		older.lose()
		newer.lose()
		h.splitAt, h.groups = 0, slices.Replace(h.groups, 1, 2, &older, &newer)
		h.pass(electionSeconds)
		return ErrLost
	case h.lossEvery > 0 && h.now > h.nextLoss:
		h.nextLoss = h.now + h.lossEvery
		h.lose(h.wholeNode)
	}
	return nil
}

func (h *harbor) lose(wholeNode bool) {
	first := h.rng.IntN(len(h.groups))
	for i, g := range h.groups {
		if i == first || wholeNode && i%h.nodes == first%h.nodes {
			g.lose()
		}
	}
	if !h.restless {
		h.pass(electionSeconds)
	}
}

func (h *harbor) Call(_ context.Context, reqs Requests) (Replies, error) {
	if err := h.befall(); err != nil {
		return nil, err
	}
	// A node gives the trace one core, or half of one if it is one of hundreds. A call to a few groups does not wait for the slowest host.
	perCore, round := math.Ceil(float64(len(reqs))/float64(h.nodes)), *harborRound
	if h.nodes >= 200 {
		perCore *= 2
	}
	if len(reqs) < 8 {
		round /= 10
	}
	copies, bytes := map[*pb.StepRequest]int{}, 0.0
	for req := range maps.Values(reqs) {
		if copies[req]++; copies[req] <= h.hops {
			bytes += float64(req.SizeVT())
		}
	}
	h.pass(round + bytes / *harborLink)
	wait, readers := 0.0, map[*pb.StepRequest][][]uint32{}
	var slowed *harborGroup
	if h.restless {
		slowed = h.groups[h.rng.IntN(len(h.groups))]
	}
	for _, g := range h.groups {
		if req := reqs[g.id]; req != nil {
			if g.reply == nil || g.step != req.GetStep() || g.turn != req.GetTurn() {
				reply, work := h.handle(g, req, readers)
				if g.cold {
					work *= max(h.cold, 1)
				}
				if g == slowed {
					work *= 5
				}
				if !req.GetKeepSearch() {
					g.ready = h.now
				}
				g.step, g.turn, g.reply, g.ready = req.GetStep(), req.GetTurn(), reply, max(g.ready, h.now)+work*perCore
			}
			wait = max(wait, min(g.ready-h.now, cmp.Or(float64(req.GetWaitMicros())/1e6, callSeconds)))
		}
	}
	h.pass(wait)
	replies, back := Replies{}, 0.0
	for _, g := range h.groups {
		if reqs[g.id] != nil {
			if replies[g.id] = g.reply; g.ready > h.now+1e-9 {
				replies[g.id] = &pb.StepResponse{Pending: true}
			}
			back += float64(replies[g.id].SizeVT()) + 2*readBytesPerChange*float64(replies[g.id].GetBytes())/usualEventBytes
		}
	}
	h.pass(back / *harborLink)
	h.calls, h.bytes = h.calls+1, h.bytes+bytes+back
	return replies, nil
}

func (h *harbor) handle(g *harborGroup, req *pb.StepRequest, readers map[*pb.StepRequest][][]uint32) (_ *pb.StepResponse, work float64) {
	reply, leads := &pb.StepResponse{}, g == h.groups[0]
	switch do, settled := req.GetDo(), hlc.Timestamp(req.GetSettled()); {
	case req.GetPoll():
		return &pb.StepResponse{Lost: true}, 0
	case do == pb.StepRequest_OPEN:
		g.opened, g.through, g.saved = true, max(g.through, settled), max(g.saved, settled)
		if g.kept = g.search != 0 && !g.onlyReaders && req.GetKeepSearch(); g.kept {
			reply.SearchesTo = uint64(g.upTo)
		} else {
			g.search = 0
		}
	case !g.opened || do != pb.StepRequest_READ && do != pb.StepRequest_SEARCH && (g.step != req.GetStep() || g.turn+1 != req.GetTurn()):
		return &pb.StepResponse{Lost: true}, 0
	case do == pb.StepRequest_READ:
		if leads {
			h.windows++
		}
		groups := uint64(len(h.groups))
		each := min(uint64(req.GetWindowBytes()/usualEventBytes), uint64(req.GetReadBytes()/readBytesPerChange), (req.GetUpTo()-req.GetAfter())/groups+1)
		g.search, g.upTo = 0, hlc.Timestamp(min(req.GetAfter()+each*groups, req.GetUpTo()))
		return &pb.StepResponse{Through: uint64(g.upTo), Bytes: each * usualEventBytes}, float64(each) * secondsPerChange
	case do == pb.StepRequest_CLOSE:
		g.search, g.through = 0, max(g.through, g.upTo)
	case do == pb.StepRequest_SEARCH || g.search != 0:
		return h.search(g, req, readers)
	case req.GetTurn() < 2+roundsPerWindow && leads:
		return &pb.StepResponse{Tainted: nameAll([]uint32{1})}, 0
	default:
		return reply, 0
	}
	if req.GetSave() {
		g.saved = g.through
	}
	c := checkpoint{Progress: Progress{Through: g.through}}
	if leads {
		c.Targets = uint64(harborTargets * min(float64(g.through)/harborHistory, 1))
		c.Derived = uint64(float64(c.Targets) * (*harborSpread - 1) / 5)
	}
	reply.Checkpoint, reply.Through = c.encode(), uint64(g.saved)
	return reply, 0
}

// search keeps in readers, by shard, those of each request's news. One that is found again costs as much as the first time.
func (h *harbor) search(g *harborGroup, req *pb.StepRequest, readers map[*pb.StepRequest][][]uint32) (*pb.StepResponse, float64) {
	var from [][]uint32
	switch upTo := hlc.Timestamp(req.GetUpTo()); {
	case req.GetDo() != pb.StepRequest_SEARCH:
		if readers[req] == nil {
			readers[req] = h.readersOf(req)
		}
		from = readers[req][g.first : g.last+1]
	case g.kept && g.upTo == upTo:
		g.kept, g.named = false, 0
	default:
		h.searches++
		from, g.search, g.kept, g.upTo, g.allowance, g.found, g.named = h.own[g.first:g.last+1], h.searches, false, upTo, req.GetAllowance(), nil, 0
	}
	if g.onlyReaders = g.onlyReaders && req.GetDo() != pb.StepRequest_SEARCH || req.GetOnlyReaders(); req.GetOnlyReaders() {
		from = nil
	}
	met := slices.Concat(from...)
	for _, number := range met {
		if h.finder[number] != g.search {
			h.finder[number], g.found = g.search, append(g.found, number)
			h.found++
		}
	}
	some, cost := g.found[g.named:min(len(g.found), g.named+int(max(req.GetMaxTainted(), 1)))], int64(len(g.found))*unitsPerVersion
	g.named += len(some)
	reply := &pb.StepResponse{Tainted: nameAll(some), Found: int64(len(g.found)), Cost: cost, TooDear: cost > g.allowance}
	if req.GetHashCut() > 0 {
		for i, reader := range met {
			met[i] = h.read[reader]
		}
		reply.Relied = nameAll(met)
	}
	return reply, float64(len(met)) * secondsPerVersion
}

func (d *damage) readersOf(req *pb.StepRequest) [][]uint32 {
	var m mentions
	_ = m.addCut(req.GetTainted(), req.GetHashCut(), func() {}) // the driver has just encoded them
	byShard := make([][]uint32, len(d.own))
	for _, version := range m.versions {
		if reader := d.reader[version/versionGap]; reader != 0 {
			byShard[d.shard[reader]] = append(byShard[d.shard[reader]], reader)
		}
	}
	return byShard
}

// versionGap makes a mention take 10 bytes with its whole hash, once the driver has merged them.
const versionGap = 200

func nameAll(numbers []uint32) []byte {
	var m mentions
	for _, number := range numbers {
		m.add(versionGap*hlc.Timestamp(number), uint64(number))
	}
	m.sort(func() {})
	return m.take(m.len())
}

// trace takes a new driver to a moment, and another if that one is lost.
func (h *harbor) trace(t *testing.T, upTo hlc.Timestamp) harborTotals {
	w, before := newWorld(1, 1, 0), h.harborTotals
	memory := &Memory{SearchBytes: 1 << 30, WindowBytes: 1 << 30} // a cache of 4 GiB
	c := DriverConfig{Cluster: h, Pacer: w, Rows: w.rows, RoundBytes: 512 << 20, Memory: memory, AtRest: func() bool { return false }}
	for {
		d, err := NewDriver(c)
		if err == nil {
			err = d.Advance(t.Context(), upTo, true, func() {})
		}
		if err == nil {
			return harborTotals{h.now - before.now, h.bytes - before.bytes, h.windows - before.windows, h.calls - before.calls, h.found - before.found}
		} else if !errors.Is(err, errDriverLost) {
			t.Fatal(err)
		}
		c.Inherited, c.Wasted = true, time.Duration((h.now-before.now)*float64(time.Second))
	}
}

// undo returns what the plan's trace took, and the real pass's.
func (h *harbor) undo(t *testing.T) (plan, started harborTotals) {
	plan = h.trace(t, harborHistory)
	// The real pass adopts the plan's spans, and has the live changes since the cut before it, and the reverts.
	return plan, h.trace(t, hlc.Timestamp(harborHistory+harborRate*(h.now+h.review)+harborTargets))
}

func (x harborTotals) String() string {
	return fmt.Sprintf("%6.1f s %4d windows %5d calls %5.1f GB", x.now, x.windows, x.calls, x.bytes/1e9)
}

var harborCases = []harborCase{
	{name: "calm"}, {name: "a leader lost each 5 s", lossEvery: 5}, {name: "a node lost each 5 s", lossEvery: 5, wholeNode: true},
	{name: "driver lost at 3 s", driverLostAt: 3},
	{name: "a split at 3 s", splitAt: 3}, {name: "started 10 min later", review: 600},
	{name: "restless, each 2.5 s", lossEvery: 2.5, restless: true},
	{name: "cold, a node each 6 s", lossEvery: 6, wholeNode: true, restless: true, cold: 10},
}

func TestHarborsUndo(t *testing.T) {
	slow.Test(t)
	sizes := [][2]int{{72, 144}}
	if *harborRuns {
		sizes = [][2]int{{30, 60}, {72, 144}, {200, 1024}, {400, 512}, {1000, 1024}}
	}
	synctest.Test(t, func(t *testing.T) {
		for _, size := range sizes {
			if *harborNodes != 0 && *harborNodes != size[0] {
				continue
			}
			d, calm := newDamage(size[1]), 0.0
			for _, c := range harborCases {
				if *harborCalm && calm != 0 {
					break
				}
				plan, started := newHarbor(size[0], size[1], d, c).undo(t)
				took := plan.now + started.now
				if calm == 0 {
					calm = took
				}
				row := fmt.Sprintf("%4d nodes %4d groups, %-22s %6.1f s | plan: %v | real: %v", size[0], size[1], c.name, took, plan, started)
				if *harborRuns {
					t.Log(row)
				} else if all := len(d.shard) - 1; plan.windows > 0 || plan.found < all || plan.found > all+all/4 || calm > 15 || took > 2*calm && !c.restless || took > 120 {
					t.Errorf("%s, finding %d of %d versions; calm, it took %.1f s", row, plan.found, all, calm)
				}
			}
		}
	})
}
