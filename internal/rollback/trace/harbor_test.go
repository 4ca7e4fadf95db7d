package trace

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

// The real Driver traces Harbor's undo here, against groups that only count and a clock that only jumps. Its choices, requests
// and bytes are the product's. The seconds are a model, of the trace alone. A version is the number of changes before it.
//
//	go test ./internal/rollback/trace -run HarborsUndo -v -harbor
var (
	harborRuns   = flag.Bool("harbor", false, "model Harbor's undo at every size, and print the times")
	harborOnly   = flag.String("case", "", "with -harbor, model only the case that has this name")
	harborNodes  = flag.Int("nodes", 0, "with -harbor, model only the size that has so many nodes")
	harborLog    = flag.Bool("steps", false, "print the driver's log")
	harborHot    = flag.Int("hot", 0, "tainted versions of one busy key")
	harborSpread = flag.Float64("tainted", 1.56, "tainted versions for each target, as in the drill")
	harborOwn    = flag.Float64("own", 1.35, "how many of those are of the targets' own keys")
	harborChain  = flag.Int("chain", 0, "hops of one long chain")
)

// Change these only by measurement. journal/search-without-barriers.md says where each is from.
const (
	harborHistory, harborTargets, harborRate = 1_000_000_000, 3_000_000, 150_000
	// A search's work is for each version that it finds, each that it hears of, each that it closes, and each request.
	unitsPerVersion, secondsPerVersion                   = 24, 20e-6
	secondsPerMention, secondsToClose, secondsPerRequest = 0.45e-6, 5e-6, 1e-3
	secondsPerChange, readBytesPerChange                 = 1.5e-6, 16
	// Those are medians, and the logarithm of each request's has the deviation workSpread. So with a message's delay.
	workSpread, delaySeconds, delaySpread = 0.7, 3e-3, 1.1
	linkBytes                             = 200e6
	// A leader that begins cold takes so many times as long over its own share, with a deviation of its own, and over the rest.
	coldShare, coldSpread, coldRest = 10, 0.3, 3
	// A window has a READ, a BEGIN, a CLOSE and this many ROUNDs.
	roundsPerWindow = 2
	// A group has no leader for electionSeconds after a machine is lost, and replies after callSeconds at most.
	electionSeconds, callSeconds = 1.5, 0.5
)

// damage has the tainted versions, by number. A mention's version gives its number.
type damage struct {
	targets int
	// shard is where each is, reader the one that read it, and read the reverse. Zero is none.
	shard        []uint16
	reader, read []uint32
	// own has, by shard, those that are found with no news: the targets, and later changes of their keys.
	own [][]uint32
}

// newDamage has the targets in 400 of each 512 groups, each of which has two shards. Their readers are anywhere.
func newDamage(groups, targets int) *damage {
	const mostReaders = 0.8
	readers, rng := min(1 - *harborOwn / *harborSpread, mostReaders), rand.New(rand.NewPCG(1, 2))
	d := &damage{targets: targets, shard: []uint16{0}, own: make([][]uint32, 2*groups)}
	own := int(float64(targets) * *harborSpread * (1 - readers))
	for i := range own + *harborHot {
		shard := 0
		if i < own {
			shard = rng.IntN(2 * (groups * 400 / 512))
		}
		d.own[shard], d.shard = append(d.own[shard], uint32(len(d.shard))), append(d.shard, uint16(shard))
	}
	d.reader = []uint32{0}
	for chain, hops := uint32(1), *harborChain; len(d.reader) < len(d.shard); {
		reader, inChain := uint32(0), hops > 0 && len(d.reader) == int(chain)
		if inChain || rng.Float64() < readers {
			reader, d.shard = uint32(len(d.shard)), append(d.shard, uint16(rng.IntN(2*groups)))
		}
		if d.reader = append(d.reader, reader); inChain {
			chain, hops = reader, hops-1
		}
	}
	d.read = make([]uint32, len(d.reader))
	for number, reader := range d.reader {
		d.read[reader] = uint32(number)
	}
	return d
}

// harborCase is what befalls an undo. The times are seconds.
type harborCase struct {
	name                                                string
	lossEvery, driverLostAt, splitAt, zoneCutAt, review float64
	// wholeNode says that a loss is of all the groups that one node leads, and not of one. A handover takes no election.
	wholeNode, handover bool
	// cold says that new leaders have nothing in their caches.
	cold bool
}

