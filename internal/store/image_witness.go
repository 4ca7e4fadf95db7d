package store

// An image is read from one replica's files, which only checksums guard, and every node of a restored cluster then serves it.
// So its maker has other replicas confirm it, a part at a time. A question names the part, and the answer is a hash of what
// the witness's own files give for that. No question depends on another, so each may go to any replica.

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"hash"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// The first byte of a question, besides wantsKits. A place follows, through which the witness's history must pass.
const (
	asksRecords = 'c' // + a column, and the range of its versions
	asksRows    = 'h' // + the keys at which the heads and index rows begin and end
)

// perQuestion kits or rows take a witness a few seconds at most.
const perQuestion = 4096

// Witness answers a question about another replica's image. The group must have reached that image's stamp.
func Witness(g *Group, question []byte, step func() error) (Hash, error) {
	if !g.Whole() || g.Damaged() {
		return Hash{}, ErrMissing
	}
	r := codec.NewReader(question)
	kind, at := r.Byte(), readPlace(&r)
	if err := cmp.Or(g.Disowned(), g.checkShares(at)); err != nil {
		return Hash{}, err
	}
	switch kind {
	case wantsKits:
		sum := pacedHash{sha256.New(), step}
		err := g.Supply(sum, question)
		return Hash(sum.Sum(nil)), err
	case asksRecords:
		if col, span := int(r.Byte()), (Range{hlc.Timestamp(r.Uvarint()), hlc.Timestamp(r.Uvarint())}); r.Done() && col < columnCount {
			sum, err := hashRecords(g.columns[col], span, step)
			return sum, g.notice(err)
		}
	case asksRows:
		if from, to := string(r.Bytes()), string(r.Bytes()); r.Done() {
			sum, err := witnessRows(g, at.Stamp, from, to, step)
			return sum, g.notice(err)
		}
	}
	return Hash{}, errBadRequest
}

type pacedHash struct {
	hash.Hash
	step func() error
}

func (h pacedHash) Write(data []byte) (int, error) {
	n, _ := h.Hash.Write(data) // it cannot fail
	return n, h.step()
}

// hashRecords goes by the records, since two builds need not compress alike.
func hashRecords(col *column.Column, span Range, step func() error) (Hash, error) {
	sum, records := sha256.New(), col.Scan(span.After+1)
	for head := []byte(nil); records.Next() && records.Version() <= span.UpTo; {
		head = codec.AppendUvarints(head[:0], uint64(records.Version()), uint64(len(records.Record())))
		sum.Write(head)
		sum.Write(records.Record())
		if err := step(); err != nil {
			return Hash{}, err
		}
	}
	return Hash(sum.Sum(nil)), records.Err()
}

func witnessRows(g *Group, at hlc.Timestamp, from, to string, step func() error) (Hash, error) {
	if g.Durable().Stamp < at {
		if err := g.store.Checkpoint(); err != nil {
			return Hash{}, err
		}
	}
	rows, err := g.cursor()
	if err != nil {
		return Hash{}, err
	}
	defer rows.Close()
	sum, _, err := hashRows(g, rows, at, from, func(key string, _ int) bool { return key >= to }, step)
	return sum, err
}

// hashRows hashes what the heads and the index said at a time, from rows of then or later. It goes from a key up to the first
// head or name at which it ends, and returns that key. It leaves out the index of the last block, which has grown since.
func hashRows(g *Group, rows *kv.Cursor, at hlc.Timestamp, from string, ends func(key string, passed int) bool, step func() error) (_ Hash, next string, _ error) {
	last, err := g.columns[metaColumn].BlockOf(at)
	sum, r, unpack := sha256.New(), g.borrowReader(), unpacker{group: g}
	defer r.giveBack()
	var versions []hlc.Timestamp
	for passed, ok := 0, rows.Seek(from); err == nil && ok && rows.Key < afterIndexRows; {
		key := strings.Clone(rows.Key)
		isHead := strings.HasPrefix(key, headPrefix)
		if !isHead {
			key = key[:max(len(key)-versionBytes, 1)]
		}
		if ends(key, passed) {
			return Hash(sum.Sum(nil)), key, nil
		}
		if isHead {
			var head hlc.Timestamp
			head, _, err = r.seekFrom(versionOf(rows.Value), at)
			versions, passed, ok = append(versions[:0], head), passed+1, rows.Next()
		} else {
			versions, ok, err = listedBlocks(versions[:0], rows, &unpack, last, step)
			passed += len(versions) + 1
		}
		if len(versions) > 0 && versions[0] != 0 {
			item := codec.AppendUvarints(codec.AppendBytes(nil, key), uint64(len(versions)))
			for _, version := range versions {
				item = codec.AppendUvarints(item, uint64(version))
			}
			sum.Write(item)
		}
		err = cmp.Or(err, step())
	}
	return Hash(sum.Sum(nil)), afterIndexRows, cmp.Or(err, rows.Err())
}

