package store

import (
	"cmp"
	"errors"
	"io/fs"
	"strconv"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// An heir is made in a folder that Open does not take for a group's. That folder comes before its first row, and is renamed
// after its last. So after a crash the heir is whole or absent, and Open deletes what was begun.

// unbornSuffix ends the name of such a folder.
const unbornSuffix = ".unborn"

// dividedRowBytes of an heir's rows are committed at a time. That bounds the memory in which its tables are put in order.
const dividedRowBytes = 16 << 20

// unborn is an heir that is being made.
type unborn struct {
	store *Store
	id    cluster.GroupID
	own   cluster.Span
	// batch has the rows that came in order, or is nil. tables has the others, which sort after them.
	batch      *kv.Batch
	batchBytes int
	tables     *kv.Layer
}

func (u *unborn) dir() string { return u.store.groupDir(u.id) + unbornSuffix }

func (u *unborn) begin() error {
	s := u.store
	return cmp.Or(s.abandon(u.id), s.fs.MkdirAll(u.dir(), 0o700), durable.SyncDir(s.fs, s.fs.PathDir(u.dir())))
}

func (u *unborn) openBatch() (err error) {
	if u.batch == nil {
		u.batch, err = u.store.db.NewBatch()
	}
	return err
}

func (u *unborn) set(key, value string) error {
	if err := u.openBatch(); err != nil {
		return err
	}
	u.batchBytes += len(key) + len(value)
	return u.batch.Set(kv.Space(u.id), key, value)
}

func (u *unborn) commit() error {
	if u.batchBytes+u.tables.Bytes() == 0 {
		return nil
	}
	if err := u.openBatch(); err != nil {
		return err
	}
	if err := u.batch.AddLayer(kv.Space(u.id), u.tables); err != nil {
		return err
	}
	if err := u.batch.Finish(); err != nil {
		return err
	}
	u.tables, u.batchBytes = kv.NewLayer(), 0
	return errors.Join(u.batch.Commit(), u.closeBatch())
}

func (u *unborn) closeBatch() error {
	batch := u.batch
	if u.batch = nil; batch == nil {
		return nil
	}
	return batch.Close()
}

func (u *unborn) finish() error {
	s := u.store
	if err := durable.SyncDir(s.fs, u.dir()); err != nil {
		return err
	}
	if err := s.fs.Rename(u.dir(), s.groupDir(u.id)); err != nil {
		return err
	}
	_, err := s.Add(u.id)
	return s.fail(err) // it is there after a restart, and nothing may be begun in its place
}

func (s *Store) abandonAll(ids []cluster.GroupID) (err error) {
	for _, id := range ids {
		err = errors.Join(err, s.abandon(id))
	}
	return err
}

// abandon deletes what there is of an heir that was not finished. If a crash has left the folder under both names, it was.
func (s *Store) abandon(id cluster.GroupID) error {
	if _, err := s.fs.Stat(s.groupDir(id)); errors.Is(err, fs.ErrNotExist) {
		if err := errors.Join(s.db.Clear(kv.Space(id)), s.fs.RemoveAll(s.indexDir(id))); err != nil {
			return err
		}
	}
	return s.fs.RemoveAll(s.groupDir(id) + unbornSuffix)
}

// abandonUnborn runs before the groups are opened.
func (s *Store) abandonUnborn() error {
	names, err := s.fs.List(s.fs.PathJoin(s.dir, historyDir))
	for _, name := range names {
		if digits, is := strings.CutSuffix(name, unbornSuffix); is && err == nil {
			if id, bad := strconv.ParseUint(digits, 10, 31); bad == nil {
				err = s.abandon(cluster.GroupID(id))
			}
		}
	}
	return err
}
