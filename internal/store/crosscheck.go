package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// The hash chain covers history alone, and a row's checksum shows only that it is as somebody wrote it. But heads and
// index rows follow from history, so they are checked against it.

// PrepareCheck is for a check of history that goes on from after to upTo. It makes that durable, so that the files are all there is
// to check. At the check's start it also forgets what was read from the archive.
func (g *Group) PrepareCheck(after, upTo hlc.Timestamp) error {
	if archive := g.store.opts.Archive; after == 0 && archive != nil && g.LocalFrom() != 0 {
		archive.Forget()
	}
	if g.Durable().Stamp < upTo {
		return g.store.Checkpoint()
	}
	return nil
}

// CheckStored checks what a restart would find of the changes in a range, as far as they are durable: it reads each local
// segment that begins there from the disk, by its name, and compares the heads and index rows with the changes, archived ones too.
// It calls step between small pieces of work.
func (g *Group) CheckStored(span Range, step func() error) error {
	state, err := g.storedState()
	for i := 0; i < columnCount && err == nil; i++ {
		err = g.columns[i].CheckBegunIn(state.columns[i], span.After, span.UpTo, step)
	}
	if err == nil {
		err = g.checkDerivedFrom(g.lackedUpTo()+1, span, step, func(hlc.Timestamp) error { return nil })
	}
	return g.notice(err)
}

// CheckRowFiles reads the files that hold all groups' rows from the disk, by their names, for about some time. It begins
// at zero, and returns where to go on, or zero at the end.
func (s *Store) CheckRowFiles(below uint64, limit time.Duration, step func() error) (next uint64, err error) {
	return s.db.CheckFiles(below, limit, step)
}

// checkDerived compares the stored rows with the durable, local changes in a range. It calls atBlock before each block of change records.
func (g *Group) checkDerived(span Range, step func() error, atBlock func(hlc.Timestamp) error) error {
	return g.checkDerivedFrom(g.LocalFrom(), span, step, atBlock)
}

// lackedUpTo returns the time up to which a healing replica may lack history and its rows, or zero.
func (g *Group) lackedUpTo() hlc.Timestamp {
	if l := g.lack.Load(); l != nil {
		return l.copied.Stamp
	}
	return 0
}

func (g *Group) checkDerivedFrom(from hlc.Timestamp, span Range, step func() error, atBlock func(hlc.Timestamp) error) error {
	generation := g.columns[metaColumn].Generation()
	err := g.compareRows(Range{max(span.After+1, from) - 1, min(span.UpTo, g.Durable().Stamp)}, step, atBlock)
	g.applyMu.Lock() // a copy replaces the rows and the columns under it
	defer g.applyMu.Unlock()
	if errors.Is(err, ErrDamaged) && g.columns[metaColumn].Generation() != generation {
		return nil
	}
	return err
}

func (g *Group) compareRows(span Range, pace func() error, atBlock func(hlc.Timestamp) error) error {
	own, err := g.share()
	if err != nil || span.After >= span.UpTo {
		return err
	}
	var block hlc.Timestamp
	var unchecked []headClaim
	indexed := map[string]bool{} // in that block
	packed := &packedBlocks{unpacker{group: g}, min(span.UpTo, g.EvictedUpTo()), map[string][]hlc.Timestamp{}}
	meta := g.columns[metaColumn].Scan(span.After + 1)
	for meta.Next() && meta.Version() <= span.UpTo {
		if meta.Block() != block || len(unchecked) == headsAtOnce {
			if err := g.checkHeads(unchecked); err != nil {
				return err
			}
			unchecked = unchecked[:0]
		}
		if meta.Block() != block {
			block = meta.Block()
			clear(indexed)
			if err := atBlock(block); err != nil {
				return err
			}
		}
		if err := pace(); err != nil {
			return err
		}
		s := step{version: meta.Version(), records: [columnCount][]byte{metaColumn: meta.Record()}}
		if !s.describe() || own.hides(s.version, meta.Record()) { // the hash chain judges a malformed one
			continue
		}
		unchecked = append(unchecked, headClaim{headPrefix + string(s.key), s.version, s.first})
		if err := g.checkIndexed(&s, block, indexed, packed); err != nil {
			return err
		}
	}
	return cmp.Or(meta.Err(), g.checkHeads(unchecked))
}

