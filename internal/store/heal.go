package store

// Healing.
//
// Applying an entry reads nothing, so a replica can vote with no history at all. A short copy therefore brings only
// what does not grow with history: the heads, the tables, each column's last segments, and with an archive the live
// state up to the floor. The rest is the replica's lack, which Heal fetches from any peers, in this order:
//
//  1. The kits of the current values, if history is much larger than they are and the disk has room. With them
//     the replica reads and writes every record without the rest, as it does when history is in the archive.
//  2. The missing segments, the newest first.
//  3. The old rows: those of the hash chain and of the index, for the blocks up to the copy's stamp.
//
// None of that ever changes, so a step needs no snapshot and may use another peer than the last. A restart
// goes on from the last checkpoint.
//
// Invariant: a read that needs what is lacking fails with ErrMissing. It is never short, and is no damage.
//
// Invariant: a copy takes from its receiver no segment that the receiver holds, and leaves a whole one whole.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/cpu"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/live"
)

// ErrMissing says that this replica is not yet Whole, and lacks what was asked for. Another can answer.
var ErrMissing = column.ErrMissing

const (
	// Kits are fetched ahead of history only if that is kitsWorth times their size, as judged from sampledKits of them.
	kitsWorth = 4
	// kitsPerRequest of the usual kits are some 8 MB.
	kitsPerRequest = 4096
	// History gives the same values, so after kitAttempts it no longer waits for them.
	kitAttempts = 5
)

// lack is how far healing has come, beside the columns' own extents. It is replaced and never changed.
type lack struct {
	// copied is where the short copy ended. The old rows are those of the blocks that start at or below it.
	copied Place
	// floor is the time whose current values all have kits, or zero.
	floor hlc.Timestamp
	// row is the key from which old rows are still to come.
	row string
	// kitFailures is not stored.
	kitFailures int
}

func (l *lack) append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendUvarints(l.copied.append(dst), uint64(l.floor)), l.row)
}

func readLack(r *codec.Reader) *lack {
	return &lack{copied: readPlace(r), floor: hlc.Timestamp(r.Uvarint()), row: string(r.Bytes())}
}

func (p Place) append(dst []byte) []byte {
	return append(codec.AppendUvarints(dst, uint64(p.Stamp)), p.Chain[:]...)
}

func readPlace(r *codec.Reader) (p Place) {
	p.Stamp = hlc.Timestamp(r.Uvarint())
	copy(p.Chain[:], r.Take(uint64(len(p.Chain))))
	return p
}

// Whole reports whether the replica durably holds all the history up to its last entry that is not in the archive.
func (g *Group) Whole() bool { return g.lack.Load() == nil && g.durableLack.Load() == nil }

// LacksUpTo returns zero if the replica is whole and undamaged. Otherwise it lacks no history after that stamp.
func (g *Group) LacksUpTo() hlc.Timestamp {
	if g.Damaged() {
		return max(g.Applied().Stamp, 1)
	}
	if l := cmp.Or(g.lack.Load(), g.durableLack.Load()); l != nil {
		return max(l.copied.Stamp, 1)
	}
	return 0
}

// MissingBytes returns about the size of the segments that Heal has yet to fetch.
func (g *Group) MissingBytes() (total int64) {
	for _, col := range g.columns {
		total += col.Extent().MissingBytes
	}
	return total
}

// checkOldRows returns ErrMissing if a block's rows may be lacking. A copy and the end of healing both
// change that, so a reader asks before it looks at the rows, and again after.
func (g *Group) checkOldRows(block hlc.Timestamp) error {
	if l := g.lack.Load(); l != nil && block <= l.copied.Stamp {
		return ErrMissing
	}
	return nil
}

// healingFloor returns the floor that a replica has for as long as it heals, or zero.
func (g *Group) healingFloor() hlc.Timestamp {
	if l := g.lack.Load(); l != nil {
		return l.floor
	}
	return 0
}

// Peer passes a request to another replica's Supply, and has read take the reply.
type Peer func(request []byte, read func(io.Reader) error) error

func (p Peer) ask(request []byte, read func(*chunkReader) error) error {
	return p(request, func(r io.Reader) error { return read(&chunkReader{r: r}) })
}

// Heal fetches what the replica lacks, until it is Whole or the peer fails it. What has arrived is kept.
// Reads and Apply may run meanwhile, but not Import, Drop or another Heal.
func (g *Group) Heal(ctx context.Context, peer Peer) error {
	if l := g.lack.Load(); l != nil && l.floor == 0 && l.kitFailures < kitAttempts {
		if err := g.fetchKits(peer); err != nil {
			g.changeLack(func(l *lack) { l.kitFailures++ })
			return err
		}
		g.changeLack(func(l *lack) { l.kitFailures = kitAttempts })
	}
	if err := g.fetchSegments(ctx, peer); err != nil {
		return err
	}
	for l := g.lack.Load(); l != nil; l = g.lack.Load() {
		if err := g.fetchOldRows(peer, *l); err != nil {
			return err
		}
	}
	return g.store.Checkpoint()
}

// changeLack also has the next checkpoint take the group.
func (g *Group) changeLack(change func(*lack)) {
	l := *g.lack.Load()
	change(&l)
	g.lack.Store(&l)
}

