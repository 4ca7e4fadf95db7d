package trace

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
	"testing"

	"github.com/tidwall/btree"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/marks"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/watch"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const plenty = 1 << 30

var errInjected = errors.New("injected failure")

// entry is one event of a made-up history.
type entry struct {
	change.Change
	kind Kind
}

// world is a history in several groups, with rows in memory, and one pass's parts. It is for one goroutine.
type world struct {
	// Each group begins with two shards.
	shards   uint32
	groups   []*group // in the order of their shards
	lastID   cluster.GroupID
	byRef    map[change.Ref]*entry
	versions map[string][]hlc.Timestamp
	// spanned has every key of which a saved row has told, whether or not it was ever written.
	spanned sync.Map
	// rows are the driver's.
	rows *rows

	// length is what it says of any range's length, so with none it is never searched.
	length                                int64
	roundBytes, maxBacklogBytes, packFrom int
	memory                                *Memory
	cut                                   hlc.Timestamp
	plan                                  *world
	atRest                                bool
	format                                format.Number
	fewScans, gaps                        int
	log                                   *slog.Logger
	// unhurried has some groups take many calls over a request.
	unhurried bool
	// hashCut, if set, replaces the driver's.
	hashCut uint32
	// lag is added to longestLag.
	lag hlc.Timestamp

	// Any call may fail once in failOneIn. Before any request, a group may get a new leader once in loseOneIn. Zero is never.
	failOneIn, loseOneIn int
	rng                  *rand.Rand
	// intercept sees each request before its group does.
	intercept func(*group, *pb.StepRequest)

	changesRead, saves, calls int
	marks                     *marks.Marks
}

func newWorld(groups, windowEvents int, seed uint64) *world {
	w := &world{
		format: withoutKeptSearches, shards: uint32(2 * groups), byRef: map[change.Ref]*entry{}, versions: map[string][]hlc.Timestamp{}, marks: marks.New(marks.NewRoom(1 << 40)),
		roundBytes: min(windowEvents, 1<<20) * usualEventBytes * max(groups, windowsPart), maxBacklogBytes: plenty,
		memory: &Memory{Keys: plenty, BacklogBytes: 1 << 40, SearchBytes: 1 << 40, WindowBytes: 1 << 40}, rng: rand.New(rand.NewPCG(seed, 1)),
	}
	for g := range uint32(groups) {
		w.groups = append(w.groups, w.newGroup(2*g))
	}
	w.rows = &rows{world: w}
	return w
}

func (w *world) newGroup(firstShard uint32) *group {
	w.lastID++
	return &group{world: w, id: w.lastID, firstShard: firstShard, rows: &rows{world: w, source: marks.NewSource(w.marks, "rb", 0)}}
}

func (w *world) groupOf(key string) *group {
	shard := recantpb.ShardOf(key, w.shards)
	return w.groups[sort.Search(len(w.groups), func(i int) bool { return w.groups[i].firstShard > shard })-1]
}

func (w *world) add(e *entry) {
	g := w.groupOf(e.Key)
	g.entries = append(g.entries, e)
	if !e.isDecision() {
		w.byRef[e.ref()] = e
		w.versions[e.Key] = append(w.versions[e.Key], e.Version)
	}
}

// split divides the group that begins at an even shard, unless it has been divided.
func (w *world) split(t *testing.T, shard uint32) {
	t.Helper()
	i := slices.IndexFunc(w.groups, func(g *group) bool { return g.firstShard == shard })
	if i+1 < len(w.groups) && w.groups[i+1].firstShard == shard+1 {
		return
	}
	parent, heirs := w.groups[i], []*group{w.newGroup(shard), w.newGroup(shard + 1)}
	heirOf := func(key string) int { return int(recantpb.ShardOf(key, w.shards) % 2) }
	for _, e := range parent.entries {
		heirs[heirOf(e.Key)].entries = append(heirs[heirOf(e.Key)].entries, e)
	}
	for row, err := range parent.rows.Scan("", "") {
		if err := cmp.Or(err, Divide(row, 2, heirOf, func(heir int, row store.Row) { heirs[heir].rows.Set(row.Key, row.Value) })); err != nil {
			t.Fatal(err)
		}
	}
	for _, heir := range heirs {
		heir.rows.source = parent.rows.source.Inherit()
	}
	parent.lose()
	w.groups = slices.Replace(slices.Clone(w.groups), i, i+1, heirs...)
}

