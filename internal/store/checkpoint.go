package store

import (
	"errors"
	"fmt"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// formatVersion starts the state row, fragments, manifests and copies.
const formatVersion = 1

func checkFormat(what string, version byte) error {
	if version != formatVersion {
		return fmt.Errorf("%s has format version %d, and this build reads only version %d", what, version, formatVersion)
	}
	return nil
}

// groupState is what a checkpoint keeps of a group, beside its rows and files.
type groupState struct {
	position Position
	chain    Hash
	columns  [columnCount]column.State
	members  []byte
}

func (st *groupState) encode() []byte {
	at := st.position
	out := codec.AppendUvarints([]byte{formatVersion}, at.Index, at.Term, uint64(at.Stamp))
	out = append(out, st.chain[:]...)
	for _, col := range st.columns {
		out = col.Append(out)
	}
	return codec.AppendBytes(out, st.members)
}

// decodeState decodes a state row. No row is an empty group.
func decodeState(data []byte) (groupState, error) {
	var st groupState
	if len(data) == 0 {
		return st, nil
	}
	r := codec.NewReader(data)
	if err := checkFormat("the group's state", r.Byte()); err != nil {
		return st, err
	}
	st.position = Position{Index: r.Uvarint(), Term: r.Uvarint(), Stamp: hlc.Timestamp(r.Uvarint())}
	copy(st.chain[:], r.Take(uint64(len(st.chain))))
	for i := range st.columns {
		st.columns[i] = column.ReadState(&r)
	}
	if st.members = r.Bytes(); !r.Done() {
		return st, codec.Damaged("the group's state is malformed")
	}
	return st, nil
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
	if err := s.storeChangedGroups(); err != nil {
		return s.fail(err)
	}
	s.heads.nextPhase()
	s.weigh()
	return nil
}

func (s *Store) storeChangedGroups() error {
	var frozen []*frozenGroup
	for _, g := range s.Groups() {
		if g.Applied() != g.Durable() {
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
	}
	return s.writeReceipt()
}

// freeze sets the group's dirty rows aside, between two entries.
func (g *Group) freeze() *frozenGroup {
	g.applyMu.Lock()
	defer g.applyMu.Unlock()
	f := &frozenGroup{group: g, state: groupState{position: g.applied, chain: g.chain.sum, members: g.members}, rows: g.dirty}
	for i, col := range g.columns {
		f.state.columns[i] = col.State()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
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
