package store

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// receiptFile lists each group's durable index. Pebble takes a bad record in its manifest for a
// torn tail and silently opens an older state, which the receipt shows up. It is written after the
// fact and never synced: an old or torn one only claims less.
const receiptFile = "receipt"

func (s *Store) writeReceipt() error {
	receipt := make([]byte, 4)
	for _, g := range s.sorted {
		receipt = codec.AppendUvarints(receipt, uint64(g.id), g.Durable().Index)
	}
	binary.LittleEndian.PutUint32(receipt, codec.Checksum(0, receipt[4:]))
	file, err := s.fs.Create(s.fs.PathJoin(s.dir, receiptFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(receipt)
	return errors.Join(err, file.Close())
}

// readReceipt returns the index that each group is known to have reached.
func (s *Store) readReceipt() (map[cluster.GroupID]uint64, error) {
	reached := map[cluster.GroupID]uint64{}
	file, err := s.fs.Open(s.fs.PathJoin(s.dir, receiptFile))
	if errors.Is(err, fs.ErrNotExist) {
		return reached, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	receipt, err := io.ReadAll(file)
	if r := codec.NewReader(receipt); len(receipt) > 4 && r.Uint32() == codec.Checksum(0, receipt[4:]) {
		for r.More() {
			id := cluster.GroupID(r.Uvarint())
			reached[id] = r.Uvarint()
		}
	}
	return reached, err
}
