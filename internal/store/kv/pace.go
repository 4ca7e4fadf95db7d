package kv

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Writing a table takes a core for up to seconds, and a cluster's nodes tend to do it at the same
// moment. So it runs in short bursts with rests between, unless the DB is falling behind.
const (
	burstLength  = 500 * time.Microsecond
	restPerBurst = 4
	// behindSublevels in level 0 is twice what starts a compaction.
	behindSublevels = 8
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
	return fs.db.paced(file), nil
}

func (fs pacedFS) Unwrap() vfs.FS { return fs.FS }

type pacedFile struct {
	vfs.File
	db    *DB
	began time.Time
}

func (db *DB) paced(file vfs.File) vfs.File { return &pacedFile{file, db, time.Now()} }

func (f *pacedFile) Write(p []byte) (int, error) {
	if worked := time.Since(f.began); worked > burstLength && !f.db.behind.Load() {
		time.Sleep(restPerBurst * min(worked, 2*burstLength))
		f.began = time.Now()
	}
	return f.File.Write(p)
}
