package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// sliceBytes bounds how much of a batch is in flight at once. It is well under the protocol's
	// limit, so that one caller's batch does not hold up the others on its connection.
	sliceBytes = 8 << 20
	// maxRunWrites to one key travel together. Each failure among them has the rest sent again.
	maxRunWrites = 128
)

// Put creates or replaces a record, and returns its new version.
func (c *Client) Put(ctx context.Context, w Write) (Version, error) { return c.writeOne(ctx, OpPut, w) }

// Patch applies w.Value to a record as an RFC 7396 merge patch, and returns its new version.
func (c *Client) Patch(ctx context.Context, w Write) (Version, error) {
	return c.writeOne(ctx, OpPatch, w)
}

// Delete removes a record, and returns the deletion's version.
func (c *Client) Delete(ctx context.Context, w Write) (Version, error) {
	return c.writeOne(ctx, OpDelete, w)
}

func (c *Client) writeOne(ctx context.Context, op Op, w Write) (Version, error) {
	w.Op, w.IdempotencyKey = op, cmp.Or(w.IdempotencyKey, contextKey(ctx))
	result := c.Write(ctx, []Write{w})[0]
	return result.Version, result.Err
}

// Write applies any number of writes, each on its own, and returns their results in order.
// Writes to one key are applied in the order given, though any may fail.
func (c *Client) Write(ctx context.Context, writes []Write) []Result {
	if c.runs.inside() {
		return slices.Repeat([]Result{{Err: errChangeInRun}}, len(writes))
	}
	return c.write(ctx, writes)
}

func (c *Client) write(ctx context.Context, writes []Write) []Result {
	b := c.newBatch(laneFor(len(writes)), writes, actorOf(ctx))
	waves := b.wavesOf(writes)
	b.dateKeys(writes, waves[0])
	for _, wave := range waves {
		b.applyWave(ctx, wave)
	}
	return b.results
}

// A node must look through a record's history if that has changed since a key's date. So an old token makes no date.
const maxDateAge = 5 * time.Second

// dateKeys spares the nodes a row for each record's first write, if that has no condition.
func (b *batch) dateKeys(writes []Write, firstWave []int) {
	date := b.client.after.replied.Load()
	if time.Since(Version(date).Time()) > maxDateAge {
		return
	}
	for n, i := range firstWave {
		w := &writes[i]
		if (w.Overwrite || w.Unconditional) && w.IdempotencyKey == "" && (n == 0 || writes[firstWave[n-1]].Key != w.Key) {
			recantpb.DateKey(b.items[i].message.IdempotencyKey, date)
		}
	}
}

// wavesOf returns the indexes of each key's first run of writes, then those of each key's second,
// and so on. A run's writes are next to each other.
func (b *batch) wavesOf(writes []Write) [][]int {
	type run struct{ wave, writes int }
	waves, runs := [][]int{make([]int, 0, len(writes))}, make(map[string]run, len(writes))
	for i := range writes {
		r := runs[writes[i].Key]
		// With if_previous, a write that has no condition of its own would gain one.
		if w := &writes[i]; r.writes == maxRunWrites || r.writes > 0 && w.IfVersion == 0 && !w.Overwrite && !w.Unconditional {
			r = run{wave: r.wave + 1}
		}
		if runs[writes[i].Key] = (run{r.wave, r.writes + 1}); r.wave == len(waves) {
			waves = append(waves, nil)
		}
		waves[r.wave] = append(waves[r.wave], i)
	}
	for i := 0; len(runs) < len(writes) && i < len(waves); i++ {
		b.inRuns(waves[i])
	}
	return waves
}

// item is one write on its way.
type item struct {
	message recantpb.Write
	// transaction, if there is one, is sent in place of the message, which then has only its least key.
	transaction *recantpb.TransactRequest
	result      *recantpb.WriteResult // of a transaction
	bytes       int
	keyed       bool   // the caller chose its idempotency key
	last        *Error // why the latest attempt failed, or nil if it was applied
	unsure      bool   // some attempt may have been applied, or may yet be
}

// count returns how many items a node takes it for.
func (it *item) count() int {
	if it.transaction == nil {
		return 1
	}
	return max(it.transaction.Items(), 1)
}

func itemsOf(writes []Write, actor string) []item {
	reads := 0
	for i := range writes {
		reads += len(writes[i].Reads)
	}
	items, refs, keys := make([]item, len(writes)), newRefRoom(reads), newSingleUseKeys(len(writes))
	for i := range writes {
		w, m := &writes[i], &items[i].message
		w.fill(m, actor, &refs)
		m.IdempotencyKey = keys.at(i, w.IdempotencyKey)
		items[i].bytes, items[i].keyed = m.SizeVT(), w.IdempotencyKey != ""
	}
	return items
}