type harbor struct {
	harborCase
	*damage
	nodes, hops int
	began       time.Time
	// seed is that of its luck, if it has all kinds.
	seed    uint64
	driver  *Driver
	newPost func(context.Context, Cluster) post

	mu     sync.Mutex
	groups []*harborGroup
	byID   map[cluster.GroupID]*harborGroup
	rng    *rand.Rand
	// finder has, by tainted version, the last search that found it. searches counts those, one for each group and start.
	finder   []uint32
	searches uint32
	entries  map[uint64]*harborEntry
	// out and in are when the driver's link is next free, and relayed when a relay's is.
	out, in, relayed float64
	nextLoss         float64
	harborTotals
}

type harborTotals struct {
	seconds, bytes         float64
	windows, calls, losses int
	// found is all the groups' finds, of which some may be repeats.
	found int
}

// harborEntry has, by shard, the readers of so many mentions. The nodes hold it from a time.
type harborEntry struct {
	readers  [][]uint32
	mentions int
	cut      bool
	held     float64
}

type harborGroup struct {
	id             cluster.GroupID
	first, last    int // shards
	opened, cold   bool
	through, saved hlc.Timestamp
	// It has a leader from a time.
	led float64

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

func newHarbor(nodes, groups int, d *damage, c harborCase) *harbor {
	h := &harbor{
		harborCase: c, damage: d, nodes: nodes, hops: nodes, began: time.Now(), rng: rand.New(rand.NewPCG(1, 1)), nextLoss: c.lossEvery,
		newPost: newAgenda, finder: make([]uint32, len(d.shard)), byID: map[cluster.GroupID]*harborGroup{}, entries: map[uint64]*harborEntry{},
	}
	if nodes > 64 {
		h.hops = 2*int(math.Ceil(math.Sqrt(float64(nodes)))) - 2
	}
	for i := range groups {
		g := &harborGroup{id: cluster.GroupID(i), first: 2 * i, last: 2*i + 1}
		h.groups, h.byID[g.id] = append(h.groups, g), g
	}
	return h
}

func (h *harbor) Groups() Groups {
	h.mu.Lock()
	defer h.mu.Unlock()
	all := Groups{Shards: uint32(len(h.own)), Nodes: h.nodes, Hops: h.hops, Turn: h.turn(), Format: format.Newest}
	for _, g := range h.groups {
		all.IDs, all.FirstShards = append(all.IDs, g.id), append(all.FirstShards, uint32(g.first))
	}
	return all
}

// turn is the usual delay of the slowest node.
func (h *harbor) turn() time.Duration {
	slowest := math.Sqrt2 * math.Erfinv(1-1/float64(h.nodes))
	return time.Duration(delaySeconds * math.Exp(delaySpread*slowest) * float64(time.Second))
}

func (*harbor) Start(context.Context) (hlc.Timestamp, error) { return 1, nil }
func (*harbor) Shared(hlc.Timestamp) *Prepared               { return nil }
func (*harbor) Unshare(*Prepared)                            {}

func (h *harbor) AboutChanges(_ context.Context, r store.Range) (int64, error) {
	time.Sleep(h.turn())
	return int64(r.UpTo - r.After), nil
}

func (*harbor) AboutScans(context.Context, store.Range) (int64, error) { return 0, nil }

func (h *harbor) now() float64 { return time.Since(h.began).Seconds() }

// sleep lets go of the lock until a time.
func (h *harbor) sleep(ctx context.Context, until float64) {
	h.mu.Unlock()
	defer h.mu.Lock()
	sleepUntil(ctx, h.began.Add(time.Duration(math.Ceil(until*1e3))*time.Millisecond))
}

// luck returns a factor whose median is 1.
// With no seed only a group's own share has luck, and always the same, so that a fault's run can be compared with the calm one.
func (h *harbor) luck(of int, spread float64, share bool) float64 {
	if h.seed == 0 && !share {
		return 1
	} else if h.seed == 0 {
		return math.Exp(spread * rand.New(rand.NewPCG(uint64(of), 1)).NormFloat64())
	}
	return math.Exp(spread * rand.New(rand.NewPCG(uint64(of)^h.seed, uint64(time.Since(h.began)))).NormFloat64())
}

var errDriverLost = errors.New("the driver was lost")

// befall makes the faults that are due.
func (h *harbor) befall() error {
	switch now := h.now(); {
	case h.driverLostAt > 0 && now > h.driverLostAt:
		h.driverLostAt = 0
		h.loseEvery(h.nodes)
		return errDriverLost
	case h.zoneCutAt > 0 && now > h.zoneCutAt:
		h.zoneCutAt = 0
		h.loseEvery(3)
	case h.splitAt > 0 && now > h.splitAt:
		older, newer := *h.groups[1], *h.groups[1]
		delete(h.byID, older.id)
		older.id, older.last, newer.id, newer.first = cluster.GroupID(len(h.groups)), older.first, cluster.GroupID(len(h.groups)+1), newer.last
		h.lose(&older)
		h.lose(&newer)
		h.splitAt, h.groups, h.byID[older.id], h.byID[newer.id] = 0, slices.Replace(h.groups, 1, 2, &older, &newer), &older, &newer
	case h.lossEvery > 0 && now > h.nextLoss:
		h.nextLoss = now + h.lossEvery
		h.loseEvery(map[bool]int{true: h.nodes, false: len(h.groups)}[h.wholeNode])
	}
	return nil
}

func (h *harbor) loseEvery(stride int) {
	for i := h.rng.IntN(stride); i < len(h.groups); i += stride {
		h.lose(h.groups[i])
	}
}

func (h *harbor) lose(g *harborGroup) {
	h.losses++
	if *g = (harborGroup{id: g.id, first: g.first, last: g.last, through: g.saved, saved: g.saved, cold: h.cold}); !h.handover {
		g.led = h.now() + electionSeconds
	}
}

// transmit returns when some groups' nodes have been sent a message.
func (h *harbor) transmit(bytes, groups int) float64 {
	copies := min(groups, h.hops)
	if h.bytes += float64(bytes * copies); bytes < 1<<10 { // it waits behind no large one
		return h.now()
	}
	h.out = max(h.out, h.now()) + float64(bytes*copies)/linkBytes
	if min(groups, h.nodes) <= h.hops {
		return h.out
	}
	h.relayed = max(h.relayed, h.out) + float64(bytes*h.hops/2)/linkBytes
	return h.relayed
}

func (h *harbor) Give(ctx context.Context, entry *pb.News) {
	h.mu.Lock()
	defer h.mu.Unlock()
	e := h.readersOf(entry.GetTold())
	// The busiest node sends three copies of all entries, and two nodes in turn send this one to a row each.
	bytes := float64(entry.SizeVT())
	h.out, h.bytes = max(h.out, h.now())+3*bytes/linkBytes, h.bytes+bytes
	e.held, h.entries[entry.GetName()] = h.out+2*math.Sqrt(float64(h.nodes))*bytes/linkBytes+3*delaySeconds, e
	h.sleep(ctx, e.held+h.turn().Seconds())
}

// lacks is true for an instant, as a request may overtake the entry that it names.
func (h *harbor) lacks(e *pb.News) bool { return e.GetTold() == nil && h.entries[e.GetName()] == nil }

func (h *harbor) Call(ctx context.Context, reqs Requests) (Replies, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, req := range reqs {
		for slices.ContainsFunc(req.GetNews(), h.lacks) && ctx.Err() == nil {
			h.sleep(ctx, h.now()+1e-3)
		}
	}
	if err := cmp.Or(ctx.Err(), h.befall()); err != nil {
		return nil, err
	}
	copies, arrives := map[*pb.StepRequest]int{}, map[*pb.StepRequest]float64{}
	for id, req := range reqs {
		if copies[req]++; h.byID[id] == nil {
			return nil, ErrLost
		}
	}
	end, news := 0.0, map[*pb.StepRequest][]*harborEntry{}
	var called []*harborGroup
	var answered []float64
	for _, id := range slices.Sorted(maps.Keys(reqs)) {
		g, req := h.byID[id], reqs[id]
		if _, sent := arrives[req]; !sent {
			arrives[req] = h.transmit(req.SizeVT(), copies[req])
		}
		at := max(arrives[req], g.led) + delaySeconds*h.luck(-1-int(id)%h.nodes, delaySpread, false)
		if g.reply == nil || g.step != req.GetStep() || g.turn != req.GetTurn() {
			if news[req] == nil {
				news[req] = h.newsIn(req)
			}
			h.begin(g, req, news[req], at)
		}
		at = min(max(g.ready, at), at+callSeconds)
		called, answered, end = append(called, g), append(answered, at), max(end, at)
	}
	h.sleep(ctx, end)
	replies, back := Replies{}, 0.0
	for i, g := range called {
		if replies[g.id] = cmp.Or(g.reply, &pb.StepResponse{Lost: true}); g.ready > answered[i] {
			replies[g.id] = &pb.StepResponse{Pending: true}
		}
		back += float64(replies[g.id].SizeVT()) + 2*readBytesPerChange*float64(replies[g.id].GetBytes())/usualEventBytes
	}
	if h.calls, h.bytes = h.calls+len(reqs), h.bytes+back; back >= 1<<10 {
		h.in = max(h.in, h.now()) + back/linkBytes
		h.sleep(ctx, h.in)
	}
	return replies, ctx.Err()
}

func (h *harbor) newsIn(req *pb.StepRequest) (run []*harborEntry) {
	for _, e := range req.GetNews() {
		if h.entries[e.GetName()] == nil {
			h.entries[e.GetName()] = h.readersOf(e.GetTold())
		}
		run = append(run, h.entries[e.GetName()])
	}
	return run
}

// begin starts a group's work on a request that arrives at a time.
func (h *harbor) begin(g *harborGroup, req *pb.StepRequest, news []*harborEntry, at float64) {
	reply, work := h.handle(g, req, news)
	share, spread := req.GetDo() == pb.StepRequest_SEARCH, workSpread
	if g.cold && share {
		work, spread = work*coldShare, coldSpread
	} else if g.cold {
		work *= coldRest
	}
	// The constants are from nodes of four cores with two groups each. One of hundreds has half as many cores.
	work *= h.luck(int(g.id), spread, share) * max(float64(len(h.groups))/float64(h.nodes)/map[bool]float64{false: 2, true: 1}[h.nodes >= 200], 1)
	for _, e := range news {
		at = max(at, e.held)
	}
	if req.GetKeepSearch() {
		at = max(at, g.ready)
	}
	g.step, g.turn, g.reply, g.ready = req.GetStep(), req.GetTurn(), reply, at+work
}

func (h *harbor) handle(g *harborGroup, req *pb.StepRequest, news []*harborEntry) (_ *pb.StepResponse, work float64) {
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
		g.search, g.through, g.found, work = 0, max(g.through, g.upTo), nil, float64(len(g.found))*secondsToClose
	case do == pb.StepRequest_SEARCH || g.search != 0:
		return h.search(g, req, news)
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
		c.Targets = uint64(float64(h.targets) * min(float64(g.through)/harborHistory, 1))
		c.Derived = uint64(float64(c.Targets) * (*harborSpread - 1) / 5)
	}
	reply.Checkpoint, reply.Through = c.encode(), uint64(g.saved)
	return reply, work
}

