package store

// Packed rows.
//
// The chain has a row for each block of change records, and the index one for each name in each block. Once the blocks are
// in the archive, each replica packs those rows, in its own time and with the same answers:
//
//   - One of every chainStride rows of the chain stays, and lists the blocks before it whose rows have gone.
//   - A name's last row in a long run of blocks stays, and lists the others by how many blocks lie between.
//
// Invariant: the index rows up to any row's key list all that name's blocks up to there, and those after any key
// list all its blocks after that. So a replica may take each stretch of keys from another peer, packed or not.
//
// Invariant: no row of the last block is packed, so Apply overwrites none.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

const (
	// A run has the blocks of packedSegments segments, some 8 million changes. Each of 40,000 people then has several in it.
	packedSegments = 16
	// chainStride bounds the blocks that are read from the archive to find the chain at some time.
	chainStride = 32

	plainPosting, packedPostings = "\x01", "\x02"
)

func blockOfRow(key string) hlc.Timestamp { return versionOf(key[max(len(key)-versionBytes, 0):]) }

func isPacked(key, value string) bool {
	return strings.HasPrefix(key, chainPrefix) && len(value) > len(Hash{}) || strings.HasPrefix(key, indexPrefix) && strings.HasPrefix(value, packedPostings)
}

// appendListed appends, in order, the blocks that a row of the chain stands for.
func appendListed(dst []hlc.Timestamp, key, value string) []hlc.Timestamp {
	start, block := len(dst), blockOfRow(key)
	dst = append(dst, block)
	for r := codec.NewReader([]byte(value[min(len(value), len(Hash{})):])); r.More(); {
		block -= hlc.Timestamp(r.Uvarint())
		dst = append(dst, block)
	}
	slices.Reverse(dst[start:])
	return dst
}

// blocksFrom returns the durable blocks that begin from first up to last. It reads only this disk.
func (g *Group) blocksFrom(first, last hlc.Timestamp) (blocks []hlc.Timestamp, _ error) {
	rows, err := g.cursor()
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	// A short copy's rows may lie among those that a later row lists.
	for past, ok := 0, rows.Seek(chainPrefix+versionText(first)); ok && rows.Key < afterChainRows && past < chainStride; ok = rows.Next() {
		if blocks = appendListed(blocks, rows.Key, rows.Value); blockOfRow(rows.Key) > last {
			past++
		}
	}
	blocks = slices.DeleteFunc(blocks, func(block hlc.Timestamp) bool { return block < first || block > last })
	slices.Sort(blocks)
	return slices.Compact(blocks), rows.Err()
}

// unpacker reads packed rows. It keeps the blocks from first up to last, as many names' rows span the same run.
type unpacker struct {
	group       *Group
	first, last hlc.Timestamp
	blocks      []hlc.Timestamp
}

func (u *unpacker) blocksFrom(first, last hlc.Timestamp) ([]hlc.Timestamp, error) {
	if first > u.last || last < u.first {
		u.first, u.last, u.blocks = first, first-1, nil
	}
	if first < u.first || last > u.last {
		before, err := u.group.blocksFrom(first, u.first-1)
		after, afterErr := u.group.blocksFrom(u.last+1, last)
		if err := cmp.Or(err, afterErr); err != nil {
			return nil, err
		}
		u.first, u.last, u.blocks = min(first, u.first), max(last, u.last), slices.Concat(before, u.blocks, after)
	}
	from, _ := slices.BinarySearch(u.blocks, first)
	to, _ := slices.BinarySearch(u.blocks[from:], last+1)
	return u.blocks[from:][:to], nil
}

// packPostings encodes some ascending places among consecutive blocks, for the row of the last.
func packPostings(blocks []hlc.Timestamp, places []int) string {
	row := binary.AppendUvarint([]byte(packedPostings), uint64(blocks[places[len(places)-1]]-blocks[places[0]]))
	for i := 1; i < len(places); i++ {
		row = binary.AppendUvarint(row, uint64(places[i]-places[i-1]))
	}
	return string(row)
}

// postings returns, in order, the blocks from first up to last that a packed row of the index lists.
func (u *unpacker) postings(key, value string, first, last hlc.Timestamp) (listed []hlc.Timestamp, _ error) {
	r, end := codec.NewReader([]byte(value[len(packedPostings):])), blockOfRow(key)
	start := end - hlc.Timestamp(r.Uvarint())
	if start > last {
		return nil, nil
	}
	blocks, err := u.blocksFrom(start, end)
	if err != nil {
		return nil, err
	}
	for sound := len(blocks) > 0 && blocks[0] == start; sound; {
		if first <= blocks[0] && blocks[0] <= last {
			listed = append(listed, blocks[0])
		}
		if r.Done() && blocks[0] == end {
			return listed, nil
		}
		gap := r.Uvarint()
		if sound = gap > 0 && gap < uint64(len(blocks)); sound {
			blocks = blocks[gap:]
		}
	}
	// A short copy may just have taken the chain's rows away.
	return nil, cmp.Or(u.group.checkOldRows(start), codec.Damaged("the index's row at %v does not fit the list of blocks", end))
}

// chainBeforePacked is chainBefore for a block that has no row of its own.
func (g *Group) chainBeforePacked(block hlc.Timestamp) (Hash, error) {
	listed, err := g.blocksFrom(block, block)
	if err != nil {
		return Hash{}, err
	}
	kept, err := g.store.db.LastKey(g.space(), chainPrefix, chainPrefix+versionText(block))
	if err != nil || len(listed) == 0 || kept == "" {
		return Hash{}, cmp.Or(err, g.checkOldRows(block), codec.Damaged("no hash is kept for the block at %v", block))
	}
	start, err := g.chainBefore(blockOfRow(kept))
	if err != nil {
		return Hash{}, err
	}
	return g.replay(start, Range{blockOfRow(kept) - 1, block - 1}, noStep, anyHash)
}

