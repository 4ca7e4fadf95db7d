// Package workload drives a cluster as its users would, and records all that they send and get.
//
// It uses only public interfaces: HTTP and gRPC against every node, and the Go client. It needs a
// dialer and addresses, starts no process, and leaves no goroutine behind, so it also runs inside
// testing/synctest. Each run has keys and actors of its own, so the cluster need not be new.
package workload

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// repeatedWrites are sent again after a restore.
const repeatedWrites = 5000

// Node says where a node takes calls.
type Node struct {
	Name string
	// HTTP is a base URL. If it is empty, the node is called by gRPC alone.
	HTTP string
	// GRPC is host:port.
	GRPC string
}

// Config describes a run.
type Config struct {
	Nodes []Node
	// Members, if set, returns the nodes to call from now on, in a cluster that gains and loses some.
	Members func() []Node
	// Token has every role.
	Token string
	// TLS is nil for plain connections.
	TLS *tls.Config
	// Dial is nil for TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	Seed uint64
	Mix  Mix

	// Faults runs beside the traffic, which stops when it returns. By then it must have healed the
	// cluster. It returns the windows in which the promises about time and availability apply.
	Faults func(ctx context.Context) []history.Window
	// Restore, if set, is called once the traffic has stopped. It backs the cluster up, and puts a restored one
	// in its place. The traffic and Faults then run again, and both runs are judged as one history.
	Restore func(ctx context.Context) (Successor, error)
	// Loses says that Faults first ends with the loss of most disks, and that Restore recovers from that. Until
	// then there are no rollbacks, suspensions or guards, since the checks do not follow those through a gap.
	Loses bool
	// OnStep, if set, is told of each step of a rollback or an audit just before it is taken.
	OnStep func(Step)
	// Patience is how long a healed cluster may take to answer, or to finish a rollback.
	Patience time.Duration
	// ClockTolerance is copied to the history.
	ClockTolerance time.Duration
}

// Successor is the cluster in which a run goes on.
type Successor struct {
	Nodes []Node
	Token string
	// Recovery is set, with its times, if writes may have been lost.
	Recovery *history.Recovery
}

// Mix sizes the traffic. Each caller rests for a random time of up to twice its pause.
type Mix struct {
	// Staff read and save single records: HotKeys of their own, and those being rolled back.
	Staff      int
	StaffPause time.Duration
	HotKeys    int
	// Auditors take snapshots, scans and audits.
	Auditors     int
	AuditorPause time.Duration
	// Clerks total scans, and declare them by their read sets.
	Clerks     int
	ClerkPause time.Duration
	// Browsers read many of the staff's records in one call. As many others read single ones from followers.
	Browsers     int
	BrowserPause time.Duration
	// Operators suspend an actor and lift that in turn, with attempts that come late.
	Operators     int
	OperatorPause time.Duration
	// Wardens change a guard, at the operators' pace, and see what it lets through.
	Wardens int
	// Insurers play a day with a bad job, undo that and replay, at the same pace.
	Insurers int
	// Jobs read JobBatch of the JobKeys records in key order, and write them back conditionally.
	Jobs              int
	JobPause          time.Duration
	JobBatch, JobKeys int
	// JobValueBytes is about the size of a job's record.
	JobValueBytes int
	// Flood is how many more batches are kept in flight now and then, for long enough to be refused.
	Flood int
	// A story is a bad job on StoryKeys new records, and its rollback. Zero means no stories.
	StoryKeys  int
	StoryPause time.Duration
	// Resolves has most stories go on to settle their conflicts, singly and in bulk.
	Resolves bool
	// Tellers change the staff's records in transactions. With any, jobs and stories write in transactions too.
	Tellers     int
	TellerPause time.Duration
	// Seekers make lookups. With any, clerks declare lookups too, and indexes come and go.
	Seekers     int
	SeekerPause time.Duration
	// Repairs has stories also settle conflicts by writes with `resolves`. It needs Resolves.
	Repairs bool
	// WideRepairs has every repair also write, check or read a sound record that nobody else changes. Without it, few such commit.
	WideRepairs bool
	// ProbeEvery is how often every group is written to, to time a failover. Zero means never.
	ProbeEvery time.Duration
}

