package store

import (
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// formatVersion starts manifests, copies, and the fragments of backups. A log's fragments start with the
// cluster's active format, and the state row with the highest of those that the group has applied.
const formatVersion = byte(format.Framing)

func checkFormat(what string, version byte) error {
	return cluster.CheckReadable(what, cluster.Format(version))
}

// groupState is what a checkpoint keeps of a group, beside its rows and files.
type groupState struct {
	format   cluster.Format
	position Position
	chain    Hash
	columns  [columnCount]column.State
	members  []byte
	lack     *lack // nil in a whole replica
}

func (st *groupState) catalogued() bool {
	return st.lack != nil || slices.ContainsFunc(st.columns[:], func(col column.State) bool { return col.Listed > 0 })
}

func (st *groupState) encode() []byte {
	at := st.position
	out := codec.AppendUvarints([]byte{byte(st.format)}, at.Index, at.Term, uint64(at.Stamp))
	out = append(out, st.chain[:]...)
	for _, col := range st.columns {
		out = col.Append(out)
	}
	out = codec.AppendBytes(out, st.members)
	if st.catalogued() {
		for _, col := range st.columns {
			out = col.Extent.Append(out)
		}
	}
	if st.lack != nil {
		for _, col := range st.columns {
			out = col.AppendMissing(out)
		}
		out = st.lack.append(out)
	}
	return out
}

// decodeState decodes a state row. No row is an empty group.
func decodeState(data []byte) (groupState, error) {
	st := groupState{format: format.Framing}
	if len(data) == 0 {
		return st, nil
	}
	r := codec.NewReader(data)
	st.format = cluster.Format(r.Byte())
	if err := cluster.CheckReadable("the group's state", st.format); err != nil {
		return st, err
	}
	st.position = Position{Index: r.Uvarint(), Term: r.Uvarint(), Stamp: hlc.Timestamp(r.Uvarint())}
	copy(st.chain[:], r.Take(uint64(len(st.chain))))
	for i := range st.columns {
		st.columns[i] = column.ReadState(&r)
	}
	if st.members = r.Bytes(); r.More() {
		for i := range st.columns {
			st.columns[i].ReadExtent(&r)
		}
	}
	if r.More() {
		for i := range st.columns {
			st.columns[i].ReadMissing(&r)
		}
		st.lack = readLack(&r)
	}
	if !r.Done() {
		return st, codec.Damaged("the group's state is malformed")
	}
	return st, nil
}

// storedState returns the state at the last checkpoint.
func (g *Group) storedState() (groupState, error) {
	row, err := g.storedRow(stateKey)
	if err != nil {
		return groupState{}, err
	}
	return decodeState([]byte(row))
}

// tidy looks through the groups' folders, which Open leaves for later where they may be large.
func (s *Store) tidy() {
	for _, g := range s.Groups() {
		select {
		case <-s.closing:
			return
		default:
		}
		if !g.untidy {
			continue
		}
		err := g.live.files.RemoveStrays()
		for _, col := range g.columns {
			err = errors.Join(err, col.Tidy())
		}
		if err != nil && !g.dropped.Load() {
			s.opts.Log.Warn("could not look through a group's folder", "group", g.id, "error", err)
		}
		g.applyMu.Lock() // or a copy could mend the columns in between, and the group be marked after its repair
		g.noticeColumns()
		g.applyMu.Unlock()
	}
}

// frozenGroup is a group at the moment of a checkpoint.
type frozenGroup struct {
	group *Group
	state groupState
	rows  *kv.Layer
}

// Checkpoint makes everything applied before the call durable, in all groups at once. Apply and
// reads go on meanwhile. After an error the store accepts no more writes.
func (s *Store) Checkpoint() error {
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	if err := s.failed(); err != nil {
		return err
	}
	s.heads.nextPhase()
	if err := s.storeChanged(s.Groups()); err != nil {
		return s.fail(err)
	}
	s.heads.nextPhase()
	s.weigh()
	return nil
}

// storeChanged needs syncMu.
func (s *Store) storeChanged(groups []*Group) error {
	var frozen []*frozenGroup
	for _, g := range groups {
		if g.Applied() != g.Durable() || g.evicting() || g.lack.Load() != g.durableLack.Load() {
			frozen = append(frozen, g.freeze())
		}
	}
	// An Apply that failed since Checkpoint looked has left half an entry in the columns.
	if err := s.failed(); err != nil || len(frozen) == 0 {
		return err
	}
	if err := inParallel(frozen, func(f *frozenGroup) error { return f.group.syncColumns() }); err != nil {
		return err
	}
	if err := s.commit(frozen); err != nil {
		return err
	}
	for _, f := range frozen {
		f.group.mu.Lock()
		f.group.frozen, f.group.frozenIndex, f.group.durable = nil, nil, f.state.position
		f.group.mu.Unlock()
		f.group.durableLack.Store(f.state.lack)
	}
	return s.writeReceipt()
}

// freeze sets the group's dirty rows aside, between two entries.
func (g *Group) freeze() *frozenGroup {
	g.applyMu.Lock()
	defer g.applyMu.Unlock()
	f := &frozenGroup{group: g, state: groupState{format: g.format, position: g.applied, chain: g.chain.sum, members: g.members}, rows: g.dirty}
	f.state.lack = g.lack.Load() // before the columns, which run ahead of it
	for i, col := range g.columns {
		f.state.columns[i] = col.State()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.freezeLocks()
	g.frozen, g.dirty = g.dirty, kv.NewLayer()
	g.frozenIndex, g.dirtyIndex = g.dirtyIndex, newRecentIndex()
	return f
}

func (g *Group) syncColumns() (err error) {
	for _, col := range g.columns {
		err = errors.Join(err, col.Sync())
	}
	return err
}

// commit ingests one table with every frozen group's state and rows.
func (s *Store) commit(frozen []*frozenGroup) (err error) {
	batch, err := s.db.NewBatch()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, batch.Close()) }()
	for _, f := range frozen {
		if err := batch.Set(f.group.space(), stateKey, string(f.state.encode())); err != nil {
			return err
		}
		if err := batch.AddLayer(f.group.space(), f.rows); err != nil {
			return err
		}
	}
	if err := batch.Finish(); err != nil {
		return err
	}
	return batch.Commit()
}
