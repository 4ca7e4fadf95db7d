package trace

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// A large save is written as a pack: its span rows, in order, a few hundred to a block, with each
// block stored as one row under the last name in it. That spares every replica the insertion and
// compaction of a row for each key. A pack is named by the range of history that it covers, which
// fixes its content as a span row's name does. Readers merge the loose rows with the packs that
// the directory lists.
const (
	directoryRows = "d" // + a pack's name
	blockRows     = "b" // + a pack's name + a span row's name
	blockBytes    = 3500
	// A look-up seeks in every pack. So once there are manyPacks, only a save of largePack times the usual
	// least makes another. Loose, such a save would take minutes on a busy node.
	manyPacks, largePack = 24, 8
)

func packName(after, upTo hlc.Timestamp) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(after)), uint64(upTo)))
}

func directoryRow(pack string) store.Row {
	return store.Row{Key: directoryRows + pack, Value: []byte{1}}
}

func listPacks(rows Rows) (names []string, err error) {
	for row, err := range rows.Scan(directoryRows, directoryRows) {
		if err != nil {
			return nil, err
		}
		names = append(names, row.Key[len(directoryRows):])
	}
	return names, nil
}

// loose yields each span row as a stored row of its own.
func loose(rows iter.Seq2[[]byte, []byte]) iter.Seq[store.Row] {
	return func(yield func(store.Row) bool) {
		for name, value := range rows {
			if !yield(store.Row{Key: string(name), Value: bytes.Clone(value)}) {
				return
			}
		}
	}
}

// packed yields a pack's blocks. In a block, a row is how many bytes of its name are those of the
// name before, the rest of the name, and the value.
func packed(pack string, rows iter.Seq2[[]byte, []byte]) iter.Seq[store.Row] {
	return func(yield func(store.Row) bool) {
		var block, last []byte
		flush := func() bool {
			row := store.Row{Key: blockRows + pack + string(last), Value: bytes.Clone(block)}
			block, last = block[:0], last[:0]
			return yield(row)
		}
		for name, value := range rows {
			shared := 0
			for shared < min(len(name), len(last)) && name[shared] == last[shared] {
				shared++
			}
			block = codec.AppendBytes(codec.AppendBytes(binary.AppendUvarint(block, uint64(shared)), name[shared:]), value)
			if last = append(last[:shared], name[shared:]...); len(block) >= blockBytes && !flush() {
				return
			}
		}
		if len(block) > 0 {
			flush()
		}
	}
}

// cursor steps through the span rows of one pack, or the loose ones. It fetches stored rows in
// growing batches, so a look-up reads one block and a long scan seldom seeks.
type cursor struct {
	rows         Rows
	prefix, from string // of the stored rows still to fetch
	packed       bool
	batch        int // the size of the next; zero at the end
	fetched      []store.Row

	block       codec.Reader
	name, value []byte
}

const firstBlocks, maxFetchedRows = 6, 64

func (c *cursor) fetch() error {
	for row, err := range c.rows.Scan(c.prefix, c.from) {
		if err != nil {
			return err
		}
		if c.fetched = append(c.fetched, row); len(c.fetched) == c.batch {
			c.from, c.batch = row.Key+"\x00", min(2*c.batch, maxFetchedRows)
			return nil
		}
	}
	c.batch = 0
	return nil
}

func (c *cursor) next() (ok bool, err error) {
	if !c.block.More() {
		if len(c.fetched) == 0 && c.batch > 0 {
			err = c.fetch()
		}
		if len(c.fetched) == 0 || err != nil {
			return false, err
		}
		row := c.fetched[0]
		if c.fetched = c.fetched[1:]; !c.packed {
			c.name, c.value = append(c.name[:0], row.Key...), row.Value
			return true, nil
		}
		c.block, c.name = codec.NewReader(row.Value), c.name[:0]
	}
	shared := c.block.Uvarint()
	if shared > uint64(len(c.name)) {
		return false, errMalformed
	}
	c.name = append(c.name[:shared], c.block.Bytes()...)
	c.value = c.block.Bytes()
	return !c.block.Failed(), malformed(&c.block)
}

// scanSpans calls visit, in order and until it returns false, with the span rows whose names have
// the prefix and are at or above from, which must not be below the prefix.
func scanSpans(rows Rows, packs []string, prefix, from []byte, visit func(name, value []byte) bool) error {
	var queue []*cursor // by descending name
	blocks := firstBlocks
	if bytes.HasSuffix(prefix, []byte{0}) { // it is one key's
		blocks = 1
	}
	advance := func(c *cursor) error {
		ok, err := c.next()
		for ok && bytes.Compare(c.name, from) < 0 {
			ok, err = c.next()
		}
		if ok && bytes.HasPrefix(c.name, prefix) {
			i, _ := slices.BinarySearchFunc(queue, c, func(a, b *cursor) int { return bytes.Compare(b.name, a.name) })
			queue = slices.Insert(queue, i, c)
		}
		return err
	}
	if err := advance(&cursor{rows: rows, prefix: string(prefix), from: string(from), batch: 16}); err != nil {
		return err
	}
	for _, pack := range packs {
		if err := advance(&cursor{rows: rows, prefix: blockRows + pack, from: blockRows + pack + string(from), packed: true, batch: blocks}); err != nil {
			return err
		}
	}
	for len(queue) > 0 {
		c := queue[len(queue)-1]
		if queue = queue[:len(queue)-1]; !visit(c.name, c.value) {
			return nil
		}
		if err := advance(c); err != nil {
			return err
		}
	}
	return nil
}
