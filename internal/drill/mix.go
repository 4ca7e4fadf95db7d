package drill

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/drill/check"
	"github.com/harbor-mutual/recant/internal/drill/policy"
)

// The Harbor mix.
const (
	chunkRecords = 500
	staffChanges = 0.05 // their part of all changes
	staffReads   = 10
	// thinkTime runs from a person's first read to when the save is due.
	thinkTime = 100 * time.Millisecond
	// hotKeyOdds: one key in this many gets half of the staff's traffic.
	hotKeyOdds = 100
	// These parts of all changes are also built on one to four records, or on a rate table.
	readRecordsShare, readTableShare = 0.15, 0.15
	// Work that could not start within maxLateness is dropped, which fails a gate.
	maxLateness = 2 * time.Second
	// leastBadOdds is how often the mix meets a bad record while the damage spreads. It is the standard profile's.
	leastBadOdds = 0.3
)

// mix is the traffic of staff and jobs, the bad job among them.
type mix struct {
	*Options
	cluster     *cluster
	staff, jobs *session
	spread      *spread
	meters      *meters
	streams     atomic.Uint64

	mu      sync.Mutex
	cursors [jobCount]check.Key
	badTodo []check.Key // what the bad job has yet to start on
	badKeys []check.Key // all that it rewrites; set before any is done
	badRun  string
	badDone atomic.Int64
}

// newMix returns a mix with each job at a random record. It needs a cluster, sessions and meters before it starts.
func newMix(o *Options) *mix {
	m := &mix{Options: o, spread: newSpread(o.Records+rateTables, o.BadChanges)}
	r := m.random()
	for job := range m.cursors {
		m.cursors[job] = m.anyKey(r)
	}
	return m
}

// random returns a source of its own to each caller.
func (m *mix) random() *rand.Rand {
	seeder := rand.NewPCG(m.Seed, m.streams.Add(1))
	return rand.New(rand.NewPCG(seeder.Uint64(), seeder.Uint64()))
}

// Each person and each job works in one part, so an audit of one finds only that part's records.
func (m *mix) anyStaff(r *rand.Rand) check.Actor {
	return firstStaff + check.Actor(m.pickOwn(staffCount, r))
}

func (m *mix) anyJob(r *rand.Rand) int { return m.pickOwn(jobCount, r) }

// steer sometimes returns a bad record in place of k, while q has room. Where few records are bad,
// chance alone takes many minutes to use up the quotas, and no job's cursor may ever come near them.
func (m *mix) steer(k check.Key, q *quota, r *rand.Rand) check.Key {
	if m.badJobIsDone() && !q.spent() && r.Float64() < leastBadOdds-float64(m.BadChanges)/float64(m.Records) {
		return m.badKeys[r.IntN(len(m.badKeys))]
	}
	return k
}

func (m *mix) badJobIsDone() bool { return m.badDone.Load() == int64(m.BadChanges) }

func (m *mix) anyKey(r *rand.Rand) check.Key { return check.Key(r.IntN(m.Records)) }

func (m *mix) staffKey(r *rand.Rand) check.Key {
	if r.IntN(2) == 0 {
		return m.anyKey(r)
	}
	const prime = 4_294_967_291 // scatters the hot keys, and never maps two to one
	return check.Key((r.Uint64N(uint64(m.Records/hotKeyOdds))*prime + m.Seed%prime) % uint64(m.Records))
}

// sources picks what else an edit of k is built on.
func (m *mix) sources(k check.Key, r *rand.Rand, pick func(*rand.Rand) check.Key) (keys []check.Key) {
	switch u := r.Float64(); {
	case u < readRecordsShare:
		for n := 1 + r.IntN(4); len(keys) < n; {
			if source := m.steer(pick(r), &m.spread.derived, r); source != k && !slices.Contains(keys, source) && m.spread.mayBuild(k, source) {
				keys = append(keys, source)
			}
		}
	case u < readRecordsShare+readTableShare:
		keys = append(keys, check.Key(m.Records+r.IntN(rateTables)))
	}
	return keys
}

// buildOn declares a read. It asks the spread again, as the source may have gone bad since it was picked.
func (m *mix) buildOn(e *edit, source check.Ref) {
	if m.spread.mayBuild(e.base.Key, source.Key) {
		e.reads = append(e.reads, source)
	}
}

