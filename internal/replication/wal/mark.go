package wal

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// bootMark notes the last frame that was synced, somewhere that survives the process but not the machine.
// A restored disk looks like an honest one from the inside; the mark is the outside witness.
//
// It holds the frame's lineage and sequence, and a hash of the boot. That is zero where the boot is not known.
// Then come the lineage again, and one group's milestone. Releases up to 0.3.0 leave those as they find them.
type bootMark struct {
	file vfs.File
	boot uint64
	buf  [48]byte
	// follows says that there is a group whose milestone to note.
	follows bool
	group   cluster.GroupID
}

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
	if _, err = file.ReadAt(m.buf[:], 0); err == nil || errors.Is(err, io.EOF) {
		_, err = file.WriteAt(m.buf[:], 0) // finds out now if there is no room
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return m, nil
}

// vouchesFor reports whether a log that ends at p holds every frame that was acknowledged on this machine.
func (m *bootMark) vouchesFor(p position) bool {
	lineage, sequence, boot := m.lineage(), m.sequence(), binary.BigEndian.Uint64(m.buf[16:])
	return sequence != 0 && lineage == p.lineage && sequence <= p.sequence && (boot == 0 || boot == m.boot)
}

func (m *bootMark) lineage() uint64  { return binary.BigEndian.Uint64(m.buf[:]) }
func (m *bootMark) sequence() uint64 { return binary.BigEndian.Uint64(m.buf[8:]) }

// milestone never falls in one log, and a replica that has refilled has passed its last disk's: that takes an election or a new seat.
func milestone(s *wire.VoterState) uint64 { return s.GetTerm() + s.GetKnown().GetVersion() }

// precedes reports whether a log has got further than the marked one, and so is no older copy of it.
// The sequences cannot show that, as a log on a new disk counts from zero.
func (m *bootMark) precedes(states map[cluster.GroupID]*wire.VoterState) bool {
	be := binary.BigEndian
	return be.Uint64(m.buf[24:]) == m.lineage() && milestone(states[cluster.GroupID(be.Uint64(m.buf[32:]))]) > be.Uint64(m.buf[40:])
}

func (m *bootMark) set(p position, records []*wire.LogRecord, states map[cluster.GroupID]*wire.VoterState) error {
	for _, r := range slices.Backward(records) {
		// Only a replica that is in no doubt knows how far its group has got.
		if !r.State.GetDoubtful() {
			m.group, m.follows = cluster.GroupID(r.Group), true
			break
		}
	}
	if m.follows {
		binary.BigEndian.PutUint64(m.buf[24:], p.lineage)
		binary.BigEndian.PutUint64(m.buf[32:], uint64(m.group))
		binary.BigEndian.PutUint64(m.buf[40:], milestone(states[m.group]))
	}
	binary.BigEndian.PutUint64(m.buf[:], p.lineage)
	binary.BigEndian.PutUint64(m.buf[8:], p.sequence)
	binary.BigEndian.PutUint64(m.buf[16:], m.boot)
	_, err := m.file.WriteAt(m.buf[:], 0)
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
	var m bootMark
	data, err := readUpTo(l.MarkFS, l.MarkPath, 0, int64(len(m.buf)))
	copy(m.buf[:], data)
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
