package kv

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

func TestReplacingASpaceBesideDamageLosesNoRowSilently(t *testing.T) {
	exciseBesideDamage(t, func(b *Batch) error { return b.Replace(1) })
}

func TestClearingASpaceBesideDamageLosesNoRowSilently(t *testing.T) {
	exciseBesideDamage(t, func(b *Batch) error { return b.db.Clear(1) })
}

// Three spaces share a table, and the middle one is cut out. Wherever the table is damaged, the
// other two must keep all their rows or report the damage, after a restart too.
func exciseBesideDamage(t *testing.T, excise func(*Batch) error) {
	const rows = 300
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fill := func(db *DB, commit func(*Batch) error, spaces ...Space) error {
		batch, err := db.NewBatch()
		must(err)
		for _, space := range spaces {
			for i := range rows {
				must(batch.Set(space, fmt.Sprintf("%04d", i), fmt.Sprint(uint64(i+1)*0x9e3779b97f4a7c15)))
			}
		}
		must(batch.Finish())
		return errors.Join(commit(batch), batch.Close())
	}
	for percent := 5; percent < 95; percent += 5 {
		fs := vfs.NewMem()
		open := func() *DB {
			db, err := Open(fs, "rows", Options{CacheBytes: 1 << 20, Log: slog.New(slog.DiscardHandler), OnDamage: func(error) {}})
			must(err)
			return db
		}
		db := open()
		must(errors.Join(fill(db, (*Batch).Commit, 0, 1, 2), db.Close()))
		names, err := fs.List("rows")
		must(err)
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") {
				data, err := fs.UnsafeGetFileDataBuffer("rows/" + name)
				must(err)
				data[len(data)*percent/100] ^= 1
			}
		}

		db = open()
		if err := fill(db, excise, 1); !errors.Is(err, codec.ErrDamaged) {
			must(err)
		}
		must(db.Close())
		db = open()
		for _, space := range []Space{0, 2} {
			cursor, err := db.NewCursor(space)
			must(err)
			found := 0
			for ok := cursor.Seek(""); ok; ok = cursor.Next() {
				found++
			}
			if found != rows && !errors.Is(cursor.Err(), codec.ErrDamaged) {
				t.Errorf("with damage %d%% into the table, space %d has %d of %d rows, and the error %v", percent, space, found, rows, cursor.Err())
			}
			cursor.Close()
		}
		must(db.Close())
	}
}