// plainRows gives add those that a packed one stands for, from a key on and up to a time.
func (u *unpacker) plainRows(key, value, from string, upTo hlc.Timestamp, add func(key, value string) error) (err error) {
	prefix, blocks := key[:len(key)-versionBytes], []hlc.Timestamp(nil)
	if prefix == chainPrefix {
		blocks = appendListed(nil, key, value)
	} else if blocks, err = u.postings(key, value, 0, upTo); err != nil {
		return err
	}
	for _, block := range blocks {
		if key, value = prefix+versionText(block), plainPosting; key < from || block > upTo {
			continue
		}
		if prefix == chainPrefix {
			before, err := u.group.chainBefore(block)
			if err != nil {
				return err
			}
			value = string(before[:])
		}
		if err := add(key, value); err != nil {
			return err
		}
	}
	return nil
}

// packRows packs the rows of the next run of evicted blocks in one ingest, and reports whether there was one.
func (a *Archiving) packRows(step func() error) (_ bool, err error) {
	g, s := a.group, a.group.store
	s.syncMu.Lock() // so that no copy comes between these
	generation, evicted, whole := g.columns[metaColumn].Generation(), g.EvictedUpTo(), g.Whole()
	rows, err := g.cursor()
	s.syncMu.Unlock()
	if err != nil {
		return false, err
	}
	defer rows.Close()
	if generation != a.packing.generation {
		a.packing = packing{generation: generation}
	}
	if !whole || evicted <= a.packing.lookedUpTo {
		return false, nil
	}
	blocks, chains, err := a.nextRun(rows, step)
	if err != nil {
		return false, err
	} else if len(blocks) == 0 || blocks[len(blocks)-1] > evicted {
		a.packing.lookedUpTo = evicted
		return false, nil
	}
	batch, err := s.db.NewBatch()
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, batch.Close()) }()
	set := func(key, value string) error { return cmp.Or(batch.Set(g.space(), key, value), step()) }
	if err := packChain(blocks, chains, set); err != nil {
		return false, err
	}
	if err := packIndex(rows, blocks, step, set); err != nil {
		return false, err
	}
	if err := batch.Finish(); err != nil {
		return false, err
	}
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	if err := s.failed(); err != nil || g.dropped.Load() || g.columns[metaColumn].Generation() != generation {
		return false, err
	}
	return true, s.fail(batch.Commit())
}

// packing is how far packRows has come in one generation of the files.
type packing struct {
	generation uint64
	// No run is due before more than lookedUpTo has been evicted. The next begins after packedUpTo.
	lookedUpTo, packedUpTo hlc.Timestamp
}

// nextRun returns the first run of blocks that have plain rows, with the chain before each. A segment's worth must follow
// it. So no later row lists a block within it, and the newest part of the index of reads can be checked with no archive.
func (a *Archiving) nextRun(rows *kv.Cursor, step func() error) (blocks []hlc.Timestamp, chains []string, err error) {
	segment := a.group.store.blocksPerSegment()
	length := packedSegments * segment
	for ok := rows.Seek(chainPrefix + versionText(a.packing.packedUpTo)); ok && rows.Key < afterChainRows && err == nil; ok, err = rows.Next(), step() {
		blocks, chains = append(blocks, blockOfRow(rows.Key)), append(chains, rows.Value)
		if isPacked(rows.Key, rows.Value) {
			a.packing.packedUpTo, blocks, chains = blockOfRow(rows.Key), blocks[:0], chains[:0]
		} else if len(blocks) == length+max(segment, chainStride) {
			return blocks[:length], chains[:length], nil
		}
	}
	return nil, nil, cmp.Or(err, rows.Err())
}

// packChain and packIndex call set in order, with no value for a row that goes.
func packChain(blocks []hlc.Timestamp, chains []string, set func(key, value string) error) error {
	for i, block := range blocks {
		var row []byte
		if (i+1)%chainStride == 0 || i+1 == len(blocks) {
			row = []byte(chains[i])
			for j := i; j%chainStride > 0; j-- {
				row = binary.AppendUvarint(row, uint64(blocks[j]-blocks[j-1]))
			}
		}
		if i > 0 { // the history's first row is where every chain starts
			if err := set(chainPrefix+versionText(block), string(row)); err != nil {
				return err
			}
		}
	}
	return nil
}

func packIndex(rows *kv.Cursor, blocks []hlc.Timestamp, step func() error, set func(key, value string) error) error {
	for ok := rows.Seek(indexPrefix); ok && rows.Key < afterIndexRows; {
		prefix := rows.Key[:max(len(rows.Key)-versionBytes, 1)]
		var places []int
		for ok = rows.Seek(prefix + versionText(blocks[0])); ok && strings.HasPrefix(rows.Key, prefix) && rows.Value == plainPosting; ok = rows.Next() {
			place, within := slices.BinarySearch(blocks, blockOfRow(rows.Key))
			if !within {
				break
			}
			if err := step(); err != nil {
				return err
			}
			places = append(places, place)
		}
		for i := 0; i < len(places) && len(places) > 1; i++ {
			var row string
			if i+1 == len(places) {
				row = packPostings(blocks, places)
			}
			if err := set(prefix+versionText(blocks[places[i]]), row); err != nil {
				return err
			}
		}
		if err := cmp.Or(rows.Err(), step()); err != nil {
			return err
		}
		ok = rows.Seek(prefix + versionText(hlc.Max) + "\x00")
	}
	return rows.Err()
}