// search takes as long over a version that it finds again as it did the first time.
func (h *harbor) search(g *harborGroup, req *pb.StepRequest, news []*harborEntry) (*pb.StepResponse, float64) {
	var met, relied []uint32
	work, own := secondsPerRequest, 0
	switch upTo := hlc.Timestamp(req.GetUpTo()); {
	case req.GetDo() != pb.StepRequest_SEARCH:
		for _, e := range news {
			for _, reader := range slices.Concat(e.readers[g.first : g.last+1]...) {
				if met = append(met, reader); e.cut {
					relied = append(relied, h.read[reader])
				}
			}
			// A group's index is in proportion to its share of the history.
			work += float64(e.mentions) * secondsPerMention * min(144/float64(len(h.groups)), 1)
		}
	case g.kept && g.upTo == upTo && !req.GetOnlyReaders():
		g.kept, g.named = false, 0
	default:
		h.searches++
		g.search, g.kept, g.upTo, g.found, g.named, g.onlyReaders = h.searches, false, upTo, nil, 0, req.GetOnlyReaders()
		if !g.onlyReaders { // none of these is a reader, so none is met again
			g.found = slices.Concat(h.own[g.first : g.last+1]...)
			h.found, own = h.found+len(g.found), len(g.found)
		}
	}
	if req.GetAllowance() > 0 {
		g.allowance = int64(len(g.found))*unitsPerVersion + req.GetAllowance()
	}
	for _, number := range met {
		if h.finder[number] != g.search {
			h.finder[number], g.found = g.search, append(g.found, number)
			h.found++
		}
	}
	some, cost := g.found[g.named:min(len(g.found), g.named+int(max(req.GetMaxTainted(), 1)))], int64(len(g.found))*unitsPerVersion
	g.named += len(some)
	return &pb.StepResponse{Tainted: nameAll(some), Relied: nameAll(relied), Found: int64(len(g.found)), Cost: cost, TooDear: cost > g.allowance},
		work + float64(own+len(met))*secondsPerVersion
}

