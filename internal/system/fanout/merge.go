package fanout

import (
	"bytes"
	"container/heap"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/contain"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// FetchBytes is for all the groups' replies to one fetch. Each stops once it has passed its share.
	FetchBytes = 16 << 20
	// A list that is read ahead fetches so many times what has been read of it.
	aheadGrowth = 8
)

// Source is a list that never changes, of which each group has a part.
type Source[Row any] interface {
	Groups() []cluster.GroupID
	// Fetch may outlast the call that it was made for. It fails with route.ErrDivided if a group has been split.
	Fetch(ctx context.Context, wants map[cluster.GroupID]Want) (map[cluster.GroupID]Stretch, error)
	// Decode fills in as many rows as it is given.
	Decode(encoded [][]byte, rows []Row) error
}

// Want asks a group for up to Limit rows from a key on.
type Want struct {
	From  string
	Limit uint32
}

// Stretch is all a group's rows up to Next, or to the end if that is empty. Each is a message that begins with its key.
type Stretch struct {
	Rows [][]byte
	Next string
}

// Merge is one caller's place in a Source. A fetch waits for the slowest group, so it keeps whatever each group has sent, and
// once it reads ahead, makes few and large fetches while the caller reads. journal/conflict-list.md has the numbers.
//
// It is for one caller at a time, and after an error it is good only for Close.
type Merge[Row keyedRow] struct {
	source Source[Row]
	ctx    context.Context
	cancel context.CancelFunc
	// preparing is nil, or work that has the fields below to itself.
	preparing *future[struct{}]

	ahead  bool
	groups []cluster.GroupID
	parts  parts
	// fetching is nil, or the one fetch under way.
	fetching *future[map[cluster.GroupID]Stretch]
	// The list's next rows are those that are ready, then those that are merged, and then those in parts.
	ready  []Row
	merged [][]byte
}

// part is one group's rows that have yet to be merged.
type part struct {
	group cluster.GroupID
	Stretch
	ended bool
	// head is the first row's key or, with no rows, Next.
	head         []byte
	bytes, taken int
}

// NewMerge begins at a key.
func NewMerge[Row keyedRow](ctx context.Context, source Source[Row], from string) *Merge[Row] {
	m := &Merge[Row]{source: source}
	m.ctx, m.cancel = context.WithCancel(context.WithoutCancel(ctx))
	m.beginAt(from)
	return m
}

// Close ends the work that was begun ahead.
func (m *Merge[Row]) Close() { m.cancel() }

func (m *Merge[Row]) beginAt(from string) {
	m.groups, m.parts = m.source.Groups(), nil
	for _, g := range m.groups {
		m.parts = append(m.parts, &part{group: g, Stretch: Stretch{Next: from}, head: []byte(from)})
	}
}

// Page returns up to limit rows that fit a page, and the key of the row after them, or "" if there is none.
func (m *Merge[Row]) Page(ctx context.Context, limit uint32) (page []Row, next string, _ error) {
	if work := m.preparing; work != nil && !work.ended() { // the cause of an earlier failure may have passed
		if _, err := work.wait(ctx); err != nil {
			return nil, "", err
		}
	}
	m.preparing = nil
	if err := m.prepare(ctx, limit); err != nil {
		return nil, "", err
	}
	n := min(int(limit), len(m.ready), max(recantpb.Fitting(m.ready, recantpb.MaxPageBytes), 1))
	if page, m.ready = m.ready[:n], slices.Clone(m.ready[n:]); len(m.ready) > 0 {
		next = m.ready[0].GetKey()
	}
	return page, next, nil
}

// ReadAhead begins on the next page, and from now on fetches rows before they are needed.
func (m *Merge[Row]) ReadAhead(limit uint32) {
	m.ahead = true
	m.preparing = begin(func() (struct{}, error) { return struct{}{}, m.prepare(m.ctx, limit) })
}

// prepare makes ready one row more than a page takes, or all that are left.
func (m *Merge[Row]) prepare(ctx context.Context, limit uint32) error {
	size := 0
	for _, row := range m.ready {
		size += row.SizeVT()
	}
	for _, row := range m.merged {
		size += len(row)
	}
	for rows := len(m.ready) + len(m.merged); len(m.parts) > 0 && rows <= int(limit) && (size <= recantpb.MaxPageBytes || rows < 2); {
		p := m.parts[0]
		if len(p.Rows) == 0 {
			if err := m.refill(ctx, limit); err != nil {
				return err
			}
			continue
		}
		row := p.Rows[0]
		m.merged, rows, size, p.bytes, p.taken = append(m.merged, row), rows+1, size+len(row), p.bytes-len(row), p.taken+1
		p.Rows[0], p.Rows = nil, p.Rows[1:]
		if p.findHead(); p.isSpent() {
			heap.Pop(&m.parts)
		} else {
			heap.Fix(&m.parts, 0)
		}
	}
	if m.collect(); m.ahead && m.fetching == nil && slices.ContainsFunc(m.parts, func(p *part) bool { return m.isBelow(p, limit, 1) }) {
		m.fetch(limit)
	}
	return m.decode()
}

