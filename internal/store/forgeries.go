package store

// The live state and the index of reads are read in place of history, and only checksums guard them, which a forger can compute.
// So verify holds both against history, archived too.
//
// A reader takes nothing from a kit but records and skip pointers, each under its version. So a kit can change no answer if history
// bears out each of its claims, whatever it leaves out. Unlike the scrub, this check lets no kit speak for another.

import (
	"cmp"
	"errors"
	"hash/maphash"
	"io/fs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/index"
	"github.com/harbor-mutual/recant/recantpb"
)

// Forgeries are the versions about which a replica's derived files have said something untrue. Each is zero if there are none.
type Forgeries struct{ Live, Index Range }

// with widens a range, or a zero one, to hold another.
func (r Range) with(other Range) Range {
	if r.UpTo == 0 {
		return other
	}
	return Range{min(r.After, other.After), max(r.UpTo, other.UpTo)}
}

// FindForgeries compares a replica's live state and index of reads with its history. It deletes each file that differs or is bad,
// to be built again, but one that differs only once keep has taken all that has been found. It calls step between small pieces of work.
func FindForgeries(g *Group, keep func(Forgeries) error, step func() error) (found Forgeries, err error) {
	add := func(to *Range, forged Range) error {
		*to = to.with(forged)
		return keep(found)
	}
	kits := kitCheck{kitScrub: &kitScrub{group: g, span: Range{UpTo: hlc.Max}, seed: maphash.MakeSeed(), reader: g.borrowReader(), step: g.interruptible(step)}}
	defer kits.reader.giveBack()
	kits.forged = func(r Range) error { return add(&found.Live, r) }
	if err = kits.run(); err == nil {
		err = g.index.Check(func(r index.Range) error { return add(&found.Index, Range(r)) }, step)
	}
	if found != (Forgeries{}) {
		g.store.opts.Log.Error("derived files disagreed with history, and will be built again; answers from this node may have been wrong",
			"group", g.id, "live", found.Live, "index", found.Index)
	}
	return found, g.notice(err)
}

type kitCheck struct {
	*kitScrub
	forged func(Range) error
	// condemned says that the caches may have something from a file that is read no more.
	condemned bool
}

func (c *kitCheck) run() error {
	defer c.group.releaseIndexes()
	err := c.compareInOrder(c.collectClaims, c.confirm)
	if c.condemned {
		c.group.store.kits.forget()
		c.group.store.values.forget()
	}
	return err
}

// collectClaims keeps sweeps out, as one could move a kit from a file that is yet to be read into one that is not.
func (c *kitCheck) collectClaims() error {
	l := &c.group.live
	l.sweeping.take()
	defer l.sweeping.give()
	if err := c.finishParts(); err != nil {
		return err
	}
	err := c.eachKit(func(version hlc.Timestamp, encoded []byte) error {
		_, err := c.addClaims(version, encoded, version)
		return err
	})
	for _, p := range l.files.Parts() {
		if p.Bad && err == nil { // the pass has stopped at its first bad block, and a reader would not
			err = c.condemn(p.UpTo)
		}
	}
	return err
}

func (c *kitCheck) finishParts() error {
	g, l := c.group, &c.group.live
	l.following.take()
	defer l.following.give()
	if l.closed {
		return fs.ErrClosed
	}
	if !l.proven.Load() {
		g.prove()
	}
	if !l.proven.Load() {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "its live state is ahead of its history, and cannot be compared with that yet")
	}
	return g.finishTip()
}

func (c *kitCheck) condemn(version hlc.Timestamp) error {
	c.condemned = true
	return c.group.live.files.Condemn(version)
}

// confirm condemns the kits of those of some neighbouring claims that history does not bear out.
func (c *kitCheck) confirm(claims []claim) error {
	open := c.unconfirmed(claims)
	var versions [columnCount][]hlc.Timestamp
	for _, one := range open {
		versions[one.column()] = append(versions[one.column()], one.version())
	}
	for column, col := range c.group.columns {
		col.Prefetch(versions[column])
	}
	facts := map[claim]bool{}
	for _, one := range open {
		record, err := c.group.record(c.want[:0], one.column(), one.version())
		if c.want = record; err == nil {
			c.addFacts(facts, one.column(), one.version(), record)
		}
		if errors.Is(err, ErrNoVersion) || err == nil && !facts[one.fact()] {
			if err = c.forged(Range{one.by() - 1, one.by()}); err == nil {
				err = c.condemn(one.by())
			}
		}
		if err := cmp.Or(err, c.step()); err != nil {
			return err
		}
	}
	return nil
}
