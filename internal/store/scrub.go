package store

import (
	"errors"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// scrubRows is how many rows Scrub reads for each step.
const scrubRows = 256

// Scrub reads everything that the group has on disk, and checks it: each segment against its
// checksum, the rows against theirs, and the history against the hash chain. It goes on past a bad
// segment, so that one Import repairs them all. It calls step between pieces of at most 256 KiB
// or one change, and stops at step's first error.
func (g *Group) Scrub(step func() error) error {
	err := g.scrubSegments(step)
	if err == nil {
		err = g.scrubRows(step)
	}
	if err == nil {
		err = g.scrubChain(step)
	}
	return g.notice(err)
}

func (g *Group) scrubSegments(step func() error) error {
	row, err := g.storedRow(stateKey)
	if err != nil {
		return err
	}
	state, err := decodeState([]byte(row))
	if err != nil {
		return err
	}
	var damage error
	for i, col := range g.columns {
		for number, segment := range state.columns[i].Segments {
			err := col.Check(number, segment, step)
			if errors.Is(err, ErrDamaged) {
				damage = errors.Join(damage, err)
			} else if err != nil {
				return errors.Join(damage, err)
			}
		}
	}
	return damage
}

func (g *Group) scrubRows(step func() error) error {
	rows, err := g.cursor()
	if err != nil {
		return err
	}
	defer rows.Close()
	for n, ok := 0, rows.Seek(""); ok; n, ok = n+1, rows.Next() {
		if n%scrubRows == 0 {
			if err := step(); err != nil {
				return err
			}
		}
	}
	return rows.Err()
}

func (g *Group) scrubChain(step func() error) error {
	g.applyMu.Lock()
	upTo, want := g.applied.Stamp, g.chain.sum
	g.applyMu.Unlock()
	got, err := g.replay(Hash{}, Range{UpTo: upTo}, step, func(block hlc.Timestamp, before Hash) error {
		kept, err := g.chainBefore(block)
		if err == nil && kept != before {
			return codec.Damaged("the history before %v does not match its hash chain", block)
		}
		return err
	})
	if err == nil && got != want {
		return codec.Damaged("the history up to %v does not match its hash chain", upTo)
	}
	return err
}
