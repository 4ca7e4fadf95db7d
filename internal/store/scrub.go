package store

import (
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/daily"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

const (
	// scrubRows is how many rows a scrub reads for each step.
	scrubRows = 256
	// scrubFile, in a group's folder, has its scrubCursor and its progress. It is never synced: an old or torn one only repeats work,
	// and release 0.4.0 takes this one's for torn.
	scrubFile = "scrubbed"
	// A pass notes its place after this many segments, rows, or blocks of change records.
	noteEverySegments, noteEveryRows, noteEveryBlocks = 16, 1 << 18, 1 << 14
)

// The stages of a pass. Each column's segments are one.
const (
	rowsStage = columnCount + iota
	chainStage
	liveStage
	derivedStage
	lookupsStage
	stageCount
)

// scrubCursor is where a pass goes on.
type scrubCursor struct {
	stage int
	// at is the next segment's number, the first version of the next block of change records, or an index's slot.
	at uint64
	// row is the next row's key.
	row string
}

// scrub is one pass. note is called whenever the cursor has moved some way.
type scrub struct {
	scrubCursor
	group      *Group
	step, note func() error
}

// Scrub reads everything that the group has on disk, and checks it: each segment against its checksum, the rows
// against theirs, the history against the hash chain, and the live state, heads and index rows against the history. It goes on past a
// bad segment, so that one Import repairs them all. It calls step between pieces of at most 256 KiB
// or one change, and stops at step's first error.
func (g *Group) Scrub(step func() error) error {
	return g.notice((&scrub{group: g, step: step, note: noStep}).run())
}

func (g *Group) loadScrubNote() (daily.Progress, scrubCursor, error) {
	r, err := g.store.readNote(g.store.fs.PathJoin(g.dir, scrubFile))
	var p daily.Progress
	if since := r.Uvarint(); since != 0 {
		p.Since = time.Unix(int64(since), 0)
	}
	c := scrubCursor{int(r.Byte()), r.Uvarint(), string(r.Bytes())}
	if p.UnderWay = c != (scrubCursor{}); !r.Done() { // release 0.4.0 wrote no more
		p.Worked, p.Last = time.Duration(r.Uvarint()), time.Duration(r.Uvarint())
	}
	if !r.Done() {
		return daily.Progress{}, scrubCursor{}, err
	}
	return p, c, err
}

func (c scrubCursor) encode(p daily.Progress) []byte {
	note := append(binary.AppendUvarint(nil, uint64(max(p.Since.Unix(), 0))), byte(c.stage))
	note = codec.AppendBytes(binary.AppendUvarint(note, c.at), c.row)
	return binary.AppendUvarint(binary.AppendUvarint(note, uint64(p.Worked)), uint64(p.Last))
}

// Scrubbed returns what ScrubOn last noted.
func (g *Group) Scrubbed() daily.Progress {
	p, _, _ := g.loadScrubNote() // ScrubOn reports the error
	return p
}

// ScrubOn is Scrub, but goes on from where the last call stopped, even if that was before a restart. It notes with its place
// the work that worked says this call has had.
func (g *Group) ScrubOn(step func() error, worked func() time.Duration) error {
	before, from, err := g.loadScrubNote()
	if err != nil {
		return err
	}
	write := func(c scrubCursor, p daily.Progress) error {
		return g.inFolder(func() error { return g.store.writeNote(g.store.fs.PathJoin(g.dir, scrubFile), c.encode(p)) })
	}
	s := &scrub{scrubCursor: from, group: g, step: step}
	s.note = func() error {
		if before.Since.IsZero() && s.scrubCursor != (scrubCursor{}) {
			before.Since = time.Now()
		}
		return write(s.scrubCursor, daily.Progress{Since: before.Since, Worked: before.Worked + worked(), Last: before.Last})
	}
	if err = s.run(); err == nil {
		err = write(scrubCursor{}, daily.Progress{Since: time.Now(), Last: before.Worked + worked()})
	}
	return g.notice(err)
}

func (s *scrub) run() error {
	var damage error
	for ; s.stage < stageCount; s.scrubCursor = (scrubCursor{stage: s.stage + 1}) {
		var err error
		if damage == nil {
			err = s.note()
		}
		switch {
		case err != nil:
		case s.stage < columnCount:
			err = s.checkSegments(&damage)
		case damage != nil:
			return damage
		case s.stage == rowsStage:
			err = s.checkRows()
		case s.stage == chainStage:
			err = s.checkChain()
		case s.stage == liveStage:
			err = s.group.scrubLive(s.step)
		case s.stage == derivedStage:
			err = s.checkDerived()
		default:
			err = s.mendLookups()
		}
		if err != nil {
			return errors.Join(damage, err)
		}
	}
	return nil
}

// checkSegments stops noting its place at the first damage, so that a restart before the repair finds it again.
func (s *scrub) checkSegments(damage *error) error {
	states, err := s.group.storedState()
	if err != nil {
		return err
	}
	state := states.columns[s.stage]
	for s.at = max(s.at, uint64(state.Held())); s.at < uint64(state.Listed+len(state.Segments)); s.at++ {
		if s.at%noteEverySegments == 0 && *damage == nil {
			if err := s.note(); err != nil {
				return err
			}
		}
		if err := s.group.columns[s.stage].Check(state, int(s.at), s.step); errors.Is(err, ErrDamaged) {
			*damage = errors.Join(*damage, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *scrub) checkDerived() error {
	blocks := 0
	err := s.group.checkDerived(Range{hlc.Timestamp(s.at), hlc.Max}, s.step, func(block hlc.Timestamp) error {
		s.at = uint64(block - 1)
		if blocks++; blocks%noteEveryBlocks != 0 {
			return nil
		}
		return s.note()
	})
	if err != nil && !errors.Is(err, ErrDamaged) {
		_ = s.note() // it only saves work
	}
	return err
}

func (s *scrub) checkRows() error {
	for {
		more, err := s.checkSomeRows()
		if err != nil {
			return err
		}
		if !more {
			return s.group.store.db.CheckTables(s.group.space(), s.step)
		}
		if err := s.note(); err != nil {
			return err
		}
	}
}

// checkSomeRows has a cursor of its own, as an open one keeps every table that compactions replace, and a pass takes hours.
func (s *scrub) checkSomeRows() (more bool, _ error) {
	rows, err := s.group.cursor()
	if err != nil {
		return false, err
	}
	defer rows.Close()
	for n, ok := 0, rows.Seek(s.row); ok && err == nil; n, ok = n+1, rows.Next() {
		if n == noteEveryRows {
			s.row = strings.Clone(rows.Key)
			return true, nil
		}
		if n%scrubRows == 0 {
			err = s.step()
		}
	}
	return false, errors.Join(err, rows.Err())
}

// checkChain starts at the first block whose changes are all on this disk, from the hash that is kept for it.
func (s *scrub) checkChain() error {
	g := s.group
	end := g.appliedPlace()
	var start Place
	from := max(hlc.Timestamp(s.at), g.readableFrom()) // below the floor, a change may borrow its reads from one that has left
	if from != 0 {
		blocks := g.columns[metaColumn].Scan(from)
		if !blocks.NextBlock() {
			return blocks.Err()
		}
		first := blocks.Block()
		if first < from {
			first = blocks.Following()
		}
		if first == 0 || first > end.Stamp {
			return nil
		}
		var err error
		if start.Chain, err = g.chainBefore(first); err != nil {
			return err
		}
		start.Stamp = first - 1
	}
	blocks := 0
	got, err := g.replay(start.Chain, Range{start.Stamp, end.Stamp}, s.step, func(block hlc.Timestamp, before Hash) error {
		kept, err := g.chainBefore(block)
		if err == nil && kept != before {
			return codec.Damaged("the history before %v does not match its hash chain", block)
		}
		if blocks++; blocks%noteEveryBlocks == 0 && err == nil {
			s.at = uint64(block)
			return s.note()
		}
		return err
	})
	if err == nil && got != end.Chain {
		return codec.Damaged("the history up to %v does not match its hash chain", end.Stamp)
	}
	return err
}