// headsAtOnce heads are looked up together, which is far cheaper than singly, and takes about a turn.
const headsAtOnce = 32

// headClaim is what a change says about its key's head.
type headClaim struct {
	row     string
	version hlc.Timestamp
	first   bool // of its key
}

func (g *Group) checkHeads(claims []headClaim) error {
	slices.SortFunc(claims, func(a, b headClaim) int { return cmp.Compare(a.row, b.row) })
	keys := make([]string, len(claims))
	for i, c := range claims {
		keys[i] = c.row
	}
	rows, err := g.store.db.GetMany(g.space(), keys)
	if g.dropped.Load() {
		return errDropped
	}
	for i := 0; i < len(claims) && err == nil; i++ {
		err = g.checkHead(claims[i], rows[i])
	}
	return err
}

// checkHead requires a head that is no older than any change of its key, and is one of them.
func (g *Group) checkHead(c headClaim, row string) error {
	if len(row) != len(versionText(0)) || versionOf(row) < c.version {
		return codec.Damaged("the head of a key is missing, or older than its change at %v", c.version)
	}
	if head := versionOf(row); c.first && head != c.version {
		record, err := g.headRecord(head)
		newest := step{records: [columnCount][]byte{metaColumn: record}}
		if err == nil && (!newest.describe() || string(newest.key) != c.row[len(headPrefix):]) {
			return codec.Damaged("the head of the key that was created at %v is no change of that key", c.version)
		}
		return err
	}
	return nil
}

// headRecord takes an archived head's change record from its kit, or each key would cost a request.
func (g *Group) headRecord(head hlc.Timestamp) ([]byte, error) {
	if head <= g.EvictedUpTo() {
		r := g.borrowReader()
		defer r.giveBack()
		if r.open(head) {
			return slices.Clone(r.kit.find(metaColumn, head)), nil
		}
	}
	record, _, err := g.columns[metaColumn].Get(nil, head)
	return record, err
}

// packedBlocks answers for ascending blocks, and unpacks each term's rows once for all those up to a time.
type packedBlocks struct {
	unpacker
	upTo     hlc.Timestamp
	byPrefix map[string][]hlc.Timestamp
}

func (p *packedBlocks) lists(prefix string, block hlc.Timestamp) (bool, error) {
	if _, found := slices.BinarySearch(p.byPrefix[prefix], block); found {
		return true, nil
	}
	var listed []hlc.Timestamp
	err := p.eachListedBlock([]string{prefix}, block, max(block, p.upTo), func(b hlc.Timestamp) bool { listed = append(listed, b); return true })
	p.byPrefix[prefix] = listed
	return len(listed) > 0 && listed[0] == block, err
}

func (g *Group) checkIndexed(s *step, block hlc.Timestamp, indexed map[string]bool, packed *packedBlocks) error {
	if errors.Is(g.checkOldRows(block), ErrMissing) {
		return nil // healing has yet to bring them
	}
	for field, name := range indexedNames(s.records[metaColumn]) {
		if name == "" {
			continue
		}
		prefix := string(Term{Field(field), name}.appendPrefix(nil))
		if indexed[prefix] {
			continue
		}
		row, err := g.storedRow(prefix + versionText(block))
		if indexed[prefix] = row != ""; err == nil && row == "" { // even a local block's rows may have come packed from a peer
			indexed[prefix], err = packed.lists(prefix, block)
		}
		if err != nil || !indexed[prefix] {
			return cmp.Or(err, codec.Damaged("the index lacks the change at %v", s.version))
		}
	}
	return nil
}