func (d *damage) readersOf(told *pb.StepRequest) *harborEntry {
	e := &harborEntry{readers: make([][]uint32, len(d.own)), cut: told.GetHashCut() > 0}
	for s := (stream{rest: told.GetTainted(), cut: told.GetHashCut()}); s.next(); e.mentions++ {
		if reader := d.reader[s.version/versionGap]; reader != 0 {
			e.readers[d.shard[reader]] = append(e.readers[d.shard[reader]], reader)
		}
	}
	return e
}

// versionGap makes a mention take 11 bytes with its whole hash, once the driver has merged them.
const versionGap = 20_000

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
	w, began := newWorld(1, 1, 0), time.Now()
	memory := &Memory{SearchBytes: 1 << 30, WindowBytes: 1 << 30} // a cache of 4 GiB
	c := DriverConfig{Cluster: h, Pacer: w, Rows: w.rows, RoundBytes: 512 << 20, Memory: memory, AtRest: func() bool { return false }}
	c.newPost = h.newPost
	if *harborLog {
		c.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	for h.harborTotals = (harborTotals{}); ; {
		d, err := NewDriver(c)
		if err == nil {
			d.LearnFrom(cmp.Or(h.driver, d))
			h.driver = d
			err = d.Advance(t.Context(), upTo, true, func() {})
		}
		if h.seconds = time.Since(began).Seconds(); err == nil {
			return h.harborTotals
		} else if !errors.Is(err, errDriverLost) {
			t.Fatal(err)
		}
		time.Sleep(electionSeconds * 1000 * time.Millisecond)
		c.Inherited, c.Wasted = true, time.Since(began)
	}
}

