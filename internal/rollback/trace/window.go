package trace

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

// Window is all of a group's events in a range, and all the reads of its keys that any group's changes in that
// range declared. With those the group can tell which of its tainted versions, old or new, are worth a mention.
// Once it has been delivered to, it never changes, and any number of steps may use it at once.
type Window struct {
	store.Range
	events
	// The decisions come first. From firstChange on, the events are changes in ascending order. The last may be
	// past the range, if they were committed in it.
	firstChange uint32
	reads       []read // those that its changes declared, in order
	// readBytes is the most that those take on their way to other groups.
	readBytes int
	// fixed is what its late changes take: those that lie across either end of the range, between their commit times and
	// their versions. A shorter window would have them too, so they do not count towards filling it.
	fixed load
	// own is what the pass's decisions and reverts take. Each group makes those in bursts of its own, and each burst would end a
	// window for all. They send nothing, so they do not count towards filling it either, as long as lease has room for them.
	own   int
	lease lease

	// inbound are the reads of its own keys, as they came, and oldReads those of them that name a version below the range.
	inbound   []*pb.Reads
	oldReads  []oldRead
	delivered bool
}

type read struct {
	version     hlc.Timestamp
	reader, key uint32 // an event's number, and a place in the text
}

type oldRead struct {
	version hlc.Timestamp
	hash    uint64
	// The key is at a place in one of inbound.
	from, at uint32
}

const (
	usualEventBytes = 100
	// changesPerStep take about a microsecond, where a step of the pacer for each would add a tenth to their cost.
	changesPerStep = 4
)

// Bytes returns about how much memory the window holds.
func (w *Window) Bytes() int { return w.bytes() + len(w.reads)*int(unsafe.Sizeof(read{})) }

// load is some bytes that a window holds, and some that it has to send to other groups.
type load struct{ held, sent int }

// filling returns the load of all but the late changes.
func (w *Window) filling() load {
	return load{w.Bytes() - w.fixed.held - w.own, w.readBytes + w.scanBytes - w.fixed.sent}
}

// setAside is for the pass's own events, which were added since the window held so many bytes.
func (w *Window) setAside(before int) {
	if own := w.own + w.Bytes() - before; w.lease.raise(int64(own)) {
		w.own = own
	}
}

// NewWindow returns an empty window.
func NewWindow() *Window { return &Window{events: newEvents()} }

// ReadToKeep is Read into a new window, which holds no more memory than its Bytes and the reply say.
func ReadToKeep(ctx context.Context, source Source, pacer Pacer, req *pb.StepRequest) (*Window, *pb.StepResponse, error) {
	roomy := spareWindow(int(req.GetWindowBytes()))
	defer roomy.recycle()
	resp, err := roomy.Read(ctx, source, pacer, req)
	if err != nil {
		return nil, nil, err
	}
	resp.Bytes = uint64(roomy.Bytes())
	kept := *roomy
	kept.list, kept.text, kept.reads, kept.oldReads = slices.Clone(roomy.list), slices.Clone(roomy.text), append([]read(nil), roomy.reads...), nil
	return &kept, resp, nil
}

// Read fills an empty window from the start of a request's range, to its end or until it is full. It replies
// with where that was, how full it is, and the reads that the other groups are to be told of.
func (w *Window) Read(ctx context.Context, source Source, pacer Pacer, req *pb.StepRequest) (*pb.StepResponse, error) {
	if err := w.fillFrom(ctx, source, pacer, rangeOf(req), int(req.GetWindowBytes()), int(req.GetReadBytes())); err != nil {
		return nil, err
	}
	outbound, err := w.outbound(source.Partitions(), req.GetShards(), req.GetFirstShards(), paceOf(ctx, pacer))
	return &pb.StepResponse{Through: uint64(w.UpTo), Bytes: uint64(w.filling().held), Reads: outbound}, err
}

// spareWindows are empty. To touch fresh memory would add half to the cost of reading one.
var spareWindows = sync.Pool{New: func() any { return NewWindow() }}

// spareWindow returns one that is not much larger than asked for, or a small window would hold a large one's memory.
func spareWindow(bytes int) *Window {
	if w := spareWindows.Get().(*Window); cap(w.list) <= 4*bytes/usualEventBytes {
		return w
	}
	return NewWindow()
}

// reserve makes room for about that many changes.
func (w *Window) reserve(changes int) {
	const usualTextBytes = 56
	w.list, w.text, w.reads = slices.Grow(w.list, changes), slices.Grow(w.text, changes*usualTextBytes), slices.Grow(w.reads, changes*2/3)
}

