package store

import (
	"cmp"
	"errors"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/kv"
	"github.com/harbor-mutual/recant/recantpb"
)

// shareKey is the row of an heir's share.
const shareKey = "s"

// share says which changes in an heir's history are its own. Up to a stamp that history is its parent's, whole, so
// the hash chain goes on unbroken. The rest of those changes are its siblings'.
//
// Invariant: the group has no head for a sibling's key, and Changes yields no sibling's change. Only walk and lineage.go see them,
// and a read by version, whose caller must check the key anyway, as two groups can give the same version.
// The zero share has every change.
type share struct {
	shards    uint32
	own       cluster.Span
	upTo      hlc.Timestamp
	ancestors Lineage
	// partitions are not in the row.
	partitions recantpb.Partitions
}

func (s *share) hasKey(key string) bool { return s.own.Has(s.partitions.ShardOf(key, s.shards)) }

// hides reports whether a change record is a sibling's. A malformed one is left for its decoder to report.
func (s *share) hides(version hlc.Timestamp, record []byte) bool {
	if version > s.upTo {
		return false
	}
	r := codec.NewReader(record)
	r.Byte()
	for range fieldCount + 1 { // the indexed names and the reason
		r.Bytes()
	}
	key := r.Bytes()
	return !r.Failed() && !s.hasKey(viewString(key))
}

func (s *share) encode() string {
	return string(s.ancestors.Append(codec.AppendUvarints(nil, uint64(s.shards), uint64(s.own.First), uint64(s.own.Last), uint64(s.upTo))))
}

func (g *Group) share() (s share, err error) {
	g.mu.RLock() // so that no copy is installed between the read and the store
	if known := g.knownShare.Load(); known != nil && !g.dropped.Load() {
		s = *known
	} else if s, err = g.storedShare(); err == nil {
		g.knownShare.Store(new(s))
	}
	s.partitions = g.Partitions()
	g.mu.RUnlock()
	return s, g.notice(err)
}

func (g *Group) storedShare() (s share, _ error) {
	row, err := g.storedRow(shareKey)
	if row == "" {
		return s, err
	}
	r := codec.NewReader([]byte(row))
	s = share{shards: uint32(r.Uvarint()), own: cluster.Span{First: uint32(r.Uvarint()), Last: uint32(r.Uvarint())}, upTo: hlc.Timestamp(r.Uvarint())}
	if s.ancestors = readLineage(&r); !r.Done() || s.shards == 0 {
		return share{}, codec.Damaged("the share of group %d is malformed", g.id)
	}
	return s, nil
}

// CountWithin returns how many of some changes are to keys in a span, of so many shards in all.
func CountWithin(changes []*Packed, span cluster.Span, shards uint32, partitions recantpb.Partitions) (n uint64) {
	within := share{shards: shards, own: span, partitions: partitions}
	for _, c := range changes {
		if within.hasKey(c.Key()) {
			n++
		}
	}
	return n
}

// Narrow makes an heir of a group that has been loaded with an heir's history. It must not run beside Load.
func (g *Group) Narrow(own cluster.Span, shards uint32, ancestors Lineage) (err error) {
	if err := g.store.Checkpoint(); err != nil {
		return err
	}
	state, err := g.storedState()
	if err != nil {
		return err
	}
	s, added := share{shards: shards, own: own, upTo: state.position.Stamp, ancestors: ancestors, partitions: g.Partitions()}, kv.NewLayer()
	added.Set(shareKey, s.encode())
	rows, err := g.cursor(added)
	if err != nil {
		return err
	}
	defer rows.Close()
	batch, err := g.store.db.NewBatch()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, batch.Close()) }()
	for ok := rows.Seek(stateKey); ok && err == nil; ok = rows.Next() {
		if key, isHead := strings.CutPrefix(rows.Key, headPrefix); !isHead || s.hasKey(key) {
			err = batch.Set(g.space(), rows.Key, rows.Value)
		}
	}
	if err := cmp.Or(err, rows.Err()); err != nil {
		return err
	}
	if err := batch.Finish(); err != nil {
		return err
	}
	return g.install(&state, nil, batch)
}

// OwnShards returns an heir's shards. Any other group does not know its own.
func (g *Group) OwnShards() (_ cluster.Span, isHeir bool, _ error) {
	s, err := g.share()
	return s.own, s.shards != 0, err
}