// decode makes the merged rows ready. That takes longer than the merge, so a large page is shared among cores.
func (m *Merge[Row]) decode() error {
	const rowsEach = 2500
	rows := make([]Row, len(m.merged))
	var work errgroup.Group
	for first := 0; first < len(rows); first += rowsEach {
		work.Go(func() (err error) {
			defer contain.Panic(&err)
			end := min(first+rowsEach, len(rows))
			return m.source.Decode(m.merged[first:end], rows[first:end])
		})
	}
	if err := work.Wait(); err != nil {
		return err
	}
	clear(m.merged)
	m.ready, m.merged = append(m.ready, rows...), m.merged[:0]
	return nil
}

// refill waits for a fetch, as some group's next row is not known.
func (m *Merge[Row]) refill(ctx context.Context, limit uint32) error {
	if m.collect() {
		return nil
	}
	if m.fetching == nil {
		m.fetch(limit)
	}
	_, err := m.fetching.wait(ctx)
	if errors.Is(err, route.ErrDivided) {
		m.fetching = nil
		m.beginAt(string(m.parts[0].head))
		return nil
	}
	m.collect()
	return err
}

// shareOf returns how many rows to ask of a group. Those that have had more of the list are asked for more.
func (m *Merge[Row]) shareOf(p *part, limit uint32) uint32 {
	growth := 1
	if m.ahead {
		growth = aheadGrowth
	}
	return ShareOf(limit+1, m.groups) + uint32(min(growth*p.taken, FetchBytes))
}

// isBelow reports whether a group has more to send, and has less than so many shares waiting.
func (m *Merge[Row]) isBelow(p *part, limit uint32, shares float64) bool {
	return !p.ended && float64(len(p.Rows)) < shares*float64(m.shareOf(p, limit)) && float64(p.bytes) < shares*FetchBytes/float64(len(m.groups))
}

func (m *Merge[Row]) fetch(limit uint32) {
	wants, shares := map[cluster.GroupID]Want{}, 0.5
	if m.ahead { // a group that is nearly due would otherwise have to wait for this fetch, and then for its own
		shares = 1.25
	}
	for _, p := range m.parts {
		if m.isBelow(p, limit, shares) {
			wants[p.group] = Want{p.Next, m.shareOf(p, limit)}
		}
	}
	m.fetching = begin(func() (map[cluster.GroupID]Stretch, error) { return m.source.Fetch(m.ctx, wants) })
}

// collect takes in a fetch that has ended, and reports whether one has. If it failed, its rows will be asked for again.
func (m *Merge[Row]) collect() bool {
	f := m.fetching
	if f == nil || !f.ended() {
		return false
	}
	if m.fetching = nil; f.err != nil {
		return true
	}
	for _, p := range m.parts {
		if s, ok := f.result[p.group]; ok {
			p.Rows, p.Next, p.ended = slices.Concat(p.Rows, s.Rows), s.Next, s.Next == ""
			for _, row := range s.Rows {
				p.bytes += len(row)
			}
			p.findHead()
		}
	}
	m.parts = slices.DeleteFunc(m.parts, (*part).isSpent)
	heap.Init(&m.parts)
	return true
}

func (p *part) isSpent() bool { return p.ended && len(p.Rows) == 0 }

func (p *part) findHead() {
	const tagBytes = 1
	if len(p.Rows) == 0 {
		p.head = []byte(p.Next)
	} else {
		p.head, _ = protowire.ConsumeBytes(p.Rows[0][tagBytes:])
	}
}

// parts is a heap, with the lowest head first.
type parts []*part

func (h parts) Len() int           { return len(h) }
func (h parts) Less(i, j int) bool { return bytes.Compare(h[i].head, h[j].head) < 0 }
func (h parts) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *parts) Push(p any)        { *h = append(*h, p.(*part)) }

func (h *parts) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// future is work on another goroutine. Its results are set once done is closed.
type future[T any] struct {
	done   chan struct{}
	result T
	err    error
}

func begin[T any](work func() (T, error)) *future[T] {
	f := &future[T]{done: make(chan struct{})}
	go func() {
		defer close(f.done)
		defer contain.Panic(&f.err)
		f.result, f.err = work()
	}()
	return f
}

func (f *future[T]) ended() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

func (f *future[T]) wait(ctx context.Context) (none T, _ error) {
	select {
	case <-f.done:
		return f.result, f.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