// recycle is for a window that nothing uses any more.
func (w *Window) recycle() {
	w.lease.release()
	*w = Window{events: events{list: w.list[:1], text: w.text[:1]}, reads: w.reads[:0], oldReads: w.oldReads[:0]}
	spareWindows.Put(w)
}

func (w *Window) fillFrom(ctx context.Context, source Source, pacer Pacer, r store.Range, maxBytes, maxReadBytes int) error {
	changes, err := source.AboutChanges(r)
	if err != nil {
		return err
	}
	w.Range = r
	w.reserve(min(2*int(changes), maxBytes/usualEventBytes*5/4))
	for d, err := range source.Decisions(r) {
		if err := cmp.Or(err, pacer.Step(ctx)); err != nil {
			return err
		}
		before := w.Bytes()
		w.addDecision(d)
		if w.setAside(before); w.filling().held > maxBytes/2 {
			w.UpTo = d.Stamp
			break
		}
	}
	w.firstChange = uint32(len(w.list))
	take := func(c *change.Change, late bool) {
		before, bytes, kind := w.filling(), w.Bytes(), source.KindOf(c)
		if w.noteLostRead(w.add(kind, c), source.LostRead(c)); late {
			after := w.filling()
			w.fixed.held += after.held - before.held
			w.fixed.sent += after.sent - before.sent
		} else if kind == Undo {
			w.setAside(bytes)
		}
	}
	seen := 0
	for c, err := range source.Skim(w.Range) {
		if seen++; err == nil && (seen%changesPerStep == 1 || len(c.Reads) > changesPerStep) {
			err = pacer.Step(ctx)
		}
		if err != nil {
			return err
		}
		if !recantpb.IsSystemKey(c.Key) {
			take(c, c.Commit() <= r.After)
		}
		if now := w.filling(); now.held >= maxBytes || now.sent >= maxReadBytes {
			w.UpTo = c.Version
			break
		}
	}
	for c, err := range source.Late(w.UpTo) {
		if err := cmp.Or(err, pacer.Step(ctx)); err != nil {
			return err
		}
		take(c, true)
	}
	return nil
}

func (w *Window) add(kind Kind, c *change.Change) (number uint32) {
	number = w.place(c.Version)
	if e := w.fill(number, kind, c); kind.inherits() && e.follows > w.After {
		if from := w.find(e.follows); from != 0 {
			w.link(number, from)
		}
	}
	if kind.reads() {
		for _, r := range c.Suspects() {
			w.reads = append(w.reads, read{r.Version, number, w.keep(r.Key)})
			w.readBytes += len(r.Key) + 10
		}
	}
	return number
}

// find returns the number of the change with a version, or zero.
func (w *Window) find(version hlc.Timestamp) uint32 {
	changes := w.list[w.firstChange:]
	if i := sort.Search(len(changes), func(i int) bool { return changes[i].version >= version }); i < len(changes) && changes[i].version == version {
		return w.firstChange + uint32(i)
	}
	return 0
}

// outbound sorts the window's reads by the range of shards that has their keys. Each is a version and a key.
func (w *Window) outbound(partitions recantpb.Partitions, shards uint32, firstShards []uint32, pace func()) (sorted []*pb.Reads, err error) {
	if shards == 0 || len(firstShards) == 0 || firstShards[0] != 0 {
		return nil, errMalformed
	}
	byRange := make([][]byte, len(firstShards))
	// A few records are read by a great many changes, and need be named only once.
	var lately [1 << 10]read
	for i, r := range w.reads {
		if i%visitsPerPace == 0 {
			pace()
		}
		key, last := w.textAt(r.key), &lately[scatter(r.version)>>54]
		if last.version == r.version && string(w.textAt(last.key)) == string(key) {
			continue
		}
		*last = r
		to, first := slices.BinarySearch(firstShards, partitions.ShardOf(string(key), shards))
		if !first {
			to--
		}
		byRange[to] = codec.AppendBytes(binary.LittleEndian.AppendUint64(byRange[to], uint64(r.version)), key)
	}
	for to, reads := range byRange {
		if reads != nil {
			sorted = append(sorted, &pb.Reads{Range: uint32(to), Reads: reads})
		}
	}
	return sorted, nil
}