func (x harborTotals) String() string {
	return fmt.Sprintf("%6.1f s %4d windows %6d calls %5.1f GB", x.seconds, x.windows, x.calls, x.bytes/1e9)
}

var harborCases = []harborCase{
	{name: "calm"}, {name: "leaders lost", lossEvery: 5}, {name: "nodes lost", lossEvery: 5, wholeNode: true},
	{name: "driver lost", driverLostAt: 3}, {name: "a split", splitAt: 3}, {name: "started late", review: 600},
	{name: "cold zone", zoneCutAt: 3, cold: true},
	{name: "cold handovers", lossEvery: 5.5, wholeNode: true, handover: true, cold: true},
}

// harborUndo is what one undo took.
type harborUndo struct {
	plan, started harborTotals
}

func (u harborUndo) seconds() float64 { return u.plan.seconds + u.started.seconds }

func (u harborUndo) String() string {
	return fmt.Sprintf("%6.1f s | plan: %v | real: %v", u.seconds(), u.plan, u.started)
}

func (u harborUndo) within(seconds float64) error {
	if u.seconds() > seconds {
		return fmt.Errorf("it took %.2f s, and may take %.2f", u.seconds(), seconds)
	}
	return nil
}

// modelUndo runs one in a bubble of its own. adjust may be nil.
func modelUndo(t *testing.T, nodes int, d *damage, c harborCase, adjust func(*harbor)) (u harborUndo) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarbor(nodes, len(d.own)/2, d, c)
		if adjust != nil {
			adjust(h)
		}
		u.plan = h.trace(t, harborHistory)
		// The real pass adopts the plan's spans, and has the live changes since the cut before it, and the reverts.
		u.started = h.trace(t, hlc.Timestamp(harborHistory+harborRate*(h.now()+h.review)+float64(d.targets)))
	})
	t.Logf("%4d nodes %4d groups, %-14s %v", nodes, len(d.own)/2, c.name, u)
	return u
}