func (w *world) fault() error {
	if w.failOneIn > 0 && w.rng.IntN(w.failOneIn) == 0 {
		return errInjected
	}
	return nil
}

func (w *world) versionAt(key string, asOf hlc.Timestamp) hlc.Timestamp {
	all := w.versions[key]
	if n := sort.Search(len(all), func(i int) bool { return all[i] > asOf }); n > 0 {
		return all[n-1]
	}
	return 0
}

// driver returns a new one, as a new leader of its group would have.
func (w *world) driver(t testing.TB) *Driver {
	t.Helper()
	c := DriverConfig{Cluster: w, Pacer: w, Rows: w.rows, RoundBytes: w.roundBytes, Adopt: w.plan != nil, Memory: w.memory, FewScans: w.fewScans, Log: w.log, AtRest: func() bool { return w.atRest }}
	c.newPost = newWaves
	d, err := NewDriver(c)
	if err != nil {
		t.Fatal(err)
	}
	d.hashCut, d.SmallNews = cmp.Or(w.hashCut, d.hashCut), 20
	return d
}

// saveThrough has a new driver after each of the first failures.
func (w *world) saveThrough(t testing.TB, upTo hlc.Timestamp) (d *Driver) {
	t.Helper()
	for attempt := 0; ; attempt++ {
		if attempt < 5 {
			d = w.driver(t)
		}
		if err := d.Advance(t.Context(), upTo, true, func() {}); err == nil {
			return d
		} else if !errors.Is(err, errInjected) {
			t.Fatal(err)
		}
	}
}

// histories merges the groups' rows.
func (w *world) histories(t testing.TB, prefix, from string, asOf hlc.Timestamp) (all []*History) {
	t.Helper()
	for _, g := range w.groups {
		for h, err := range Histories(g.rows, prefix, from, Moment{At: asOf}) {
			if err != nil {
				t.Fatal(err)
			}
			all = append(all, &History{h.Key, slices.Clone(h.spans)})
		}
	}
	slices.SortFunc(all, func(a, b *History) int { return cmp.Compare(a.Key, b.Key) })
	return all
}

func (w *world) historyOf(t testing.TB, key string, asOf hlc.Timestamp) *History {
	t.Helper()
	h, err := HistoryOf(w.groupOf(key).rows, key, Moment{At: asOf})
	if err != nil {
		t.Fatal(err)
	}
	return h
}

// forget removes all trace of the trace.
func (w *world) forget() {
	w.rows.Clear()
	for _, g := range w.groups {
		g.lose()
		g.rows.Clear()
	}
}

func (w *world) Step(context.Context) error { return nil }

func (w *world) Pause() {}

func (w *world) Expect(context.Context, hlc.Timestamp) error { return w.fault() }

// open returns the keys that are marked, by what the groups' rows have said.
func (w *world) open() map[string]bool {
	var records []*recantpb.Record
	for key := range w.spanned.Range {
		records = append(records, &recantpb.Record{Key: key.(string)})
	}
	w.marks.Annotate(records)
	open := map[string]bool{}
	for _, r := range records {
		if len(r.OpenConflicts) > 0 {
			open[r.Key] = true
		}
	}
	return open
}

func (w *world) Groups() Groups {
	all := Groups{Shards: w.shards, Format: w.format}
	for _, g := range w.groups {
		all.IDs, all.FirstShards = append(all.IDs, g.id), append(all.FirstShards, g.firstShard)
	}
	return all
}

func (w *world) Start(context.Context) (hlc.Timestamp, error) { return 1, w.fault() }

func (w *world) AboutChanges(context.Context, store.Range) (int64, error) { return w.length, w.fault() }