// Deliver takes the reads of the group's own keys, from all the groups' windows. Call it once.
func (w *Window) Deliver(ctx context.Context, pacer Pacer, inbound []*pb.Reads) error {
	pace, visits := paceOf(ctx, pacer), 0
	for from, reads := range inbound {
		r := codec.NewReader(reads.GetReads())
		for ; r.More(); visits++ {
			if visits%visitsPerPace == 0 {
				pace()
			}
			version, at := hlc.Timestamp(r.Uint64()), len(reads.GetReads())-r.Len()
			if key := r.Bytes(); version <= w.After {
				w.oldReads = append(w.oldReads, oldRead{version, hashOfBytes(key), uint32(from), uint32(at)})
			} else if number := w.find(version); number != 0 {
				w.list[number].wasRead = true
			}
		}
		if r.Failed() {
			return errMalformed
		}
	}
	w.inbound, w.delivered = inbound, true
	return nil
}

func (w *Window) keyRead(r *oldRead) hashed {
	reader := codec.NewReader(w.inbound[r.from].GetReads()[r.at:])
	return hashed{reader.Bytes(), r.hash}
}

// Reread returns the same window as one pass sees it. That pass must have no decisions there.
func (w *Window) Reread(ctx context.Context, source Source, pacer Pacer) (*Window, error) {
	const unlimited = 1 << 30
	own := NewWindow()
	if err := own.fillFrom(ctx, source, pacer, w.Range, unlimited, unlimited); err != nil {
		return nil, err
	}
	return own, own.Deliver(ctx, pacer, w.inbound)
}

// windowed is the first half of a step through a window.
type windowed struct {
	*step
	window *Window
}

// begin finds the taint that comes from below the window, and the targets in it.
func (s windowed) begin(ctx context.Context) error {
	w, p, pace := s.window, s.part, s.part.pace(ctx)
	var heirs, reads []uint32 // that may follow, and may name, a tainted version
	for number := w.firstChange; int(number) < len(w.list); number++ {
		if number%visitsPerPace == 0 {
			pace()
		}
		if !s.covers(number) {
			continue
		}
		if e := &w.list[number]; e.kind == Target {
			s.taint(number)
		} else if p.table.keys.MayHave(e.hash) && e.kind.inherits() && e.follows <= w.After {
			heirs = append(heirs, number)
		}
	}
	for i := range w.oldReads {
		if i%visitsPerPace == 0 {
			pace()
		}
		if p.table.keys.MayHave(w.oldReads[i].hash) {
			reads = append(reads, uint32(i))
		}
	}
	err := p.eachKey(ctx, len(heirs), func(i int) hashed { return w.keyOf(&w.list[heirs[i]]) }, func(i int, k hashed) error {
		e := &w.list[heirs[i]]
		known := e.follows
		if e.version <= p.progress.Through { // its own state is nearly always in the slot, where an older one may need the rows
			known = e.version
		}
		tainted, _, err := p.inTaintedSpan(k, known)
		if tainted {
			s.taint(heirs[i])
		}
		return err
	})
	if err != nil {
		return err
	}
	return p.eachKey(ctx, len(reads), func(i int) hashed { return w.keyRead(&w.oldReads[reads[i]]) }, func(i int, k hashed) error {
		version := w.oldReads[reads[i]].version
		tainted, err := p.isTainted(k, version)
		if tainted {
			s.fresh.add(version, k.hash)
		}
		return err
	})
}

// findReaders decodes a round's news once for all the node's groups that get it together.
func (s windowed) findReaders(ctx context.Context, run []*pb.StepRequest) error {
	w, pace, req := s.window, s.part.pace(ctx), run[0]
	if len(run) > 1 || req.GetHashCut() > 0 {
		return errMalformed
	} else if len(req.GetTainted()) == 0 {
		return nil
	}
	decoded, err, _ := s.part.Memory.decoding.Do(fmt.Sprint(s.id, s.turn), func() (any, error) {
		var m mentions
		err := m.addEncoded(req.GetTainted(), pace)
		return soughtOf(m, pace), err
	})
	if err != nil {
		return err
	}
	of := decoded.(*sought)
	first := sort.Search(len(w.reads), func(i int) bool { return w.list[w.reads[i].reader].version > of.versions[0] })
	for i := first; i < len(w.reads); i++ {
		if i%visitsPerPace == 0 {
			pace()
		}
		if r := &w.reads[i]; of.mayHave(r.version) && s.covers(r.reader) {
			if key := w.textAt(r.key); of.has(r.version, hashOfBytes(key)) {
				s.blame(r.reader, cause{i, key, r.version})
			}
		}
	}
	return nil
}

// settle has only to mention what was read. The window has every later change already.
func (s windowed) settle(ctx context.Context) error {
	pace := s.part.pace(ctx)
	for i, number := range s.unsettled {
		if i%visitsPerPace == 0 {
			pace()
		}
		if e := &s.list[number]; e.wasRead {
			s.fresh.add(e.version, e.hash)
		}
	}
	s.unsettled = s.unsettled[:0]
	return nil
}
