package store

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// receiptFile lists each group's durable index. Pebble takes a bad record in its manifest for a
// torn tail and silently opens an older state, which the receipt shows up. It is written after the
// fact and never synced: an old or torn one only claims less.
const receiptFile = "receipt"

func (s *Store) writeReceipt() error {
	var receipt []byte
	for _, g := range s.Groups() {
		receipt = codec.AppendUvarints(receipt, uint64(g.id), g.Durable().Index)
	}
	return s.writeNote(s.fs.PathJoin(s.dir, receiptFile), receipt)
}

// readReceipt returns the index that each group is known to have reached.
func (s *Store) readReceipt() (map[cluster.GroupID]uint64, error) {
	reached := map[cluster.GroupID]uint64{}
	r, err := s.readNote(s.fs.PathJoin(s.dir, receiptFile))
	for r.More() {
		id := cluster.GroupID(r.Uvarint())
		reached[id] = r.Uvarint()
	}
	return reached, err
}

// writeNote writes a checksum and then a body, and does not sync them.
func (s *Store) writeNote(path string, body []byte) error {
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(binary.LittleEndian.AppendUint32(nil, codec.Checksum(0, body)), body...))
	return errors.Join(err, file.Close())
}

// readNote returns a reader of the body, which is empty if the note is missing, torn or unreadable.
func (s *Store) readNote(path string) (codec.Reader, error) {
	none := codec.NewReader(nil)
	file, err := s.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return none, nil
	} else if err != nil {
		return none, err
	}
	defer file.Close()
	note, err := io.ReadAll(file)
	if codec.IsBadSector(err) {
		return none, nil
	}
	if r := codec.NewReader(note); len(note) > 4 && r.Uint32() == codec.Checksum(0, note[4:]) {
		return r, err
	}
	return none, err
}