// visit is one person's work: ten reads, the last of the record to change, and a save.
func (m *mix) visit(ctx context.Context, due time.Time) error {
	ctx, cancel := m.cluster.allow(ctx, patience)
	defer cancel()
	r := m.random()
	target := m.steer(m.staffKey(r), &m.spread.staff, r)
	for !m.spread.mayWrite(target, &m.spread.staff) {
		target = m.staffKey(r)
	}
	keys := m.sources(target, r, m.staffKey)
	sourceCount := len(keys)
	for len(keys) < staffReads-1 {
		keys = append(keys, m.staffKey(r))
	}

	e := edit{base: check.Ref{Key: target}, patch: policy.Edit(r.Uint32())}
	readDue := due
	for i, k := range append(keys, target) {
		ref, err := m.staff.get(ctx, k)
		if err != nil {
			return err
		}
		readDue = m.meters.staffReads.add(readDue)
		if i < sourceCount {
			m.buildOn(&e, ref)
		} else if i == staffReads-1 {
			e.base = ref
		}
	}
	saveDue := due.Add(thinkTime)
	if think := time.Until(saveDue); think > 0 {
		time.Sleep(think)
		m.meters.lag.add(saveDue)
	}
	by := author{actor: m.anyStaff(r)}
	if err := m.staff.saveAll(ctx, by, []edit{e}); err != nil {
		return err
	}
	m.meters.staffSaves.add(saveDue)
	m.spread.saved(by.actor, target)
	m.meters.saved.Add(1)
	return nil
}

// startBadJob gives the bad job half of the jobs' turns until it has rewritten keys.
func (m *mix) startBadJob(keys []check.Key) {
	for _, k := range keys {
		m.spread.mark(k, markDoomed)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.badKeys, m.badTodo = keys, keys
}

// nextChunk picks a job and the records that it rewrites next.
func (m *mix) nextChunk(r *rand.Rand) (author, []check.Key) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := min(len(m.badTodo), chunkRecords); n > 0 && r.IntN(2) == 0 {
		keys := m.badTodo[:n]
		m.badTodo = m.badTodo[n:]
		for _, k := range keys {
			m.spread.mark(k, markBad|markBadUnsaved)
		}
		return author{badJob, m.badRun}, keys
	}
	job := m.anyJob(r)
	keys := make([]check.Key, 0, chunkRecords)
	cursor := &m.cursors[job]
	if detour := m.steer(*cursor, &m.spread.jobs, r); detour != *cursor {
		cursor = &detour // for one turn, so that the jobs stay spread over all records
	}
	for ; len(keys) < chunkRecords; *cursor = (*cursor + 1) % check.Key(m.Records) {
		if m.spread.mayWrite(*cursor, &m.spread.jobs) {
			keys = append(keys, *cursor)
		}
	}
	return author{actor: firstJob + check.Actor(job)}, keys
}

// recentKeys returns a job and count keys from just behind its cursor.
func (m *mix) recentKeys(r *rand.Rand, count int) (check.Actor, []check.Key) {
	job := m.anyJob(r)
	m.mu.Lock()
	defer m.mu.Unlock()
	return firstJob + check.Actor(job), keyRange(max(0, int(m.cursors[job])-count), count)
}

// chunk is one turn of a job: it reads some records and what else their edits need, and rewrites them.
func (m *mix) chunk(ctx context.Context, r *rand.Rand) error {
	ctx, cancel := m.cluster.allow(ctx, patience)
	defer cancel()
	by, keys := m.nextChunk(r)
	sources := make([][]check.Key, len(keys))
	for i, k := range keys {
		sources[i] = m.sources(k, r, m.anyKey)
	}
	others := slices.Concat(sources...)
	slices.Sort(others)
	others = slices.Compact(others)
	otherRefs, err := m.jobs.getMany(ctx, others)
	if err != nil {
		return err
	}
	bases, err := m.jobs.getMany(ctx, keys)
	if err != nil {
		return err
	}
	edits := make([]edit, len(keys))
	for i, base := range bases {
		edits[i] = edit{base: base, patch: policy.Edit(r.Uint32())}
		for _, source := range sources[i] {
			at, _ := slices.BinarySearch(others, source)
			m.buildOn(&edits[i], otherRefs[at])
		}
	}
	saved, err := m.saveChunk(ctx, by, edits)
	if err != nil {
		return err
	}
	m.spread.saved(by.actor, keys...)
	m.meters.saved.Add(int64(saved))
	m.meters.offered.Add(int64(saved - chunkRecords)) // a chunk may be short
	if by.actor == badJob {
		m.badDone.Add(int64(saved))
	}
	return nil
}

// saveChunk saves a job's edits, and returns how many. Before each attempt it asks the spread
// again, as the bad job may have reached a record since it was picked.
func (m *mix) saveChunk(ctx context.Context, by author, edits []edit) (saved int, _ error) {
	refused := func(e edit) bool { return by.actor != badJob && !m.spread.mayWrite(e.base.Key, &m.spread.jobs) }
	for edits = slices.DeleteFunc(edits, refused); len(edits) > 0; {
		again, err := m.jobs.attempt(ctx, by, edits)
		if err != nil {
			return 0, err
		}
		saved += len(edits) - len(again)
		edits = slices.DeleteFunc(again, refused)
	}
	return saved, nil
}