// fetchKits fills the live state's gaps with the kits of all heads, and makes their time the floor.
func (g *Group) fetchKits(peer Peer) error {
	g.live.sweeping.take()
	defer g.live.sweeping.give()
	if g.live.closed || !g.live.proven.Load() || g.MissingBytes() == 0 {
		return nil
	}
	at, heads, err := g.checkpointedHeads()
	if err != nil {
		return g.notice(err)
	}
	floor := g.live.files.Floor()
	heads = within(heads, Range{floor, at.Stamp})
	sample := sampleOf(heads, sampledKits)
	var sampleBytes int64
	err = peer.kits(at, sample, func(_ hlc.Timestamp, kit []byte) error { sampleBytes += int64(len(kit)); return nil })
	if err != nil || kitsWorth*sampleBytes*int64(len(heads)) > g.MissingBytes()*int64(len(sample)) {
		return err
	}
	parts, err := g.claim(at.Stamp)
	if err != nil {
		return err
	}
	for _, p := range (&sweep{span: Range{floor, at.Stamp}, fillUpTo: at.Stamp}).pieces(parts) {
		for (p.gap || p.Bad) && p.After < p.UpTo {
			if !g.store.hasRoom() { // history needs it more, and gives the same values
				return nil
			}
			span := Range{p.After, p.UpTo}
			if p.After, err = g.fetchPart(peer, at, span, within(heads, span)); err != nil {
				return err
			}
		}
	}
	g.changeLack(func(l *lack) { l.floor = at.Stamp })
	g.store.opts.Log.Info("fetched the live state, and goes on with history", "group", g.id)
	return nil
}

// checkpointedHeads returns a durable place, and in order the heads as of it.
func (g *Group) checkpointedHeads() (Place, []hlc.Timestamp, error) {
	if err := g.store.Checkpoint(); err != nil {
		return Place{}, nil, err
	}
	rows, state, err := g.stateAndRows()
	if err != nil {
		return Place{}, nil, err
	}
	defer rows.Close()
	heads, err := headsIn(rows, g.interruptible(func() error { cpu.AwaitIdle(); return nil }))
	slices.Sort(heads)
	return Place{state.position.Stamp, state.chain}, heads, err
}

// fetchPart is writePart with a peer's kits.
func (g *Group) fetchPart(peer Peer, at Place, span Range, versions []hlc.Timestamp) (hlc.Timestamp, error) {
	return g.fillPart(span, versions, func(part *live.Builder, versions []hlc.Timestamp) (int, error) {
		versions = versions[:min(len(versions), kitsPerRequest)]
		return len(versions), peer.kits(at, versions, part.Add)
	})
}

func (p Peer) kits(at Place, versions []hlc.Timestamp, add func(hlc.Timestamp, []byte) error) error {
	return p.ask(kitsRequest(at, versions), func(in *chunkReader) error {
		for _, version := range versions {
			kit, err := in.next()
			if err == nil {
				err = add(version, kit)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// fetchSegments takes the columns back together, since most reads need all three.
func (g *Group) fetchSegments(ctx context.Context, peer Peer) error {
	for {
		col, newest := 0, hlc.Timestamp(0)
		for i, c := range g.columns {
			if from := c.Extent().HeldFrom; from > newest {
				col, newest = i, from
			}
		}
		if newest == 0 {
			return nil
		}
		refill := g.columns[col].Refill()
		want, _ := refill.Wants()
		err := peer.ask(segmentsRequest(col, want.Number, g.columns[col].Extent().Missing), func(in *chunkReader) error { return receiveSegments(in, refill) })
		if next, _ := refill.Wants(); err == nil && next == want {
			err = g.refillFromArchive(ctx, col, refill)
		}
		count, finishErr := refill.Finish()
		if count > 0 {
			g.changeLack(func(*lack) {})
		}
		if err := cmp.Or(finishErr, err); err != nil {
			return err
		}
	}
}

func receiveSegments(in *chunkReader, refill *column.Refill) error {
	for {
		chunk, err := in.next()
		if err != nil || len(chunk) == 0 {
			return err
		}
		r := codec.NewReader(chunk)
		e := column.ReadEntry(&r)
		if !r.Done() {
			return errBadCopy
		}
		if err := refill.Receive(e, in.next); err != nil {
			return err
		}
	}
}

// refillFromArchive is for a segment that was released before this replica could object, and that a peer has evicted since.
func (g *Group) refillFromArchive(ctx context.Context, col int, refill *column.Refill) error {
	want, _ := refill.Wants()
	marks, err := g.ArchiveMarks()
	if err != nil || want.Number >= marks.Released[col] || g.store.opts.Archive == nil {
		return cmp.Or(err, fmt.Errorf("the peer does not hold %s segment %d", columnNames[col], want.Number))
	}
	b, err := g.bundleOf(col, want)
	if err != nil {
		return err
	}
	file, err := g.store.opts.Archive.Get(ctx, archive.Job{Step: ctx.Err, Pause: func() {}}, b.Bundle)
	if err != nil {
		return err
	}
	return refill.Receive(b.Entry, func() ([]byte, error) { return file, nil })
}

// fetchOldRows adds the next of them. After the last, nothing is lacking.
func (g *Group) fetchOldRows(peer Peer, l lack) (err error) {
	batch, err := g.store.db.NewBatch()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, batch.Close()) }()
	err = peer.ask(oldRowsRequest(l.copied, l.row), func(in *chunkReader) error {
		err := readRows(in, func(key, value string) error {
			if !isOldRow(key, l.copied.Stamp) {
				return errBadCopy
			}
			return batch.Set(g.space(), key, value)
		})
		if err != nil {
			return err
		}
		next, err := in.next()
		l.row = string(next)
		return err
	})
	if err == nil {
		err = batch.Finish()
	}
	if err != nil {
		return err
	}
	if err := batch.Commit(); err != nil {
		return g.store.fail(err)
	}
	if l.row == "" {
		g.lack.Store(nil)
	} else {
		g.lack.Store(&l)
	}
	return nil
}