func (w *world) AboutScans(_ context.Context, r store.Range) (scans int64, _ error) {
	for _, g := range w.groups {
		for _, err := range g.Scanners(r, func() error { return nil }) {
			if err != nil {
				return 0, err
			}
			scans++
		}
	}
	return scans, nil
}

// Give misses some entries, if the world has faults.
func (w *world) Give(_ context.Context, entry *pb.News) {
	if w.loseOneIn+w.failOneIn == 0 || w.rng.IntN(8) > 0 {
		w.memory.Hold(entry)
	}
}

func (w *world) Shared(hlc.Timestamp) *Prepared { return nil }

func (w *world) Unshare(*Prepared) {}

// Rows returns the rows that hold the key's spans.
func (h *History) Rows() []store.Row {
	return slices.Collect(loose(func(yield func(name, value []byte) bool) { new(runEncoder).each(h, yield) }))
}

// Call, when it fails, has reached only some of the groups.
func (w *world) Call(ctx context.Context, reqs Requests) (Replies, error) {
	replies := Replies{}
	w.calls++
	for _, id := range slices.Sorted(maps.Keys(reqs)) {
		i := slices.IndexFunc(w.groups, func(g *group) bool { return g.id == id })
		if i < 0 {
			return nil, errInjected
		}
		g := w.groups[i]
		if w.intercept != nil {
			w.intercept(g, reqs[id])
		}
		if w.loseOneIn > 0 && w.rng.IntN(w.loseOneIn) == 0 {
			g.lose()
		}
		var err error
		if replies[id], err = g.handle(ctx, reqs[id]); err != nil {
			return nil, err
		}
		if w.unhurried && w.rng.IntN(1+int(id%4*id%4)*3) > 0 {
			replies[id] = &pb.StepResponse{Pending: true}
		}
	}
	return replies, w.fault()
}

// group is one group's history and rows, and its leader's part.
type group struct {
	world      *world
	id         cluster.GroupID
	firstShard uint32
	entries    []*entry
	rows       *rows
	part       *Part
	index      *watch.Index
	last       *entry // that was read
	asked      *pb.StepRequest
	reply      *pb.StepResponse
}

// handle repeats its last reply if it is asked the same again, as a leader does.
func (g *group) handle(ctx context.Context, req *pb.StepRequest) (_ *pb.StepResponse, err error) {
	if g.asked.GetStep() != req.GetStep() || g.asked.GetTurn() != req.GetTurn() || g.reply == nil {
		if req.GetPoll() {
			return &pb.StepResponse{Lost: true}, nil
		}
		g.asked = req
		g.reply, err = g.ownPart().Handle(ctx, req)
	}
	return g.reply, err
}

func (g *group) lose() {
	if g.part != nil {
		g.part.Unload()
	}
	g.part, g.index, g.asked = nil, nil, nil
}

func (g *group) ownPart() *Part {
	if w := g.world; g.part == nil {
		c := Config{
			Source: g, Repairs: w, Rows: g.rows, Pacer: w, Memory: w.memory, Cut: w.cut, Marks: w, MaxBacklogBytes: w.maxBacklogBytes, PackFrom: w.packFrom,
			Gaps:    func() int { return w.gaps },
			Confirm: func(context.Context) error { return w.fault() }, SpansSaved: func() { g.watched().Changed("rb", 0) },
		}
		if w.plan != nil {
			c.Plan = w.plan.groups[slices.Index(w.groups, g)].rows
		}
		g.part = NewPart(c)
	}
	return g.part
}

func (g *group) within(r store.Range) []*entry {
	above := func(t hlc.Timestamp) int {
		return sort.Search(len(g.entries), func(i int) bool { return g.entries[i].Version > t })
	}
	return g.entries[above(r.After):above(max(r.After, r.UpTo))]
}

func (g *group) read(e *entry) *change.Change {
	g.last = e
	g.world.changesRead++
	return &e.Change
}

func (g *group) changes(r store.Range, wanted func(*entry) bool) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		for _, e := range g.within(r) {
			if !e.isDecision() && wanted(e) && !yield(g.read(e), nil) {
				return
			}
		}
	}
}

