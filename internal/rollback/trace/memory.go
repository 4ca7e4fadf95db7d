package trace

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/radix"
)

const (
	// keysPerWarming have slots that fit in the nearest cache.
	keysPerWarming = 128
	// A look-up in a pack takes as long as it takes to pass over rowsPerLookup of its rows.
	rowsPerLookup = 50
	// A part that holds under a 1,024th of the node's keys, or of its backlogs, would free too little by dropping them.
	leastShare = 1 << 10
	// lightKeys are read back in about a millisecond.
	lightKeys = 1 << 12
)

// Unload frees the part's memory, and with it any progress that was not saved.
func (p *Part) Unload() {
	p.DropStep()
	p.table, p.histories, p.scans, p.progress = nil, nil, nil, p.saved.clone()
	p.backlog.clear()
	p.lookups.Forget()
	p.publish(nil)
	p.account()
}

// Light reports whether unloading the part would lose nothing that takes long to get back.
func (p *Part) Light() bool {
	return p.step == nil && p.window == nil && p.progress.Through == p.durable() && p.countedKeys <= lightKeys
}

// account counts what the part holds, and returns how many keys the node's parts hold.
func (p *Part) account() int64 {
	keys, backlog := p.countedKeys, p.countedBacklog
	if p.countedKeys, p.countedBacklog = 0, p.backlog.bytes(); p.table != nil {
		p.countedKeys = p.table.used + p.scans.size() + p.lookups.Size()
	}
	p.Memory.backlogs.Add(int64(p.countedBacklog - backlog))
	return p.Memory.keys.Add(int64(p.countedKeys - keys))
}

// mustSave reports whether the backlog is too long, for the part or for the node, as of the last account.
func (p *Part) mustSave() bool {
	own, most := p.backlog.bytes(), p.Memory.BacklogBytes
	return own > p.MaxBacklogBytes || p.Memory.backlogs.Load() > most && int64(own) > most/leastShare
}

// load reads the saved keys, and holds as many as the node has room for.
func (p *Part) load(ctx context.Context) (err error) {
	if p.packs, err = listPacks(p.Rows); err != nil {
		return err
	}
	table, room := newTable(), p.Memory.Keys-p.account()
	var left []uint64
	for h, err := range histories(p.spans(), p.packs, []byte(spanRows), []byte(spanRows), Moment{At: p.saved.Through}, false) {
		if err := cmp.Or(err, p.Pacer.Step(ctx)); err != nil {
			return err
		}
		if table.spanned++; int64(table.used) < room {
			table.reserve(1, p.pace(ctx))
			table.add(hashedKey(h.Key), h.spans)
		} else if len(left) < maxFilterKeys {
			left = append(left, hashOf(h.Key))
		} else {
			table.leaveOut(left, p.pace(ctx))
			left = append(left[:0], hashOf(h.Key))
		}
	}
	if len(left) > 0 {
		table.leaveOut(left, p.pace(ctx))
	}
	p.table, p.histories = table, map[string]*History{}
	return nil
}

// trim brings memory back within its bounds.
func (p *Part) trim(ctx context.Context) error {
	full := p.account() > p.Memory.Keys
	evict, manyScanned := full && int64(p.table.used) > p.Memory.Keys/leastShare, full && p.scans.outgrows()
	if !evict && !manyScanned && !p.mustSave() && !p.table.outgrown() {
		return nil
	}
	if err := p.save(ctx); err != nil {
		return err
	}
	if manyScanned {
		p.scans = nil
	}
	if p.table.outgrown() {
		p.table, p.scans = nil, nil
		return p.load(ctx)
	}
	if evict {
		p.table.evict(p.pace(ctx))
		p.account()
	}
	return nil
}

// eachKey visits n keys in turn, each with its slot at hand if it has spans.
func (p *Part) eachKey(ctx context.Context, n int, keyAt func(i int) hashed, visit func(i int, k hashed) error) error {
	if err := p.readBack(ctx, n, keyAt); err != nil {
		return err
	}
	var keys [keysPerWarming]hashed
	pace := p.pace(ctx)
	for first := 0; first < n; first += keysPerWarming {
		some := keys[:min(n-first, keysPerWarming)]
		for i := range some {
			some[i] = keyAt(first + i)
		}
		p.table.reserve(len(some), pace)
		p.table.warm(some)
		for i, k := range some {
			if err := cmp.Or(p.Pacer.Step(ctx), visit(first+i, k)); err != nil {
				return err
			}
		}
	}
	return nil
}

// readBack gives a slot to each of some keys that may have lost one, in one pass over the rows. If they
// are few, it leaves each to be looked up.
func (p *Part) readBack(ctx context.Context, n int, keyAt func(i int) hashed) error {
	t, pace := p.table, p.pace(ctx)
	if !t.partial {
		return nil
	}
	var missing []radix.Item
	for i := range n {
		if i%visitsPerPace == 0 {
			pace()
		}
		if k := keyAt(i); t.keys.MayHave(k.hash) && t.find(k) == nil {
			missing = append(missing, radix.Item{Place: uint32(i)})
		}
	}
	if len(missing)*(len(p.packs)+1)*rowsPerLookup <= t.spanned {
		return nil
	}
	bytesAt := func(i uint32) []byte { return keyAt(int(i)).key }
	radix.ByKeys(missing, bytesAt, pace)
	missing = slices.CompactFunc(missing, func(a, b radix.Item) bool { return bytes.Equal(bytesAt(a.Place), bytesAt(b.Place)) })
	t.reserve(len(missing), pace)
	return historiesOf(p.spans(), p.packs, len(missing), func(i int) []byte { return bytesAt(missing[i].Place) }, p.saved.Through, pace,
		func(i int, spans []span) { t.add(keyAt(int(missing[i].Place)), spans) })
}

// slotOf returns the key's slot, or nil if the key certainly has no span.
func (p *Part) slotOf(k hashed) (*slot, error) {
	if s := p.table.find(k); s != nil || !p.table.partial || !p.table.keys.MayHave(k.hash) {
		return s, nil
	}
	h, err := historyOf(p.spans(), p.packs, string(k.key), p.saved.Through)
	if err != nil {
		return nil, err
	}
	return p.table.add(k, h.spans), nil
}