// listedBlocks passes one name's rows of the index, and appends the blocks before some block that they list, packed or not.
func listedBlocks(blocks []hlc.Timestamp, rows *kv.Cursor, unpack *unpacker, before hlc.Timestamp, step func() error) (_ []hlc.Timestamp, ok bool, err error) {
	nameOf := func() string { return rows.Key[:max(len(rows.Key)-versionBytes, 1)] }
	name := strings.Clone(nameOf())
	for ok = true; ok && err == nil && nameOf() == name; ok = rows.Next() {
		listed := []hlc.Timestamp{blockOfRow(rows.Key)}
		if isPacked(rows.Key, rows.Value) {
			listed, err = unpack.postings(rows.Key, rows.Value, 0, before)
		}
		blocks, err = append(blocks, listed...), cmp.Or(err, step())
	}
	slices.Sort(blocks)
	end, _ := slices.BinarySearch(blocks, before)
	return slices.Compact(blocks[:end]), ok, err
}

// confirmRecords passes over what has left for the archive, as every replica has compared that with its bundle.
func (m *Imaging) confirmRecords(at Place, col int, span Range) error {
	if from := m.Group.columns[col].LocalFrom(); from > 0 {
		span.After = max(span.After, from-1)
	}
	if span.After >= span.UpTo {
		return nil
	}
	own, err := hashRecords(m.Group.columns[col], span, m.Job.Step)
	if err != nil {
		return err
	}
	return m.Confirm(at, codec.AppendUvarints(append(at.append([]byte{asksRecords}), byte(col)), uint64(span.After), uint64(span.UpTo)), own)
}

// confirmCopy covers the segments that a state has left, the heads and the index.
func (m *Imaging) confirmCopy(at Place, rows *kv.Cursor, state *groupState) error {
	g := m.Group
	for col := range g.columns {
		if err := m.confirmRecords(at, col, Range{max(state.columns[col].LocalFrom, 1) - 1, at.Stamp}); err != nil {
			return err
		}
	}
	for from := headPrefix; from < afterIndexRows; {
		own, next, err := hashRows(g, rows, at.Stamp, from, func(_ string, passed int) bool { return passed >= perQuestion }, m.Job.Step)
		if err == nil {
			err = m.Confirm(at, codec.AppendBytes(codec.AppendBytes(at.append([]byte{asksRows}), from), next), own)
		}
		if from = next; err != nil {
			return err
		}
	}
	last, err := g.columns[metaColumn].BlockOf(at.Stamp)
	return errors.Join(err, g.checkDerived(Range{max(last, 1) - 1, at.Stamp}, m.Job.Step, func(hlc.Timestamp) error { return nil }))
}

// kitQuestion gathers kits to have them confirmed, in the form in which Supply gives them.
type kitQuestion struct {
	*Imaging
	at       Place
	versions []hlc.Timestamp
	sum      hash.Hash
	out      chunkWriter
}

func (q *kitQuestion) add(version hlc.Timestamp, kit []byte) error {
	if len(q.versions) == 0 {
		q.sum = sha256.New()
		q.out = chunkWriter{w: q.sum}
	}
	if err := q.out.write(kit); err != nil {
		return err
	}
	if q.versions = append(q.versions, version); len(q.versions) < perQuestion {
		return nil
	}
	return q.ask()
}

func (q *kitQuestion) ask() error {
	versions := q.versions
	if q.versions = nil; len(versions) == 0 {
		return nil
	}
	return q.Confirm(q.at, kitsRequest(q.at, versions), Hash(q.sum.Sum(nil)))
}