func (g *group) KindOf(*change.Change) Kind { return g.last.kind }

func (*group) LostRead(*change.Change) change.Ref { return change.Ref{} }

func (g *group) Skim(r store.Range) iter.Seq2[*change.Change, error] {
	return g.changes(r, func(*entry) bool { return true })
}

func (g *group) Selected(_ context.Context, r store.Range) iter.Seq2[*change.Change, error] {
	return g.changes(r, func(e *entry) bool { return e.kind == Target || e.kind&AfterCut != 0 })
}

func (g *group) Scanners(r store.Range, _ func() error) iter.Seq2[*change.Change, error] {
	return g.changes(r, func(e *entry) bool { return len(e.Scans) > 0 })
}

func (g *group) ReadersOf(versions []hlc.Timestamp, r store.Range, _ func() error) iter.Seq2[*change.Change, error] {
	return g.changes(r, func(e *entry) bool {
		return slices.ContainsFunc(e.Reads, func(read change.Ref) bool {
			_, found := slices.BinarySearch(versions, read.Version)
			return found
		})
	})
}

func (g *group) Decisions(r store.Range) iter.Seq2[Decision, error] {
	return func(yield func(Decision, error) bool) {
		for _, e := range g.within(store.Range{After: max(r.After, g.world.cut), UpTo: r.UpTo}) {
			if e.isDecision() && !yield(Decision{e.Version, maps.All(map[Kind]string{e.kind: e.Key})}, nil) {
				return
			}
		}
	}
}

func (g *group) Change(version hlc.Timestamp) (*change.Change, error) {
	for _, e := range g.within(store.Range{After: max(version, 1) - 1, UpTo: version}) {
		if !e.isDecision() {
			return g.read(e), nil
		}
	}
	return nil, store.ErrNoVersion
}

func (g *group) VersionAt(key string, asOf hlc.Timestamp) (hlc.Timestamp, error) {
	return g.world.versionAt(key, asOf), nil
}

func (g *group) PrefetchKeys([]string) {}

func (g *group) PrefetchRecords([]hlc.Timestamp) {}

func (*group) Partitions() recantpb.Partitions { return nil }

func (g *group) AboutChanges(r store.Range) (int64, error) { return int64(len(g.within(r))), nil }

type rows struct {
	btree.Map[string, []byte]
	world *world
	full  bool
	// source, in a group, follows them.
	source *marks.Source
	reader SavedReader
}

func (r *rows) Scan(prefix, from string) iter.Seq2[store.Row, error] {
	return func(yield func(store.Row, error) bool) {
		r.Ascend(max(prefix, from), func(key string, value []byte) bool {
			return strings.HasPrefix(key, prefix) && yield(store.Row{Key: key, Value: value}, nil)
		})
	}
}

// Save, when it fails, keeps every other row.
func (r *rows) Save(_ context.Context, rows []store.Row) error {
	if r.full {
		return errFull
	}
	err := r.world.fault()
	r.world.saves++
	for i, row := range rows {
		if err == nil || (i+r.world.saves)%2 == 0 {
			r.Set(row.Key, row.Value)
			r.follow(row)
		}
	}
	return err
}

func (r *rows) follow(row store.Row) {
	if r.source != nil {
		whole, err := r.reader.Read(row, func(key []byte, from hlc.Timestamp, open bool) {
			r.world.spanned.Store(string(key), true)
			r.source.Span(key, from, open)
		})
		if err != nil {
			panic(err)
		}
		r.source.Reach(whole, func() {})
	}
}

func (r *rows) Raise(ctx context.Context, row store.Row) error {
	if stored, _ := r.Get(row.Key); bytes.Compare(stored, row.Value) >= 0 {
		return nil
	}
	return r.Save(ctx, []store.Row{row})
}

func (w *world) Saved(context.Context, hlc.Timestamp) error { return nil }

// withoutKeptSearches is the format before searches outlived their drivers and leaders.
const withoutKeptSearches = format.Number(format.KeptSearches) - 1
