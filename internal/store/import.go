package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/kv"
	"github.com/harbor-mutual/recant/internal/store/live"
)

// Urgent marks a copy whose group is short of a vote until it has arrived. The rows of any other are written with rests, and take five times as long.
type Urgent struct{ io.Reader }

// Import replaces the group with a copy from Export, atomically and durably, and so repairs it. It
// refuses a copy that ends below index atLeast, or below Applied, since readers rely on what they
// have seen. A refused or broken copy leaves the group as it was, but the next one
// starts after the segments that it delivered, even across a restart.
//
// Reads may run meanwhile, but not Apply, Heal or another Import. Writers made before it are void.
func (g *Group) Import(r io.Reader, atLeast uint64) (err error) {
	in := &chunkReader{r: r}
	state, isSequel, err := g.importHeader(in, max(atLeast, g.Applied().Index))
	if err != nil {
		return err
	}
	batch, err := g.store.db.NewBatch()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, batch.Close()) }()
	if _, urgent := r.(Urgent); urgent {
		batch.Hurry()
	}
	var arrival *live.Arrival
	var spliced *[columnCount]column.Extent
	list := g.manifest
	if isSequel {
		own, spliceErr := g.splice(&state, batch)
		spliced, list, err = &own, g.recentManifest, spliceErr
	}
	if err == nil {
		err = g.receive(in, &state, list(), batch)
	}
	if err == nil {
		arrival, err = g.live.files.Receive(g.store.outgrown.Load(), in.next, g.receiveLivePart)
	}
	if err != nil {
		g.applyMu.Lock()
		defer g.applyMu.Unlock()
		for _, col := range g.columns {
			err = errors.Join(err, col.RemoveStrays())
		}
		return err
	}
	if err := g.installWithLive(arrival, Place{state.position.Stamp, state.chain}, func() error { return g.install(&state, spliced, batch) }); err != nil {
		return err
	}
	if err := g.reclaim(); err != nil {
		return err
	}
	g.damaged.Store(g.store.RowsDamaged())
	g.noticeColumns() // a segment that was kept may have gone bad meanwhile
	return g.clearArrivals()
}

func (g *Group) importHeader(in *chunkReader, atLeast uint64) (state groupState, isSequel bool, _ error) {
	header, err := in.next()
	if err != nil {
		return state, false, err
	}
	r := codec.NewReader(header)
	if err := checkFormat("the copy", r.Byte()); err != nil {
		return state, false, err
	}
	if id := r.Uvarint(); id != uint64(g.id) {
		return state, false, fmt.Errorf("the copy is of group %d, not %d", id, g.id)
	}
	follows := r.Uvarint()
	state, err = decodeState(bytes.Clone(r.Rest()))
	if err != nil {
		return state, false, fmt.Errorf("%w: %s", errBadCopy, err.Error())
	}
	if state.position.Index < atLeast {
		return state, false, fmt.Errorf("the copy of group %d ends at entry %d, before %d", g.id, state.position.Index, atLeast)
	}
	if follows != 0 && follows != g.Applied().Index {
		return state, true, errMovedOn
	} else if follows != 0 {
		return state, true, nil
	}
	return state, false, g.checkKeeps(&state)
}

// checkKeeps refuses a copy that would leave the replica with less history than it has.
func (g *Group) checkKeeps(state *groupState) error {
	spares := g.spares()
	for i, col := range state.columns {
		if state.lack != nil && spares == nil || spares != nil && col.HeldFrom > spares[i] {
			return fmt.Errorf("the copy of group %d lacks history that this replica holds", g.id)
		}
	}
	return nil
}

// receive writes the copy's files beside the group's own, and its rows to the batch. It changes
// state to name the files as they are named here. Any last rows sort after the copy's.
func (g *Group) receive(in *chunkReader, state *groupState, held manifest, batch *kv.Batch, last ...Row) error {
	for i := range g.columns {
		if err := g.receiveColumn(in, i, &state.columns[i], &held); err != nil {
			return err
		}
	}
	if err := durable.SyncDir(g.store.fs, g.dir); err != nil {
		return err
	}
	if err := batch.Set(g.space(), stateKey, string(state.encode())); err != nil {
		return err
	}
	if err := readRows(in, func(key, value string) error { return batch.Set(g.space(), key, value) }); err != nil {
		return err
	}
	for _, row := range last {
		if err := batch.Set(g.space(), row.Key, string(row.Value)); err != nil {
			return err
		}
	}
	return batch.Finish()
}

func (g *Group) receiveColumn(in *chunkReader, i int, state *column.State, held *manifest) (err error) {
	state.Generation = g.columns[i].Generation() + 1
	for place, segment := range state.Segments {
		number := state.Listed + place
		mark, err := in.next()
		if err != nil {
			return err
		}
		switch string(mark) {
		case segmentHeld:
			var ok bool
			if segment, ok = held.find(i, segment); !ok {
				return fmt.Errorf("the copy leaves out %s segment %d, which is not intact here", columnNames[i], number)
			}
		case segmentFollows:
			segment.Generation = state.Generation
			if err := g.noteArrival(i, number, column.Segment{}); err != nil { // its file is about to be overwritten
				return err
			}
			if err := g.columns[i].Receive(number, segment, in.next); err != nil {
				return err
			}
			if err := g.noteArrival(i, number, segment); err != nil {
				return err
			}
		default:
			return errBadCopy
		}
		state.Segments[place] = segment
	}
	*state, err = g.columns[i].Fold(*state)
	return err
}

// install switches to a received copy. The batch's commit is the moment at which a crash finds the
// copy instead of the old state. spliced has the extents that a sequel goes on from, and is otherwise nil.
func (g *Group) install(state *groupState, spliced *[columnCount]column.Extent, batch *kv.Batch) error {
	s := g.store
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	g.applyMu.Lock()
	defer g.applyMu.Unlock()
	if err := s.failed(); err != nil {
		return err
	}
	commit := func() error { return batch.Replace(g.space()) }
	if spliced != nil {
		if err := g.checkUnmoved(spliced); err != nil {
			return err
		}
		commit = batch.Commit
	}
	// A segment that the copy left out may have been sealed here since the last checkpoint.
	if err := g.syncColumns(); err != nil {
		return s.fail(err)
	}
	if err := g.replace(state, commit); err != nil {
		return s.fail(err)
	}
	return s.fail(s.writeReceipt())
}

// replace holds the lock throughout, so that no reader follows a new head into the old columns.
func (g *Group) replace(state *groupState, commit func() error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.index.Recheck()
	if state.lack != nil { // before the old rows go
		g.lack.Store(state.lack)
	}
	if err := commit(); err != nil {
		return err
	}
	g.store.opts.OnFormat(state.format)
	for i, col := range g.columns {
		if err := col.Install(state.columns[i]); err != nil {
			return err
		}
	}
	return g.adopt(state)
}