func (w *Write) fill(m *recantpb.Write, actor string, refs *refRoom) {
	m.Op, m.Key, m.Value, m.IdempotencyKey = w.Op, w.Key, w.Value, []byte(w.IdempotencyKey)
	m.IfVersion, m.Overwrite, m.Unconditional, m.IfChanged = uint64(w.IfVersion), w.Overwrite, w.Unconditional, w.IfChanged
	m.IfNew, m.Run, m.Reason, m.Actor = w.IfNew, w.Run, w.Reason, cmp.Or(w.Actor, actor)
	m.Reads, m.Resolves, m.IfClean = refs.take(w.Reads), w.Resolves, w.IfClean
	m.Intent = w.Intent.proto()
	for _, scan := range w.Scans {
		m.Scans = append(m.Scans, scan.proto())
	}
	for _, set := range w.ReadSets {
		m.ReadSets = append(m.ReadSets, string(set))
	}
}

// refRoom is the memory for all the references of a call.
type refRoom struct {
	refs     []recantpb.Ref
	pointers []*recantpb.Ref
}

func newRefRoom(n int) refRoom { return refRoom{make([]recantpb.Ref, n), make([]*recantpb.Ref, n)} }

func (r *refRoom) take(refs []Ref) (taken []*recantpb.Ref) {
	for i, ref := range refs {
		r.refs[i].Key, r.refs[i].Version = ref.Key, uint64(ref.Version)
		r.pointers[i] = &r.refs[i]
	}
	taken, r.refs, r.pointers = r.pointers[:len(refs)], r.refs[len(refs):], r.pointers[len(refs):]
	return taken
}

// singleUseKeys has an idempotency key for each item of a call.
type singleUseKeys []byte

func newSingleUseKeys(n int) singleUseKeys {
	random := make([]byte, recantpb.SingleUseKeyBytes*n)
	rand.Read(random)
	return random
}

// at returns an item's key, which is the caller's if one was chosen.
func (k singleUseKeys) at(i int, chosen string) []byte {
	if chosen != "" {
		return []byte(chosen)
	}
	key := k[i*recantpb.SingleUseKeyBytes:][:recantpb.SingleUseKeyBytes]
	copy(key, recantpb.SingleUsePrefix)
	return key
}

// batch is one call of Write, or one chain of updates.
type batch struct {
	client  *Client
	lane    lane
	items   []item
	results []Result
	retry   retrier
	// unsureKeys have a write that may yet be applied, which a later one must not overtake.
	unsureKeys map[string]bool
	// givenUp has the last error of the keys with a write that ran out of time. Their later writes would only wait as long.
	givenUp map[string]*Error
	// A write that travels behind another to its key has if_previous. Otherwise, if the reply were lost
	// with only the second applied, the retry would put the first after it. If the first is not known
	// to be applied, the second is held until the first has its result.
	held []int
	// chained says that each item is built on the one before it.
	chained bool
	// alone says that it must share no request: other clients wait for it, it may wait for another group, or its refusal could spread.
	alone bool
}

func (c *Client) newBatch(which lane, writes []Write, actor string) batch {
	return batch{
		client: c, lane: which, items: itemsOf(writes, actor), results: make([]Result, len(writes)), retry: c.newRetrier(),
		alone: c.mayDeclareFuture(writes) || slices.ContainsFunc(writes, waitsForOthers),
	}
}

// waitsForOthers reports whether a write waits for other shards: for a rollback's trace, or for their marks.
func waitsForOthers(w Write) bool { return w.Resolves != "" || w.IfClean }

func (b *batch) applyWave(ctx context.Context, wave []int) {
	for len(wave) > 0 {
		var slice []int
		slice, wave = b.nextSlice(ctx, wave)
		// RetryFor starts afresh after a slice that got through, so a long import can outlast
		// several failovers, but a cluster that is down costs it only once. A write that
		// is in doubt gets no more time, or it could be repeated after its key has expired.
		if b.apply(ctx, slice) && !slices.ContainsFunc(b.held, func(i int) bool { return b.items[i].unsure }) {
			b.retry = b.client.newRetrier()
		}
		if len(b.held) > 0 {
			wave, b.held = b.inRuns(append(b.held, wave...)), nil
		}
	}
}

// inRuns sorts writes by key, and each key's in the order given.
func (b *batch) inRuns(wave []int) []int {
	slices.SortFunc(wave, func(i, j int) int {
		return cmp.Or(cmp.Compare(b.items[i].message.Key, b.items[j].message.Key), i-j)
	})
	return wave
}

// nextSlice takes from a wave as much as may be in flight at once. It reuses the wave's memory.
func (b *batch) nextSlice(ctx context.Context, wave []int) (slice, rest []int) {
	slice, bytes, count := wave[:0], 0, 0
	needsKeys := contextKey(ctx) != ""
	for n, i := range wave {
		if e := b.refuse(i, needsKeys); e != nil {
			b.fail(ctx, i, e)
			continue
		}
		bytes, count = bytes+b.items[i].bytes, count+b.items[i].count()
		if (count > recantpb.MaxBatchItems || bytes > sliceBytes) && len(slice) > 0 {
			return slice, wave[n:]
		}
		slice = append(slice, i)
	}
	return slice, nil
}

