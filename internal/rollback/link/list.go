package link

import (
	"context"
	"encoding/binary"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/unit"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// The list has every member that the driver has gathered, in pages. The first are rows, and the rest are in memory.

const (
	// pageBytes make one fragment.
	pageBytes = 128 << 10
	// membersPerStep take some tens of microseconds.
	membersPerStep = 256
)

type member struct {
	unit.Member
	// extra says that the selector does not find it.
	extra bool
}

func (m *member) appendTo(page []byte) []byte {
	op := uint64(m.Op) << 1
	if m.extra {
		op++
	}
	page = binary.LittleEndian.AppendUint64(page, uint64(m.Version))
	for _, n := range [...]uint64{uint64(m.Version - m.Prev), uint64(m.Version - m.Txn.Commit), uint64(m.Txn.Shard), uint64(m.Of), uint64(m.Number), op} {
		page = binary.AppendUvarint(page, n)
	}
	return codec.AppendBytes(page, m.Key)
}

func (m *member) readFrom(r *codec.Reader) {
	m.Version = hlc.Timestamp(r.Uint64())
	m.Prev, m.Txn.Commit = m.Version-hlc.Timestamp(r.Uvarint()), m.Version-hlc.Timestamp(r.Uvarint())
	m.Txn.Shard, m.Of, m.Number = uint32(r.Uvarint()), int32(r.Uvarint()), int32(r.Uvarint())
	op := r.Uvarint()
	m.Op, m.extra, m.Key = change.Op(op>>1), op&1 == 1, r.Bytes()
}

// readMembers appends those of a list, whose memory their keys share.
func readMembers(members []member, list []byte) ([]member, error) {
	for r := codec.NewReader(list); r.More(); {
		members = append(members, member{})
		if members[len(members)-1].readFrom(&r); r.Failed() {
			return nil, codec.Damaged("a list of members is malformed")
		}
	}
	return members, nil
}

func (l *linking) list(m *member) {
	if n := len(l.unsaved); n == 0 || len(l.unsaved[n-1]) >= pageBytes {
		l.unsaved = append(l.unsaved, nil)
	}
	last := &l.unsaved[len(l.unsaved)-1]
	*last, l.unsavedMembers = m.appendTo(*last), l.unsavedMembers+1
}

func (l *linking) readPage(ctx context.Context, number int, visit func(*member)) (err error) {
	var page []byte
	if number >= l.Pages {
		page = l.unsaved[number-l.Pages]
	} else if page, err = l.home.Store().Row(store.Rollbacks, l.pageRow(number)); err != nil {
		return err
	}
	m, r := member{}, codec.NewReader(page)
	for i := 0; err == nil && (i == 0 || r.More()); i++ {
		if m.readFrom(&r); r.Failed() {
			return codec.Damaged("the row %q is malformed", l.pageRow(number))
		}
		if visit(&m); i%membersPerStep == 0 {
			err = l.job.Step(ctx)
		}
	}
	return err
}

func (l *linking) eachMember(ctx context.Context, visit func(*member)) (err error) {
	for page := 0; err == nil && page < l.Pages+len(l.unsaved); page++ {
		err = l.readPage(ctx, page, visit)
	}
	return err
}

// pages is the list as a unit.List.
type pages struct {
	ctx context.Context
	of  *linking
}

func (p pages) Pages() int { return p.of.Pages + len(p.of.unsaved) }

func (p pages) Read(page int, visit func(*unit.Member)) error {
	return p.of.readPage(p.ctx, page, func(m *member) { visit(&m.Member) })
}
