package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/tools/drill/check"
	"github.com/harbor-mutual/recant/internal/tools/drill/policy"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	badShardsOf512 = 400
	// lateEdits are read before each rollback and saved after it.
	lateEdits = 20
	// racingShare is how much the spread's quotas grow over a run's duration, from the first undo on.
	racingShare = 0.1
	// maxKillTries bounds the rollbacks run in the hope of a kill that lands in the middle of one.
	maxKillTries = 7
	lookEvery    = 10 * time.Millisecond
)

// pickBadKeys returns the bad job's records: a run in key order, of those on a random 400 of 512 shards.
// The shards are the same in every part.
func (d *drill) pickBadKeys(shardCount uint32, r *rand.Rand) ([]check.Key, error) {
	rank, badShards := rand.New(rand.NewPCG(d.report.Seed, 0)).Perm(int(shardCount)), max(1, int(shardCount)*badShardsOf512/512)
	var keys []check.Key
	for i, first := 0, r.IntN(d.Records); i < d.Records && len(keys) < d.BadChanges; i++ {
		if k := check.Key((first + i) % d.Records); rank[recantpb.ShardOf(d.names.key(k), shardCount)] < badShards {
			keys = append(keys, k)
		}
	}
	if len(keys) < d.BadChanges {
		return nil, fmt.Errorf("only %d records are on the bad job's %d shards: ask for fewer bad changes", len(keys), badShards)
	}
	d.report.BadShards = badShards
	return keys, nil
}

// badDay runs the bad job and the undo amid the mix, and returns when the measured time is over.
func (d *drill) badDay(c *crew) error {
	if d.History == 0 {
		d.story.say("%s starts to rewrite %s records on %d shards", d.names.actors[badJob], thousands(d.report.BadChanges), d.report.BadShards)
		d.mix.startBadJob(d.badKeys)
		if err := waitFor(c.ctx, d.mix.badJobIsDone); err != nil {
			return err
		}
		d.story.say("It is done. Nobody has noticed, and others build on its values")
	}
	if err := waitFor(c.ctx, d.mix.spread.reached); err != nil {
		return err
	}
	d.figures.RewrittenByJobs, d.figures.RewrittenByStaff = int(d.mix.spread.jobs.used.Load()), int(d.mix.spread.staff.used.Load())
	c.Go(func() { // so that edits keep racing the undo
		for from := time.Now(); sleep(c.open, lookEvery) == nil; {
			d.mix.spread.allow(1 + racingShare*min(1, float64(time.Since(from))/float64(d.Duration)))
		}
	})
	if err := d.undoUntilFilled(c.ctx); err != nil {
		return err
	}
	if last := d.undos[len(d.undos)-1]; d.Resolve && !last.Cancelled {
		if err := d.mergeAll(c.ctx, last); err != nil {
			return err
		}
	}
	return sleep(c.ctx, d.Duration-time.Since(d.start))
}

func waitFor(ctx context.Context, done func() bool) error {
	for !done() {
		if err := sleep(ctx, lookEvery); err != nil {
			return err
		}
	}
	return nil
}

// undoUntilFilled undoes the bad job. While rollbacks fill too little of the run, or the fault has
// yet to land, it undoes that undo and undoes the bad job again, with the pauses spread evenly.
func (d *drill) undoUntilFilled(ctx context.Context) error {
	var filled time.Duration
	for {
		var of *undo
		if len(d.undos)%2 == 1 {
			of = d.undos[len(d.undos)-1]
		}
		u, err := d.undoOnce(ctx, of)
		if err != nil {
			return err
		}
		if d.undos, filled = append(d.undos, u), filled+u.took(); u.Cancelled {
			return nil
		}
		if d.faultIsDue() && len(d.undos) == maxKillTries {
			return fmt.Errorf("each of %d rollbacks was over before the kill landed: ask for more bad changes", maxKillTries)
		}

		// All parts go by the lead's clock, so that they decide alike.
		elapsed, err := told(ctx, d.team, func() (time.Duration, error) { return time.Since(d.start), nil })
		if err != nil {
			return err
		}
		owed := time.Duration(d.UndoShare*float64(max(d.Duration, elapsed))) - filled
		if owed <= 0 && of == nil && !d.faultIsDue() {
			return nil
		}
		if spare := d.Duration - elapsed - owed - u.took(); owed > 0 {
			if err := sleep(ctx, spare/(owed/u.took()+2)); err != nil {
				return err
			}
		}
	}
}

// undoOnce runs one rollback, with the late edits around it and the fault in it, if one is due.
func (d *drill) undoOnce(ctx context.Context, of *undo) (u *undo, err error) {
	late, err := d.readForLateEdits(ctx)
	if err != nil {
		return nil, err
	}
	if err := d.team.meet(ctx); err != nil {
		return nil, err
	}
	if d.faultIsDue() {
		u, err = d.withFault(ctx, of)
	} else {
		u, err = d.rollBack(ctx, of)
	}
	if err != nil {
		return nil, err
	}

	var saves errgroup.Group
	r := d.mix.random()
	for _, e := range late {
		s, by := d.mix.people.next(), author{actor: d.mix.anyStaff(r)}
		saves.Go(func() error { return s.saveAll(ctx, by, []edit{e}) })
	}
	if len(d.undos) == 0 {
		d.story.say("%d people save edits built on what they read before the undo", len(late)*d.Parts)
	}
	return u, saves.Wait()
}

// readForLateEdits returns edits built on what tainted records hold now. Half are of a bad record itself,
// and will have to be sent again on top of its revert. The rest are of another, built on a bad record or on a derived one.
func (d *drill) readForLateEdits(ctx context.Context) ([]edit, error) {
	r := d.mix.random()
	var keys []check.Key
	for i := range lateEdits {
		source := d.badKeys[r.IntN(len(d.badKeys))]
		target := source
		if i%2 == 1 {
			target = d.mix.anyKey(r)
		}
		if i%4 == 3 {
			source = d.mix.spread.derivedFrom(source)
		}
		d.mix.spread.mark(target, markDerived)
		keys = append(keys, source, target)
	}
	refs, err := d.mix.people.next().getMany(ctx, keys)
	if err != nil {
		return nil, err
	}
	edits := make([]edit, lateEdits)
	for i := range edits {
		edits[i] = edit{base: refs[2*i+1], patch: policy.Edit(r.Uint32()), reads: []check.Ref{refs[2*i]}}
	}
	return edits, nil
}