// refuse returns the reason, if any, not to send an item at all.
func (b *batch) refuse(i int, needsKey bool) *Error {
	it := &b.items[i]
	if needsKey && !it.keyed {
		return errNeedsOwnKey
	}
	if it.bytes > recantpb.MaxBatchBytes {
		return recantpb.Errorf(CodeTooLarge, "the write has %d bytes; a value may have %d", it.bytes, recantpb.MaxValueBytes)
	}
	if it.transaction != nil { // they keep no order
		return nil
	}
	if b.unsureKeys[it.message.Key] {
		return recantpb.Errorf(CodeUnavailable, "not sent, because an earlier write to %q has an unknown outcome", it.message.Key)
	}
	if b.chained && i > 0 && b.results[i-1].Err != nil {
		return errChainBroken
	}
	if last := b.givenUp[it.message.Key]; last != nil {
		return &Error{Code: last.Code, RetryAfterMs: last.RetryAfterMs, Message: fmt.Sprintf("not sent, as an earlier write to %q failed: %s", it.message.Key, last.Message)}
	}
	return nil
}

// apply gives each item in todo its result. It reports false if it ran out of time.
func (b *batch) apply(ctx context.Context, todo []int) bool {
	for len(todo) > 0 {
		if todo = b.attempt(ctx, todo); len(todo) > 0 && !b.retry.wait(ctx) {
			if b.givenUp == nil {
				b.givenUp = map[string]*Error{}
			}
			for _, i := range todo {
				b.givenUp[b.items[i].message.Key] = b.items[i].last
				b.fail(ctx, i, b.items[i].last)
			}
			return false
		}
	}
	return true
}

// attempt sends the items once, and returns those to send again. It reuses todo's memory.
func (b *batch) attempt(ctx context.Context, todo []int) (again []int) {
	count := 0
	for _, i := range todo {
		count += b.items[i].count()
	}
	split := b.client.newSplitter(count)
	for n, i := range todo {
		it := &b.items[i]
		it.message.IfPrevious = it.transaction == nil && n > 0 && b.items[todo[n-1]].message.Key == it.message.Key
		if b.chained && i > 0 {
			it.message.IfVersion = uint64(b.results[i-1].Version) // zero if that one is sent with it
		}
		p := split.addItem(i, it)
		if it.transaction != nil {
			p.transactions, p.moreItems = append(p.transactions, it.transaction), p.moreItems+it.count()-1
		} else {
			p.writes = append(slices.Grow(p.writes, cap(p.index)-len(p.writes)), &it.message)
		}
		p.bytes, p.alone = p.bytes+it.bytes, b.alone
	}
	again = todo[:0]
	exchange(ctx, b.lane, b.retry.finalFrom(), split.parts, func(a answer) {
		for j, i := range a.part.index {
			it := &b.items[i]
			if it.last = a.err; a.err == nil {
				it.last = a.results[j].Error
			}
			if it.last == nil {
				b.results[i].Version, it.result = Version(a.results[j].Version), a.results[j]
				b.client.busy.addOutOfTurn(it.message.Key, it.result)
				continue
			}
			it.unsure = it.unsure || it.last.Code == CodeOutcomeUnknown
			if it.message.IfPrevious && b.items[a.part.index[j-1]].last != nil {
				b.held = append(b.held, i)
				continue
			}
			if !transient(it.last) {
				if a.current && remembered(it.last) {
					it.unsure = false
				}
				b.fail(ctx, i, it.last)
				continue
			}
			again = append(again, i)
			b.retry.note(it.last)
			if a.part.awaited == nil { // or else the fault is that group's
				b.client.blame(ctx, it.message.Key, a.part.node, it.last)
			}
		}
	})
	return again
}

// remembered reports whether a rejection is one that a leader gives to every attempt at a write.
func remembered(e *Error) bool {
	return e.Code == CodeExists || e.Code == CodeNotFound || e.Code == CodeUnchanged || e.Code == CodeActorSuspended || e.Code == CodeGuardViolated || e.Code == CodeMarked
}

func (b *batch) fail(ctx context.Context, i int, e *Error) {
	it := &b.items[i]
	// A node looks for a repeat before it compares versions, and a key never returns to a version.
	// So a mismatch shows that no attempt was or will be applied. Other refusals need not: the token
	// may have expired in between, or a node of release 0.1.0 may judge a delayed attempt afresh.
	if it.unsure && e.Code != CodeVersionMismatch {
		e = stillUnknown(e)
		if b.unsureKeys == nil {
			b.unsureKeys = map[string]bool{}
		}
		b.unsureKeys[it.message.Key] = true
	}
	b.results[i].Err = callError(ctx, e)
}
