package kv

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/sched/cpu"
)

// Writing a table takes a core for up to seconds, and a cluster's nodes tend to do it at the same
// moment. So it runs in short bursts with rests between, unless the DB is falling behind.
const (
	burstLength     = 500 * time.Microsecond
	restPerBurst    = 4
	longestRest     = 100 * time.Millisecond
	behindSublevels = 2 * compactSublevels
)

// pacedFS paces the tables that Pebble's compactions write.
type pacedFS struct {
	vfs.FS
	db *DB
}

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != "pebble-compaction" {
		return file, err
	}
	return pacedFile{file, fs.db.newPacer()}, nil
}

func (fs pacedFS) Unwrap() vfs.FS { return fs.FS }

// Hurry has tables written without rests until done is called. It is for work that callers are waiting for.
func (db *DB) Hurry() (done func()) {
	db.hurried.Add(1)
	return func() { db.hurried.Add(-1) }
}

// A pacer is for one goroutine, and Pebble writes a table in one of its own.
type pacer struct {
	db    *DB
	began time.Time
	// owed is the rest that it has earned and not had. So rests that end early move its work, and never slow it.
	owed    time.Duration
	hurried bool
}

func (db *DB) newPacer() *pacer { return &pacer{db: db, began: time.Now()} }

// pace rests if a burst is over.
func (p *pacer) pace() {
	if worked := time.Since(p.began); worked > burstLength && !p.db.unpaced.Load() && !p.db.behind.Load() && p.db.hurried.Load() == 0 {
		if p.hurried {
			cpu.AwaitIdle()
			p.began = time.Now()
			return
		}
		until := time.Now().Add(min(p.owed+restPerBurst*min(worked, 2*burstLength), longestRest))
		p.db.rest(time.Until(until))
		p.began, p.owed = time.Now(), max(time.Until(until), 0)
	}
}

type pacedFile struct {
	vfs.File
	*pacer
}

func (f pacedFile) Write(p []byte) (int, error) {
	f.pace()
	return f.File.Write(p)
}