// atFullSize is for tests of simulated time alone, to which the race detector adds nothing.
func atFullSize(t *testing.T) {
	if slow.Test(t); testing.Short() {
		t.Skip("TestASmallUndoOutlastsHarborsFaults runs the same code")
	}
}

func printHarborsUndos(t *testing.T) {
	for _, size := range [][2]int{{30, 60}, {72, 144}, {200, 1024}, {1000, 1024}} {
		if *harborNodes != 0 && *harborNodes != size[0] {
			continue
		}
		d := newDamage(size[1], harborTargets)
		for _, c := range harborCases {
			if *harborOnly == "" || *harborOnly == c.name {
				modelUndo(t, size[0], d, c, func(h *harbor) { h.seed = rand.Uint64() | 1 })
			}
		}
	}
}

func TestHarborsUndo(t *testing.T) {
	if atFullSize(t); *harborRuns {
		printHarborsUndos(t)
		return
	}
	t.Parallel()
	d := newDamage(144, harborTargets)
	calm := modelUndo(t, 72, d, harborCases[0], nil)
	for _, c := range harborCases {
		t.Run(c.name, func(t *testing.T) {
			u, calm, all := calm, calm.seconds(), len(d.shard)-1
			if beside(t); c != harborCases[0] {
				u = modelUndo(t, 72, d, c, nil)
			}
			if plan, took := u.plan, u.seconds(); plan.windows > 0 || plan.found < all || plan.found > all+all/4 && c.zoneCutAt == 0 || calm > 15 || took > 2*calm && !c.cold || took > 3*calm && c.handover || took > 120 {
				t.Errorf("%v, finding %d of %d versions; calm, it took %.1f s", u, plan.found, all, calm)
			}
			if c.cold {
				knownbug.Shows(t, "slow-shares-miss-the-undos-aims", u.within(2*calm))
			}
		})
		// The losses begin at other moments too, as one more or less moves a run by five seconds.
		for first := c.lossEvery; first > 0 && c.wholeNode && !c.cold; first -= 0.25 {
			t.Run(fmt.Sprintf("%s from %.2f s", c.name, first), func(t *testing.T) {
				beside(t)
				if err := modelUndo(t, 72, d, c, func(h *harbor) { h.nextLoss = first }).within(2 * calm.seconds()); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestHarborsUndoOnThirtyNodes(t *testing.T) {
	atFullSize(t)
	beside(t)
	d, broken := newDamage(60, harborTargets), error(nil)
	for seed := range uint64(3) {
		broken = errors.Join(broken, modelUndo(t, 30, d, harborCases[0], func(h *harbor) { h.seed = 1 + seed }).within(15))
	}
	knownbug.Shows(t, "slow-shares-miss-the-undos-aims", broken)
}

// With a hundredth of the damage, the faults come at once. The driver's own post runs the calls side by side, and the agenda repeats them exactly.
func TestASmallUndoOutlastsHarborsFaults(t *testing.T) {
	const nodes, soon = 12, 0.03
	d := newDamage(2*nodes, harborTargets/100)
	for _, c := range harborCases {
		t.Run(c.name, func(t *testing.T) {
			c.driverLostAt, c.splitAt, c.zoneCutAt = min(c.driverLostAt, soon), min(c.splitAt, soon), min(c.zoneCutAt, soon)
			var undos []harborUndo
			for _, newPost := range []func(context.Context, Cluster) post{newAgenda, newAgenda, newCalls} {
				u := modelUndo(t, nodes, d, c, func(h *harbor) { h.newPost, h.nextLoss = newPost, soon })
				if all, faulty := len(d.shard)-1, c.lossEvery+c.driverLostAt+c.splitAt+c.zoneCutAt > 0; u.plan.windows > 0 || u.plan.found < all || u.plan.losses > 0 != faulty {
					t.Errorf("%v, finding %d of %d versions after %d losses", u, u.plan.found, all, u.plan.losses)
				}
				undos = append(undos, u)
			}
			if undos[0] != undos[1] {
				t.Errorf("the model gave %#v, and then %#v", undos[0], undos[1])
			}
		})
	}
}
