package store

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/cpu"
	"github.com/harbor-mutual/recant/internal/store/kv"
	"github.com/harbor-mutual/recant/internal/store/live"
)

const (
	// A part is rewritten once less than this share of its kits is wanted, or sooner while the history is short. By arithmetic, edits of random
	// keys then write each kit 1.7 times, and the files are 1.5 times their least size.
	busyShare = 0.4
	// Kits that leave out large copies have that room for garbage. Each is then written 1.3 times, and the files are 1.85 times their least size.
	leanShare = 0.25
	// A quiet group has time for a tighter fit.
	quietShare = 0.9
	// A sweep of a busy group rests for sweepRest times as long as it has worked, after each sweepBurst.
	sweepBurst = time.Millisecond
	sweepRest  = 2
)

// sweeper is what sweepIfDue remembers.
type sweeper struct {
	// No sweep starts before notBefore, nor one for a busy group's gaps before nextFill.
	notBefore, nextFill time.Time
	// tidy is the hash chain at which the group was last swept while quiet.
	tidy Hash
	// untidyBytes is what follow had added between that and the last sweep.
	untidyBytes int64
	// A sweep lists every head, which in a large group takes seconds. heads is how many the last one found. If it could not
	// afford their kits, no other asks before the group has askAgainAt spare bytes.
	heads, askAgainAt int64
}

// sweepIfDue sweeps if there are gaps to fill, garbage to collect or bad parts to replace.
func (g *Group) sweepIfDue() error {
	l, settle, now := &g.live, g.store.opts.SettleTime, time.Now()
	if l.notBefore.IsZero() { // a node that has just started has other work
		l.notBefore = now.Add(settle / quietDivisor)
	}
	if !g.canTend() || now.Before(l.notBefore) || !l.following.try() {
		return nil
	}
	quiet, chain, next, inherited := g.quiet(), l.chain, l.next, l.inherited(settle)
	l.following.give()

	floor, durable := g.Floor(), g.Durable().Stamp
	plan := sweep{span: Range{floor, durable}, share: busyShare, thrifty: !g.eager()}
	if !plan.thrifty {
		settle /= quietDivisor
	}
	if !plan.thrifty && !quiet {
		plan.fillAfter = inherited
	}
	if copyLimitOf(g) != anyCopy {
		plan.share = leanShare
	}
	if plan.fillUpTo = g.Applied().Stamp; plan.fillUpTo > hlc.Timestamp(settle) {
		plan.fillUpTo -= hlc.Timestamp(settle)
	} else {
		plan.fillUpTo = 0
	}
	if quiet {
		plan.fillUpTo, plan.share = next, quietShare
	}
	if first, err := g.columns[metaColumn].BlockOf(0); !g.store.hasRoom() || !quiet && g.store.opts.Strained() || err == nil && plan.fillUpTo < first {
		plan.fillUpTo = 0
	}
	if spare := g.spareBytes(); plan.thrifty && spare < l.askAgainAt && l.files.Bytes() <= spare { // or a former leader's garbage would stay
		plan.fillUpTo = 0
	}
	parts := l.files.Parts()
	gaps := slices.ContainsFunc(plan.pieces(parts), func(p piece) bool { return p.gap })
	grown := l.followed.Load() > max(l.files.Bytes()/sweepDivisor, g.partBytes(), l.heads*sweepHeadBytes)
	loose := quiet && chain != l.tidy && l.untidyBytes+l.followed.Load() > l.files.Bytes()/10
	bad := slices.IndexFunc(parts, func(p live.Part) bool { return p.Bad })
	g.noteBadParts()

	var err error
	switch step := g.pacer(quiet); {
	case bad >= 0 && parts[bad].After < floor:
		err = g.raiseFloor(floor, step)
	case bad >= 0 || grown || loose || gaps && (quiet && chain != l.tidy || now.After(l.nextFill)):
		if l.nextFill = now.Add(settle / 2); quiet && next <= durable {
			l.tidy, l.untidyBytes = chain, 0
		} else {
			l.untidyBytes += l.followed.Load()
		}
		err = g.sweepHeads(plan, step)
	default:
		return nil
	}
	if err != nil || quiet {
		l.notBefore = time.Now().Add(g.store.opts.SettleTime / quietDivisor)
	}
	return err
}

