package sim

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

const gapAccounts, gapBands, spoiledKeys = 24, 4, 120

// trade is the work amid which TestGapSeeds has its disasters, and what its callers were told.
type trade struct {
	*disasters
	deals []*deal
	// copied is what the follower of a feed has, heard the gaps that it has been told of, and cursor where it goes on.
	copied map[change.Ref]*recantpb.Change
	heard  map[cluster.Gap]bool
	cursor string
}

// deal is one request. Its changes have its name as their reason.
type deal struct {
	name string
	keys []string
	// send returns the commit time.
	send func(via *machine) (uint64, error)
	// commit is set if it was acknowledged, and refused if it was refused for good.
	commit  uint64
	refused bool
}

// everyPartition places all the keys of the work, as none is written under these prefixes before its declaration.
var everyPartition = recantpb.Partitions{"part0/", "part1/", "part2/"}

func commitOf(txn string, version uint64) hlc.Timestamp {
	if id, _ := change.ParseTxnID(txn); id.Commit != 0 {
		return id.Commit
	}
	return hlc.Timestamp(version)
}

func (t *trade) covers(gap cluster.Gap, key string, commit hlc.Timestamp) bool {
	return gap.Spans(commit) && gap.HasShard(everyPartition.ShardOf(key, t.layout.Shards))
}

// offer sends writes, and repeats them through other nodes while it has no final answer.
func (t *trade) offer(via func() *machine, writes ...*recantpb.Write) {
	d := &deal{}
	t.mu.Lock()
	d.name, t.deals = fmt.Sprint("deal ", len(t.deals)), append(t.deals, d)
	t.mu.Unlock()
	for _, w := range writes {
		d.keys = append(d.keys, w.Key)
	}
	d.send = func(via *machine) (uint64, error) {
		if len(writes) > 1 {
			reply, err := call(via, api.Transact, &recantpb.TransactRequest{Writes: writes, Reason: d.name, IdempotencyKey: []byte(d.name)})
			return uint64(commitOf(reply.GetTxn(), 0)), err
		}
		writes[0].Reason, writes[0].IdempotencyKey = d.name, []byte(d.name)
		reply, err := call(via, api.Write, &recantpb.WriteRequest{Writes: writes})
		if err != nil {
			return 0, err
		} else if refusal := reply.Results[0].Error; refusal != nil {
			return 0, refusal
		}
		return reply.Results[0].Version, nil
	}
	for try := 0; try < 3 && d.commit == 0 && !d.refused; try++ {
		var err error
		d.commit, err = d.send(via())
		d.refused = recantpb.CodeOf(err) == recantpb.Code_CODE_VERSION_MISMATCH || recantpb.CodeOf(err) == recantpb.Code_CODE_EXISTS
	}
}

// work has callers at every address edit, transact, look up and derive, and one follow a feed.
func (t *trade) work(round int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var callers sync.WaitGroup
	var addresses []*machine
	for _, m := range t.machines {
		addresses = append(addresses, &machine{world: &world{callers: t.callers, token: t.token}, host: m.host})
	}
	repeat := func(step func(rng *rand.Rand)) {
		rng := rand.New(rand.NewPCG(t.rng.Uint64(), 0))
		callers.Go(func() {
			for wait.Sleep(ctx, time.Duration(rng.IntN(300))*time.Millisecond) {
				step(rng)
			}
		})
	}
	for _, home := range addresses {
		// One call that hangs must not stop its caller's next.
		repeat(func(rng *rand.Rand) {
			own := rand.New(rand.NewPCG(rng.Uint64(), 0))
			callers.Go(func() { t.doBusiness(own, round, home, addresses) })
		})
	}
	repeat(func(rng *rand.Rand) { _, _ = t.follow(pick(rng, addresses...)) }) // it goes on once it can
	stop = func() { cancel(); callers.Wait() }
	t.t.Cleanup(stop)
	return stop
}

