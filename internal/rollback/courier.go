package rollback

import (
	"context"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/wait"
)

const (
	// maxTouchedKeys is about where looking each key up costs as much as reading the whole trace.
	maxTouchedKeys = 1 << 13
	// roundRows of a delivery are in flight at once, over all groups.
	roundRows = 8192
)

// courier copies the spans of listed keys from a trace's rows, in the rollback's home, to the docket
// of each key's own group. With them a group filters, counts, resolves and marks its conflicts
// alone. Span rows never change, so a delivery can be repeated, or overlap a deposed courier's.
//
// It is the trace's trace.Rows, which is how it learns which keys have new spans.
type courier struct {
	table.Space
	home  *home
	pass  *pb.Pass
	woken chan struct{}
	// saving is for the tracer's goroutine: what it has saved since it last called advance.
	saving touched

	mu sync.Mutex
	// Invariant: the dockets can be read up to filed, and waiting covers every span from there to saved.
	filed, saved hlc.Timestamp
	waiting      touched
	news         *news
}

// touched is the keys whose entries may have changed.
type touched struct {
	// wrote says that there were rows at all, and unknown that keys is not the whole story.
	wrote, unknown bool
	keys           map[string]bool
}

func (t *touched) add(key string) {
	switch {
	case key == "" || t.unknown:
	case len(t.keys) == maxTouchedKeys:
		t.unknown, t.keys = true, nil
	case t.keys == nil:
		t.keys = map[string]bool{key: true}
	default:
		t.keys[key] = true
	}
}

func (t *touched) join(other touched) {
	t.wrote, t.unknown = t.wrote || other.wrote, t.unknown || other.unknown
	for key := range other.keys {
		t.add(key)
	}
}

func newCourier(h *home, p *pb.Pass) (*courier, error) {
	c := &courier{Space: table.SpaceOf(h.replica, table.TraceRows(p)), home: h, pass: p, woken: make(chan struct{}, 1), news: &news{ready: make(chan struct{})}}
	checkpoint, err := trace.Checkpoint(c.Space)
	if err != nil {
		return nil, err
	}
	c.filed, err = table.ReadVersion(h.replica.Store(), table.FiledRow(p))
	if c.saved = max(c.filed, checkpoint.Through); c.saved > c.filed {
		c.waiting = touched{wrote: true, unknown: true}
		c.offer()
	}
	return c, err
}

func (c *courier) Save(ctx context.Context, rows []store.Row) error {
	c.saving.wrote = true
	for _, row := range rows {
		if !c.saving.unknown {
			key, many := trace.Touches(row)
			c.saving.unknown = many
			c.saving.add(key)
		}
	}
	return c.Space.Save(ctx, rows)
}

// advance tells the courier, between saves, how far the trace's rows can be read.
func (c *courier) advance(saved hlc.Timestamp) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting.join(c.saving)
	c.saved, c.saving = max(c.saved, saved), touched{}
}

// offer starts a delivery that nobody waits for. A plan's conflicts mark no reads, so it needs none.
func (c *courier) offer() {
	if !c.pass.GetDry() {
		wait.Nudge(c.woken)
	}
}

func (c *courier) run() {
	for ctx := c.home.ctx; ; {
		select {
		case <-c.woken:
			c.home.persist(ctx, "filing the conflicts of "+c.pass.GetId(), func() error { return c.catchUp(ctx) })
		case <-ctx.Done():
			return
		}
	}
}

func (c *courier) catchUp(ctx context.Context) error {
	c.mu.Lock()
	span, taken := store.Range{After: c.filed, UpTo: c.saved}, c.waiting
	c.waiting = touched{}
	c.mu.Unlock()
	var err error
	if taken.wrote {
		err = c.deliver(ctx, span, taken)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		c.filed = span.UpTo
	} else {
		c.waiting.join(taken)
	}
	c.news = c.news.tell(err)
	return err
}

func (c *courier) deliver(ctx context.Context, span store.Range, t touched) error {
	// Marks and bulk jobs wait for this. The conflict list, which is read meanwhile, has another class.
	job := c.home.budget.Start(budget.Rollback, c.pass.GetId())
	defer job.Pause()
	// Where a round ends depends on the span alone, as trace.PackCopies requires.
	reqs, rows, large := map[cluster.GroupID]*pb.FileRequest{}, 0, false
	send := func() error {
		job.Pause()
		large = large || rows >= roundRows
		for _, req := range reqs {
			req.Large = large
		}
		_, err := c.home.file.CallAll(ctx, reqs)
		reqs, rows = map[cluster.GroupID]*pb.FileRequest{}, 0
		return err
	}
	for h, err := range c.histories(t, span.UpTo) {
		if err == nil {
			err = job.Step(ctx)
		}
		if err == nil && rows >= roundRows {
			err = send()
		}
		if err != nil {
			return err
		}
		if copies := h.CopyAfter(span.After); len(copies) > 0 {
			g := c.home.rt.Layout().GroupOf(h.Key)
			if reqs[g] == nil {
				reqs[g] = &pb.FileRequest{Pass: c.pass, After: uint64(span.After), Through: uint64(span.UpTo)}
			}
			enclose(reqs[g], h, copies)
			rows += len(copies)
		}
	}
	if err := send(); err != nil {
		return err
	}
	return table.SpaceOf(c.home.replica, "").Save(ctx, []store.Row{{Key: table.FiledRow(c.pass), Value: binary.BigEndian.AppendUint64(nil, uint64(span.UpTo))}})
}

func enclose(req *pb.FileRequest, h *trace.History, rows []store.Row) {
	for _, row := range rows {
		req.RowKeys, req.RowValues = append(req.RowKeys, []byte(row.Key)), append(req.RowValues, row.Value)
	}
	if h.Open(hlc.Timestamp(req.GetThrough())) {
		req.Open = append(req.Open, h.Key)
	} else {
		req.Closed = append(req.Closed, h.Key)
	}
}

func (c *courier) histories(t touched, asOf hlc.Timestamp) iter.Seq2[*trace.History, error] {
	if t.unknown {
		return trace.Histories(c.Space, "", "", asOf)
	}
	return func(yield func(*trace.History, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(t.keys)) {
			if !yield(trace.HistoryOf(c.Space, key, asOf)) {
				return
			}
		}
	}
}

// await returns once the dockets can be read as of a moment, up to which the trace has been saved.
func (c *courier) await(ctx context.Context, asOf hlc.Timestamp) error {
	return c.home.awaitNews(ctx, func() *news {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.filed >= asOf {
			return nil
		}
		wait.Nudge(c.woken)
		return c.news
	})
}