// inherited returns the time up to which a busy leader leaves its gaps for now. To fill one costs as many reads as it
// will spare, just when the node has more to do, and most groups go back to their own leader within minutes. See journal/new-leaders.md.
func (f *follower) inherited(settle time.Duration) hlc.Timestamp {
	switch {
	case f.eagerSince.IsZero():
		return hlc.Max
	case time.Since(f.eagerSince) < settle:
		return f.eagerFrom
	}
	return 0
}

// pacer returns a sweep's step.
func (g *Group) pacer(quiet bool) func() error {
	began := time.Now()
	return func() error {
		rest := time.Duration(0)
		if worked := time.Since(began); worked >= sweepBurst {
			if rest = sweepRest * min(worked, 4*sweepBurst); quiet {
				rest /= 4
			}
			time.Sleep(rest)
			began = time.Now()
		}
		cpu.AwaitIdle()
		select {
		case <-g.store.closing:
			return errInterrupted
		default:
			return nil
		}
	}
}

// sweep is one pass over a range of the live state.
type sweep struct {
	// Parts that are not wholly within span are left alone, and so is what gaps have outside fillAfter and fillUpTo.
	span                Range
	fillAfter, fillUpTo hlc.Timestamp
	// thrifty leaves all the gaps, unless the group affords kits for its heads.
	thrifty bool
	// wanted is the versions to keep, in order.
	wanted []hlc.Timestamp
	// A part is rewritten if it is bad, if less than share of its kits is wanted, or if it lacks a wanted one.
	share float64
	lacks func(Range) bool
	// No new part lies across cut.
	cut hlc.Timestamp
	// bases and mayNameCopies are kitBatch's.
	bases         []hlc.Timestamp
	mayNameCopies bool
}

// piece is a part, or a gap.
type piece struct {
	live.Part
	gap bool
}

func (s *sweep) pieces(parts []live.Part) (pieces []piece) {
	at := s.span.After
	addGap := func(upTo hlc.Timestamp) {
		if gap := (live.Part{After: max(at, s.fillAfter), UpTo: min(upTo, s.fillUpTo, s.span.UpTo)}); gap.UpTo > gap.After {
			pieces = append(pieces, piece{gap, true})
		}
	}
	for _, p := range parts {
		if addGap(p.After); p.After >= s.span.After && p.UpTo <= s.span.UpTo {
			pieces = append(pieces, piece{Part: p})
		}
		at = max(at, p.UpTo)
	}
	addGap(hlc.Max)
	return pieces
}

func within(versions []hlc.Timestamp, span Range) []hlc.Timestamp {
	from, _ := slices.BinarySearch(versions, span.After+1)
	to, _ := slices.BinarySearch(versions, span.UpTo+1)
	return versions[from:to]
}

// runs returns the ranges to rewrite. Small neighbours are joined, so that the files stay few.
func (s *sweep) runs(parts []live.Part, small int64) (runs []Range) {
	var run Range
	joined, due := 0, false
	end := func() {
		if due || joined > 1 {
			runs = append(runs, run)
		}
		joined, due = 0, false
	}
	for _, p := range s.pieces(parts) {
		span := Range{p.After, p.UpTo}
		needs := p.gap || p.Bad || p.Records > 0 && s.wantedShare(p.Part) < s.share || s.lacks != nil && s.lacks(span)
		if span.After != run.UpTo || !needs && p.Bytes >= small {
			end()
		}
		if needs || p.Bytes < small {
			if joined == 0 {
				run.After = span.After
			}
			run.UpTo, joined, due = span.UpTo, joined+1, due || needs
		}
	}
	end()
	return runs
}

// claim keeps follow above a time, and returns the parts, which are then all finished.
func (g *Group) claim(upTo hlc.Timestamp) ([]live.Part, error) {
	l := &g.live
	l.following.take()
	defer l.following.give()
	err := g.finishTip()
	l.next = max(l.next, upTo)
	return l.files.Parts(), err
}