func (t *trade) doBusiness(rng *rand.Rand, round int, home *machine, addresses []*machine) {
	next := home
	via := func() (m *machine) {
		m, next = next, pick(rng, addresses...)
		return m
	}
	derived := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("total/", rng.Uint64()), Value: []byte("1")}
	var keys []string
	for _, i := range rng.Perm(gapAccounts)[:1+rng.IntN(3)] {
		keys = append(keys, fmt.Sprint("account/", i))
	}
	switch rng.IntN(7) {
	case 0:
		if page, err := call(home, api.Query, &recantpb.QueryRequest{Index: "bands", Equals: fmt.Append(nil, rng.IntN(gapBands))}); err == nil {
			derived.ReadSets = []string{page.ReadSet}
			t.offer(via, derived)
		}
		return
	case 1:
		if declare(home, everyPartition[round]) != nil {
			return
		}
		for i, customer := 0, rng.IntN(8); i < len(keys); i++ {
			keys[i] = fmt.Sprintf("%s{c%d}/%d", everyPartition[round], customer+i/2, i)
		}
	case 2, 3: // two callers may race for a seat, with no read that a cut-off leader would refuse
		t.offer(via, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("seat/", time.Now().UnixMilli()/500), Value: []byte("1")})
		return
	}
	found, err := call(home, api.Get, &recantpb.GetRequest{Keys: keys})
	if err != nil || slices.ContainsFunc(found.Records, func(r *recantpb.Record) bool { return r.Error != nil }) {
		return
	}
	var writes []*recantpb.Write
	for _, r := range found.Records {
		writes = append(writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: r.Key, IfVersion: r.Version, Value: fmt.Appendf(nil, `{"band":%d}`, rng.IntN(gapBands))})
	}
	if first := found.Records[0]; first.Version != 0 && rng.IntN(3) == 0 {
		derived.Reads, writes = []*recantpb.Ref{{Key: first.Key, Version: first.Version}}, []*recantpb.Write{derived}
	}
	t.offer(via, writes...)
}

// follow takes a page of the feed as docs/gaps.md says.
func (t *trade) follow(via *machine) (more bool, _ error) {
	page, err := call(via, api.Feed, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{Cursor: t.cursor, Limit: 200}})
	if err != nil {
		return false, err
	}
	for _, named := range page.Gaps {
		if gap := cluster.GapOf(named); !t.heard[gap] {
			t.heard[gap] = true
			maps.DeleteFunc(t.copied, func(_ change.Ref, c *recantpb.Change) bool { return t.covers(gap, c.Key, commitOf(c.Txn, c.Version)) })
			more = true
		}
	}
	for _, c := range page.Changes {
		t.copied[change.Ref{Key: c.Key, Version: hlc.Timestamp(c.Version)}] = c
	}
	t.cursor = page.Cursor
	return more || len(page.Changes) > 0, nil
}

// undoing is a bad run, and what its operator was told of its rollback.
type undoing struct {
	run, id string
	// cancelled is a time after that, if it was.
	cancelled uint64
}

// spoil has a run create records, alone or in pairs.
func (t *trade) spoil(round int) *undoing {
	u, size := &undoing{run: fmt.Sprint("bad", round)}, pick(t.rng, 2, spoiledKeys)
	var writes []*recantpb.Write
	for i := range spoiledKeys {
		writes = append(writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint(u.run, "/", i), Value: []byte("1"), Run: u.run})
	}
	for some := range slices.Chunk(writes, size) {
		if size == spoiledKeys {
			answer(t.scenario, api.Write, &recantpb.WriteRequest{Writes: some})
		} else {
			some[0].Run, some[1].Run = "", ""
			answer(t.scenario, api.Transact, &recantpb.TransactRequest{Writes: some, Run: u.run})
		}
	}
	return u
}

func (u *undoing) start(via *machine, cancelAfter time.Duration) {
	started, err := call(via, api.CreateRollback, undoOfRun(u.run))
	if u.id = started.GetId(); err == nil && cancelAfter > 0 {
		time.Sleep(cancelAfter)
		status, _ := call(via, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: u.id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL})
		if status.GetState() == recantpb.RollbackState_ROLLBACK_STATE_CANCELLED {
			u.cancelled = uint64(time.Now().Add(time.Second).UnixNano())
		}
	}
}
