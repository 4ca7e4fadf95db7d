package wal

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// bootMark notes the last frame that was synced, somewhere that survives the process but not the machine.
// A restored disk looks like an honest one from the inside; the mark is the outside witness.
//
// It holds the frame's lineage and sequence, and a hash of the boot. That is zero where the boot is not known.
// Releases up to 0.3.0 write no more, and leave the rest as they find it. That is the lineage and sequence again, which
// show whether one of them has run since; the sequence that it left; the position of the last log to take part; and the
// slots of reach.go.
type bootMark struct {
	file vfs.File
	boot uint64
	// buf has the file's bytes, of which the first are used. slots says where each group's is.
	buf   []byte
	used  int
	slots map[cluster.GroupID]int
	// ends has the open log's last entry in each group, even one in doubt, as a record with no entries does not say.
	// It leaves out floors, which may come down before the doubt ends.
	ends map[cluster.GroupID]reach
	// follows says that the open log is the last to have taken part, though it may be in doubt now.
	follows bool
}

const (
	bootAt, repeatAt, unslottedAt, lastAt, markHeaderBytes = 16, 24, 40, 48, 64
	maxMarkBytes                                           = markHeaderBytes + slotBytes*int64(cluster.MaxGroups)
)

// errMarkHeld stops a start. The mark would speak for a copy of a hung node's folder, and both would run as one incarnation.
var errMarkHeld = errors.New("another process on this machine is running as this node; end that one before you start a copy of its folder")

func openMark(fs vfs.FS, path, boot string) (*bootMark, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if file.Fd() != vfs.InvalidFd && heldByAnother(file.Fd()) {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, errMarkHeld), file.Close())
	}
	m := &bootMark{file: file}
	if boot != "" {
		sum := sha256.Sum256([]byte(boot))
		m.boot = binary.BigEndian.Uint64(sum[:]) | 1
	}
	if m.buf, err = io.ReadAll(io.NewSectionReader(file, 0, maxMarkBytes)); err == nil {
		m.buf = append(m.buf, make([]byte, markHeaderBytes)...)
		if m.findSlots(); m.word(repeatAt) != m.lineage() || m.word(repeatAt+8) != m.sequence() {
			m.noteEarlierRelease()
		}
		_, err = file.WriteAt(append(m.buf[:m.used], make([]byte, pageBytes/2)...), 0) // finds out now if there is no room
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return m, nil
}

// vouchesFor reports whether a log that ends at p holds every frame that was acknowledged on this machine.
func (m *bootMark) vouchesFor(p position) bool {
	lineage, sequence, boot := m.lineage(), m.sequence(), m.word(bootAt)
	return sequence != 0 && lineage == p.lineage && sequence <= p.sequence && (boot == 0 || boot == m.boot)
}

// meet is given the end of the log that is being opened, and that of each of its groups.
func (m *bootMark) meet(p position, ends map[cluster.GroupID]reach) {
	m.ends = ends
	m.follows = p.sequence != 0 && m.word(lastAt) == p.lineage && m.word(lastAt+8) <= p.sequence
}

func (m *bootMark) lineage() uint64  { return m.word(0) }
func (m *bootMark) sequence() uint64 { return m.word(8) }

func (m *bootMark) set(p position, records []*wire.LogRecord) error {
	for _, r := range records {
		m.noteReach(r)
	}
	m.put(0, p.lineage, p.sequence, m.boot, p.lineage, p.sequence)
	if m.follows {
		m.put(lastAt, p.lineage, p.sequence)
	}
	_, err := m.file.WriteAt(m.buf[:m.used], 0)
	return err
}

// Provenance is what a node's mark says of a log that may be another node's.
type Provenance int

const (
	// Unmarked means that it says nothing, as after a reboot.
	Unmarked Provenance = iota
	// Marked means that the node has written this log on this machine.
	Marked
	// Displaced means that the node last ran here in format 1, with another log.
	Displaced
)

// format1MarkBytes is the size of a mark that has no boot.
const format1MarkBytes = 16

// provenance rests on the lineage, which is drawn at random, and on the mark's name, which has the cluster and the node.
func (l *Log) provenance() Provenance {
	m := bootMark{buf: make([]byte, markHeaderBytes)}
	data, err := readUpTo(l.MarkFS, l.MarkPath, 0, int64(len(m.buf)))
	copy(m.buf, data)
	switch {
	case err != nil || m.sequence() == 0 || l.position.sequence == 0:
		return Unmarked
	case m.lineage() == l.position.lineage:
		return Marked
	case len(data) == format1MarkBytes:
		return Displaced
	}
	return Unmarked
}