// sweepHeads carries out a plan whose span is durable, and keeps the heads.
func (g *Group) sweepHeads(plan sweep, step func() error) error {
	step = g.interruptible(step)
	defer g.releaseIndexes()
	g.live.followed.Store(0)
	parts, err := g.claim(min(plan.fillUpTo, plan.span.UpTo))
	if err != nil {
		return err
	}
	if plan.wanted, err = g.storedHeads(step); err != nil {
		return err
	}
	slices.Sort(plan.wanted)
	plan.wanted, plan.mayNameCopies = g.withoutReplaced(plan.wanted), true
	if g.live.heads = int64(len(plan.wanted)); plan.thrifty {
		need, err := g.bytesOfKits(within(plan.wanted, plan.span))
		if err != nil {
			return err
		}
		if spare := g.spareBytes(); need > spare {
			plan.fillUpTo, g.live.askAgainAt = 0, min(need, 2*spare) // values may shrink
		}
	}
	for _, p := range plan.pieces(parts) {
		if p.gap {
			plan.bases = append(plan.bases, p.After)
		}
	}
	plan.tighten(parts, max(g.spareBytes(), bytesLeftInHistory(g, plan.wanted)))
	return g.rewrite(&plan, parts, step)
}

func (g *Group) interruptible(step func() error) func() error {
	return func() error {
		if g.live.interrupts.Load() > 0 {
			return errInterrupted
		}
		return step()
	}
}

// storedHeads returns every key's head as of a checkpoint, which is at least as new as Durable was before.
func (g *Group) storedHeads(step func() error) (heads []hlc.Timestamp, err error) {
	rows, err := g.cursor()
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	return headsIn(rows, step)
}

func headsIn(rows *kv.Cursor, step func() error) ([]hlc.Timestamp, error) {
	heads, err := collectInSteps(func(yield func(hlc.Timestamp) bool) {
		for ok := rows.Seek(headPrefix); ok && strings.HasPrefix(rows.Key, headPrefix) && yield(versionOf(rows.Value)); {
			ok = rows.Next()
		}
	}, step)
	return heads, cmp.Or(err, rows.Err())
}

func (g *Group) rewrite(plan *sweep, parts []live.Part, step func() error) error {
	for _, run := range plan.runs(parts, g.partBytes()/4) {
		for run.After < run.UpTo {
			span := run
			if span.After < plan.cut {
				span.UpTo = min(span.UpTo, plan.cut)
			}
			var err error
			if run.After, err = g.writePart(span, plan, step); err != nil {
				return err
			}
		}
	}
	return nil
}

// writePart replaces the start of a range with one part, which has the kits that a plan wants there. It
// returns where the part ends.
func (g *Group) writePart(span Range, plan *sweep, step func() error) (hlc.Timestamp, error) {
	found := kitBatch{bases: plan.bases, mayNameCopies: plan.mayNameCopies}
	return g.fillPart(span, within(plan.wanted, span), func(part *live.Builder, versions []hlc.Timestamp) (int, error) {
		err := cmp.Or(step(), collectNextKits(g, versions, &found), found.each(part.Add))
		return len(found.versions), err
	})
}

// fillPart is writePart, in which addSome adds the kits of the first few of the versions that are left.
func (g *Group) fillPart(span Range, versions []hlc.Timestamp, addSome func(*live.Builder, []hlc.Timestamp) (int, error)) (hlc.Timestamp, error) {
	part, err := g.live.files.Build(span.After, g.store.outgrown.Load())
	if err != nil {
		return 0, err
	}
	for full := g.partBytes(); len(versions) > 0; {
		added, err := addSome(part, versions)
		if err != nil {
			part.Abandon()
			return 0, err
		}
		batch := versions[:added]
		if versions = versions[len(batch):]; len(versions) > 0 && part.Bytes() >= full {
			span.UpTo = batch[len(batch)-1]
			break
		}
	}
	return span.UpTo, part.Finish(span.UpTo, g.proof)
}