// Light is a few hundred calls a second, for a simulation.
func Light() Mix {
	return Mix{
		Staff: 6, StaffPause: 60 * time.Millisecond, HotKeys: 6,
		Auditors: 2, AuditorPause: 200 * time.Millisecond,
		Clerks: 2, ClerkPause: 200 * time.Millisecond,
		Browsers: 2, BrowserPause: 60 * time.Millisecond,
		Operators: 1, Wardens: 1, Insurers: 1, OperatorPause: 200 * time.Millisecond,
		Jobs: 1, JobPause: 500 * time.Millisecond, JobBatch: 20, JobKeys: 100, JobValueBytes: 300,
		StoryKeys: 40, StoryPause: 200 * time.Millisecond,
	}
}

// Heavy is thousands of changes a second, most of them in jobs' batches, as in the drill.
func Heavy() Mix {
	return Mix{
		Staff: 16, StaffPause: 30 * time.Millisecond, HotKeys: 16,
		Auditors: 3, AuditorPause: 150 * time.Millisecond,
		Clerks: 3, ClerkPause: 150 * time.Millisecond,
		Browsers: 3, BrowserPause: 30 * time.Millisecond,
		Operators: 2, Wardens: 1, Insurers: 1, OperatorPause: 150 * time.Millisecond,
		Jobs: 3, JobPause: 400 * time.Millisecond, JobBatch: 500, JobKeys: 20_000, JobValueBytes: 1000,
		StoryKeys: 2000, StoryPause: 300 * time.Millisecond, Resolves: true,
		ProbeEvery: 50 * time.Millisecond,
	}
}

// WithTransactions adds transactions, lookups and repairs to a mix, in proportion.
func (m Mix) WithTransactions() Mix {
	m.Tellers, m.TellerPause = (m.Staff+1)/2, m.StaffPause
	m.Seekers, m.SeekerPause = m.Auditors, m.AuditorPause
	m.Resolves, m.Repairs = true, true
	return m
}

// Step is a point in a rollback or an audit at which a fault can be aimed.
type Step struct {
	// Name is one of Steps.
	Name string
	// Rollback is empty for an audit, and before a rollback has its ID.
	Rollback string
}

// The steps.
const (
	StepCreate    = "create"
	StepPlanning  = "planning"
	StepStart     = "start"
	StepRunning   = "running"
	StepPause     = "pause"
	StepResume    = "resume"
	StepCancel    = "cancel"
	StepOutcomes  = "outcomes"
	StepConflicts = "conflicts"
	StepResolve   = "resolve"
	StepBulk      = "bulk resolve"
	StepFirstPage = "first audit page"
	StepNextPage  = "next audit page"
)

// Steps lists every step.
func Steps() []string {
	return []string{
		StepCreate, StepPlanning, StepStart, StepRunning, StepPause, StepResume, StepCancel,
		StepOutcomes, StepConflicts, StepResolve, StepBulk, StepFirstPage, StepNextPage,
	}
}

// run is the state that a run's callers share.
type run struct {
	Config
	doors atomic.Pointer[doorSet]
	// name makes the run's keys, actors and idempotency keys its own.
	name string

	seq, writes, callers atomic.Int64
	// acked is a version acknowledged lately, and highest the highest token or version seen.
	acked, highest atomic.Uint64
	story          atomic.Int64
	probeKeys      []string
	takesHedges    bool
	indexes        []*pb.CreateIndexRequest
	// loose has the calls that their callers do not wait for.
	loose sync.WaitGroup

	mu sync.Mutex
	h  *history.History
	// rollbackIDs has the rollbacks known so far.
	rollbackIDs []string
}

