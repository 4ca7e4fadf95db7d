package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/drill/check"
	"github.com/harbor-mutual/recant/internal/tools/drill/policy"
)

const (
	// sampledChanges is about how many of a long history's changes the log keeps, besides the tainted ones.
	sampledChanges = 1_000_000
	// staffTurnEvery gives the staff their part of the changes.
	staffTurnEvery = int(1 / staffChanges)
	// leastTurns spreads the staff's turns, and the bad job's, finely through a history.
	leastTurns = 20 * staffTurnEvery
)

// past writes what happened before the measured time, as fast as the cluster takes it. It knows each
// record's version, so it reads nothing, and its sessions claim the records that they edit, so it loses no race.
type past struct {
	*mix
	newest  []atomic.Uint64 // by key
	claimed []atomic.Bool
}

func newPast(m *mix) *past {
	return &past{mix: m, newest: make([]atomic.Uint64, m.Records+rateTables), claimed: make([]atomic.Bool, m.Records)}
}

// sampleEvery returns n, where the log keeps the whole history of one key in n.
func (o *Options) sampleEvery() int {
	if o.History == 0 {
		return 1
	}
	return (o.Records*(1+o.Age)+o.History)/sampledChanges + 2
}

// makePast loads the records, ages them and writes the history.
func (d *drill) makePast(ctx context.Context) error {
	p := newPast(d.mix)
	if d.History > 0 {
		d.log.Fold(badJob, d.sampleEvery())
		defer d.log.Unfold()
	}
	if err := d.load(ctx, p); err != nil {
		return err
	}
	var err error
	if d.loadedBytes, err = d.storedBytes(ctx); err != nil {
		return err
	}
	if err := d.age(ctx, p); err != nil {
		return fmt.Errorf("ageing the records: %w", err)
	}
	if err := d.writeHistory(ctx, p); err != nil {
		return fmt.Errorf("writing the history: %w", err)
	}
	d.pastEnd = d.log.Acknowledged()
	return nil
}

// age edits every record once in each of Age rounds, each in a random order.
func (d *drill) age(ctx context.Context, p *past) error {
	if d.Age == 0 {
		return nil
	}
	began, order := time.Now(), keyRange(0, d.Records)
	for round := range d.Age {
		p.random().Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		turns := slices.Collect(slices.Chunk(order, chunkRecords))
		err := d.inBulk(ctx, fmt.Sprintf("ageing, round %d of %d", round+1, d.Age), len(turns), func(ctx context.Context, i int) error {
			r := p.random()
			if isStaffTurn(i) {
				return p.edit(ctx, r, author{}, turns[i])
			}
			return p.edit(ctx, r, author{actor: firstJob + check.Actor(p.anyJob(r))}, turns[i])
		})
		if err != nil {
			return err
		}
	}
	if err := d.team.meet(ctx); err != nil {
		return err
	}
	d.report.AgeS = time.Since(began).Seconds()
	d.story.say("Edited each record %d times, in no order, in %.1f s", d.Age, d.report.AgeS)
	return nil
}

func isStaffTurn(turn int) bool { return turn%staffTurnEvery == staffTurnEvery-1 }

// writeHistory makes History changes, with the bad job's turns spread evenly among the others'. The
// damage grows in step with the bad job.
func (d *drill) writeHistory(ctx context.Context, p *past) error {
	if d.History == 0 {
		return nil
	}
	d.story.say("Writing a history of %s changes. All through it, %s rewrites %s records on %d shards",
		thousands(d.report.History), d.names.actors[badJob], thousands(d.report.BadChanges), d.report.BadShards)
	began, others := time.Now(), d.History-d.BadChanges
	size := max(chunkRecords, min(d.bulkSize(chunkRecords), others/leastTurns/chunkRecords*chunkRecords))
	badTurns := slices.Collect(slices.Chunk(d.badKeys, chunkRecords))
	turns := len(badTurns) + (others+size-1)/size
	p.doom(d.badKeys)
	p.spread.allow(0)
	err := d.inBulk(ctx, "writing history", turns, func(ctx context.Context, i int) error {
		badBefore := (i*len(badTurns) + turns - 1) / turns
		if ((i+1)*len(badTurns)+turns-1)/turns > badBefore {
			return p.badTurn(ctx, badTurns[badBefore])
		}
		p.spread.allow(min(float64(i+1)/float64(turns), float64(p.badDone.Load())/float64(d.BadChanges)))
		turn := i - badBefore
		return p.turn(ctx, isStaffTurn(turn), min(size, others-turn*size))
	})
	if err == nil {
		err = d.team.meet(ctx)
	}
	if err != nil {
		return err
	}
	p.spread.allow(1)
	d.report.HistoryS = time.Since(began).Seconds()
	d.story.say("Wrote it in %.1f s, %s changes a second", d.report.HistoryS, thousands(float64(d.report.History)/d.report.HistoryS))
	return nil
}

