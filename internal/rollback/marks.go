package rollback

import (
	"cmp"
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// marks is which of a group's keys have an open conflict, in its leader's memory, so that a read
// can say so without touching a row. It follows the dockets, and runs ahead of them for resolves.
type marks struct {
	// loaded is closed once the dockets have been read. Deliveries wait for that.
	loaded chan struct{}

	mu sync.RWMutex
	// byRollback has no empty map. Keys are hashed to 64 bits: with a million marks, one key in
	// 10^13 would be marked wrongly.
	byRollback map[string]map[uint64]mark
	// open has the marks in byRollback that are filedOpen.
	open openKeys
}

type mark struct {
	asOf hlc.Timestamp
	kind markKind
}

type markKind uint8

const (
	filedClosed markKind = iota // never kept
	filedOpen
	// settledHere is a resolve that the docket does not show yet. It keeps an older delivery from marking the key again.
	settledHere
)

func newMarks() *marks {
	return &marks{loaded: make(chan struct{}), byRollback: map[string]map[uint64]mark{}}
}

// set records what was true of some keys at a moment, unless something later is known.
func (m *marks) set(id string, asOf hlc.Timestamp, kind markKind, keys ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	held := m.byRollback[id]
	if held == nil {
		held = map[uint64]mark{}
		m.byRollback[id] = held
	}
	for _, key := range keys {
		hash := xxhash.Sum64String(key)
		was := held[hash]
		switch {
		case was.asOf > asOf:
			continue
		case kind == filedClosed:
			delete(held, hash)
		default:
			held[hash] = mark{asOf, kind}
		}
		if (was.kind == filedOpen) != (kind == filedOpen) {
			m.open.toggle(hash, id)
		}
	}
	if len(held) == 0 {
		delete(m.byRollback, id)
	}
}

func (m *marks) annotate(records []*recantpb.Record) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if len(m.open.listOf) == 0 {
		return
	}
	for _, r := range records {
		r.OpenConflicts = m.open.rollbacksOf(xxhash.Sum64String(r.GetKey()))
	}
}

// markConflicts fills in OpenConflicts for records that were just read from a group that this node leads.
func (s *Rollbacks) markConflicts(g cluster.GroupID, records []*recantpb.Record) {
	if h, ok := s.homes.Load(g); ok {
		h.(*home).marks.annotate(records)
	}
}

// loadMarks reads every docket, and the resolves made since each was last added to.
func (h *home) loadMarks() error {
	job := h.budget.Start(budget.Export, "")
	defer job.Pause()
	for row, err := range (rowSpace{h.replica, docketIndex}).Scan("", "") {
		if err != nil {
			return err
		}
		id, filed := row.Key, hlc.Timestamp(binary.BigEndian.Uint64(row.Value))
		g := h.replica.Store()
		for c, err := range g.Changes(store.Range{After: filed, UpTo: max(filed, g.Applied().Stamp)}, store.Term{Field: store.ByRollback, Name: id}) {
			if err := cmp.Or(err, job.Step(h.ctx)); err != nil {
				return err
			}
			if c.Op == change.Resolve {
				h.marks.set(id, c.Version, settledHere, c.Key)
			}
		}
		for history, err := range trace.Histories(rowSpace{h.replica, docketRows(&pb.Pass{Id: id})}, "", "", filed) {
			if err := cmp.Or(err, job.Step(h.ctx)); err != nil {
				return err
			}
			if history.Open(filed) {
				// The last delivery may have been cut short, so any other news overrides this.
				h.marks.set(id, 0, filedOpen, history.Key)
			}
		}
	}
	close(h.marks.loaded)
	return nil
}