// Run sends traffic while cfg.Faults runs, then waits for every rollback and reads the whole
// history back. It fails only if it cannot begin: whatever goes wrong later is in the history.
func Run(ctx context.Context, cfg Config) (*history.History, error) {
	r := &run{Config: cfg, name: fmt.Sprintf("f%d-%x", cfg.Seed, time.Now().UnixMilli())}
	r.h = &history.History{Prefix: r.name + "/", ClockTolerance: cfg.ClockTolerance}
	porter := newPorter(r)
	defer func() { porter.close() }()
	if err := porter.open(ctx); err != nil {
		return nil, err
	}
	if err := r.learnGroups(ctx); err != nil {
		return nil, err
	}
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}

	var following feed
	err := r.sendTraffic(ctx, porter, &following)
	if err == nil && r.Restore != nil {
		porter.close()
		porter, following = newPorter(r), feed{} // the old cluster's token and cursors are refused
		if err = r.moveToRestored(ctx, porter); err != nil {
			r.h.Unsettled = err.Error()
			return r.h, nil
		}
		err = r.sendTraffic(ctx, porter, &following)
	}
	if err := errors.Join(err, r.newCaller(r.doors.Load().byNode[0]).settle(ctx, &following)); err != nil {
		r.h.Unsettled = err.Error()
	}
	return r.h, nil
}

// sendTraffic returns once Faults has, and every call has ended. It fails if a new member could not be reached.
func (r *run) sendTraffic(ctx context.Context, porter *porter, following *feed) (unreachable error) {
	traffic, stop := context.WithCancel(ctx)
	var callers sync.WaitGroup
	repeat := func(n int, pause time.Duration, act func(*caller, context.Context)) {
		for i := range n {
			c := r.newCaller(r.doors.Load().all[i%len(r.doors.Load().all)])
			callers.Go(func() {
				for c.rest(traffic, pause) {
					act(c, traffic)
				}
			})
		}
	}
	m := r.Mix
	if r.Loses && r.h.Recovery == nil {
		m.StoryKeys, m.Operators, m.Wardens, m.Insurers = 0, 0, 0, 0
	}
	repeat(m.Staff, m.StaffPause, (*caller).actAsStaff)
	repeat(m.Auditors, m.AuditorPause, (*caller).actAsAuditor)
	repeat(m.Jobs, m.JobPause, (*caller).actAsJob)
	repeat(min(m.Flood, 1), floodPause, (*caller).flood)
	repeat(min(m.StoryKeys, 1), m.StoryPause, (*caller).tellStory)
	repeat(1, m.AuditorPause, func(c *caller, ctx context.Context) {
		c.next.hasty = c.chance(70)
		_ = c.follow(ctx, following, c.pageSize()) // a failure is in the history, and the cursor stays
	})
	repeat(1, 250*time.Millisecond, (*caller).noteTerms)
	repeat(m.Clerks, m.ClerkPause, (*caller).actAsClerk)
	repeat(m.Browsers, m.BrowserPause, (*caller).actAsBrowser)
	repeat(m.Operators, m.OperatorPause, (*caller).actAsOperator)
	repeat(m.Wardens, m.OperatorPause, (*caller).actAsWarden)
	repeat(m.Insurers, m.OperatorPause, (*caller).actAsInsurer)
	repeat(m.Tellers, m.TellerPause, (*caller).actAsTeller)
	repeat(m.Seekers, m.SeekerPause, (*caller).actAsSeeker)
	repeat(min(m.Seekers, 1), m.SeekerPause, (*caller).actAsIndexer)
	if r.takesHedges {
		repeat(m.Browsers, m.BrowserPause, (*caller).actAsHedger)
	}
	if m.ProbeEvery > 0 {
		callers.Go(func() { r.probeOften(traffic) })
	}
	if r.Members != nil {
		callers.Go(func() { unreachable = porter.follow(traffic) })
	}
	windows := r.Faults(ctx)
	stop()
	callers.Wait()
	r.loose.Wait()
	r.h.Windows = append(r.h.Windows, windows...)
	return unreachable
}