// badTurn rewrites keys once the turns that hold any of them are over. No other kind of turn waits while it holds a key.
func (p *past) badTurn(ctx context.Context, keys []check.Key) error {
	for _, k := range keys {
		if err := waitFor(ctx, func() bool { return !p.claimed[k].Swap(true) }); err != nil {
			return err
		}
		p.spread.mark(k, markBad|markBadUnsaved)
	}
	if err := p.edit(ctx, p.random(), author{badJob, p.badRun}, keys); err != nil {
		return err
	}
	p.badDone.Add(int64(len(keys)))
	return nil
}

// turn makes count changes in one call: jobs' chunks, each in key order, or one change each by as many people.
func (p *past) turn(ctx context.Context, byStaff bool, count int) error {
	r, s := p.random(), p.jobs
	if byStaff {
		s = p.staff
	}
	for count > 0 {
		var edits []edit
		// With few records, the other sessions may hold nearly all. So it does not wait for a full call.
		for left := count; left > 0; left -= chunkRecords {
			by, keys := p.claimChunk(r, byStaff, min(left, chunkRecords))
			edits = p.appendEdits(edits, r, by, keys)
		}
		if err := p.saveEdits(ctx, s, author{}, edits); err != nil {
			return err
		}
		count -= len(edits)
	}
	return nil
}

// claimChunk claims up to count keys for the staff, or for the job that it returns.
func (p *past) claimChunk(r *rand.Rand, byStaff bool, count int) (by check.Actor, keys []check.Key) {
	q, next := &p.spread.staff, func() check.Key { return p.staffKey(r) }
	if !byStaff {
		job := p.anyJob(r)
		by, q, next = firstJob+check.Actor(job), &p.spread.jobs, func() check.Key { return p.advance(job) }
	}
	for tries := 0; len(keys) < count && tries < 4*chunkRecords; tries++ {
		if k := next(); p.claim(k, q) {
			keys = append(keys, k)
		}
	}
	return by, keys
}

// advance moves a job's cursor past one record, and returns that record.
func (p *past) advance(job int) check.Key {
	p.mu.Lock()
	defer p.mu.Unlock()
	k := p.cursors[job]
	p.cursors[job] = (k + 1) % check.Key(p.Records)
	return k
}

func (p *past) claim(k check.Key, q *quota) bool {
	if p.claimed[k].Swap(true) {
		return false
	}
	allowed := p.spread.mayWrite(k, q)
	p.claimed[k].Store(allowed)
	return allowed
}

// edit saves an edit of each key. With no author, each is by another person.
func (p *past) edit(ctx context.Context, r *rand.Rand, by author, keys []check.Key) error {
	s := p.jobs
	if by == (author{}) {
		s = p.staff
	}
	return p.saveEdits(ctx, s, by, p.appendEdits(nil, r, by.actor, keys))
}

// appendEdits makes a job's edit of each key or, with no job, a different person's.
func (p *past) appendEdits(edits []edit, r *rand.Rand, job check.Actor, keys []check.Key) []edit {
	pick := p.anyKey
	if job == 0 {
		pick = p.staffKey
	}
	for _, k := range keys {
		e := edit{base: p.ref(k), patch: policy.Edit(r.Uint32()), actor: job}
		for _, source := range p.sources(k, r, pick) {
			p.buildOn(&e, p.ref(source))
		}
		if job == 0 {
			e.actor = p.anyStaff(r)
		}
		edits = append(edits, e)
	}
	return edits
}

// saveEdits saves the edits, and gives up any claim to their keys.
func (p *past) saveEdits(ctx context.Context, s *session, by author, edits []edit) error {
	// A client that had read these versions would carry them in its causal token.
	for _, c := range []*client.Client{p.cluster.staff, p.cluster.jobs} {
		c.Observe(client.Version(s.log.Acknowledged()))
	}
	if err := p.save(ctx, s, by, slices.Clone(edits)); err != nil {
		return err
	}
	p.spread.saved(by.actor, edits...)
	for _, e := range edits {
		p.claimed[e.base.Key].Store(false)
	}
	return nil
}

func (p *past) ref(k check.Key) check.Ref {
	return check.Ref{Key: k, Version: check.Version(p.newest[k].Load())}
}

// save sends edits that nothing races, and notes their versions once the log has them.
func (p *past) save(ctx context.Context, s *session, by author, edits []edit) error {
	ctx, cancel := p.cluster.allow(ctx, patience)
	defer cancel()
	saved, lost, err := s.save(ctx, by, edits)
	if err != nil {
		return err
	}
	if len(lost) > 0 {
		return fmt.Errorf("wrong answer: a save of %s was refused as a version mismatch, but nobody has replaced version %v",
			s.names.key(lost[0].base.Key), client.Version(lost[0].base.Version))
	}
	for _, w := range saved {
		p.newest[w.Key].Store(uint64(w.Version))
	}
	return nil
}