// moveToRestored also sends the last keyed writes again, which the new cluster must know for repeats.
func (r *run) moveToRestored(ctx context.Context, porter *porter) error {
	next, err := r.Restore(ctx)
	if err != nil {
		return fmt.Errorf("restoring: %w", err)
	}
	r.Nodes, r.Token, r.h.Recovery = next.Nodes, next.Token, next.Recovery
	if err := porter.open(ctx); err != nil {
		return err
	}
	keyed := slices.DeleteFunc(slices.Clone(r.h.Writes), func(w *history.Write) bool { return w.Request.IdempotencyKey == nil })
	c := r.newCaller(r.doors.Load().byNode[0])
	var single []*history.Write
	for _, w := range keyed[max(0, len(keyed)-repeatedWrites):] {
		if w.Txn == nil && w.Request.Resolves == "" {
			single = append(single, w)
		} else if w == w.Together()[0] {
			c.attempt(ctx, w.Together())
		}
	}
	for batch := range slices.Chunk(single, 50) {
		c.attempt(ctx, batch)
	}
	return r.prepare(ctx)
}

// prepare makes the partition and the indexes that the mix needs.
func (r *run) prepare(ctx context.Context) error {
	if r.Mix.Tellers+r.Mix.Seekers == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	if r.Mix.Tellers > 0 && r.h.Partitions == nil {
		if err := r.newCaller(r.doors.Load().byNode[0]).partitionStories(ctx); err != nil {
			return fmt.Errorf("partitioning: %w", err)
		}
	}
	if r.Mix.Seekers > 0 {
		if err := r.newCaller(r.doors.Load().byNode[0]).buildIndexes(ctx); err != nil {
			return fmt.Errorf("building the indexes: %w", err)
		}
	}
	return nil
}

// learnGroups asks which shards fail over together, and finds a key in each group.
func (r *run) learnGroups(ctx context.Context) error {
	c := r.newCaller(r.doors.Load().byNode[0])
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	routes, _, err := insist(ctx, c, "routes", api.Routes, &pb.RoutesRequest{})
	if err != nil {
		return fmt.Errorf("asking for the routes: %w", err)
	}
	r.h.Shards = routes.Shards
	for _, g := range routes.Groups {
		r.h.FirstShards = append(r.h.FirstShards, g.FirstShard)
	}
	r.takesHedges = routes.TakesHedges
	r.probeKeys = make([]string, probeSets*len(routes.Groups))
	found := make([]int, len(routes.Groups))
	for i, left := 0, len(r.probeKeys); left > 0; i++ {
		key := r.key("probe", i)
		if g := r.h.GroupOf(key); found[g] < probeSets {
			r.probeKeys[found[g]*len(found)+g] = key
			found[g]++
			left--
		}
	}
	return nil
}

func (r *run) now() history.Moment { return history.Moment{Seq: r.seq.Add(1), At: time.Now()} }

// note changes the history.
func (r *run) note(change func(h *history.History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r.h)
}

func (r *run) step(name, rollback string) {
	if r.OnStep != nil {
		r.OnStep(Step{name, rollback})
	}
}

func (r *run) key(area string, i int) string { return fmt.Sprintf("%s%s/%06d", r.h.Prefix, area, i) }

func (r *run) actor(role string, i int) string { return fmt.Sprintf("%s-%s-%d", r.name, role, i) }

func (r *run) newCaller(d *door) *caller {
	id := r.callers.Add(1)
	random := rand.New(rand.NewPCG(r.Seed, uint64(id)))
	return &caller{run: r, id: int(id), Rand: random, door: d, carriesToken: random.IntN(2) == 0}
}
