package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/recovery/salvage"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/recantpb"
)

// TestGapSeeds loses majorities amid transactions, lookups, new partitions, splits, moves and a rollback, and holds the
// cluster to docs/gaps.md after each recovery. In the end the disks return with their salvages, and a backup is restored.
func TestGapSeeds(t *testing.T) {
	slow.Test(t)
	var seeds []uint64
	if *seedCount > 1 { // or else one is being replayed
		seeds = []uint64{4, 10, 33} // each has failed with a fix taken out, as journal/gaps.md tells
	}
	for i := range (*seedCount + 9) / 10 {
		seeds = append(seeds, *firstSeed+i)
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		fmt.Printf("seed %d: replay with GAP=1 internal/verify/sim/run.sh %d\n", seed, seed)
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runGapSeed(t, seed) })
	}
}

func runGapSeed(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed)
	rng := rand.New(rand.NewPCG(seed, 7))
	sh := randomShape(rng, seed)
	sh.replicas, sh.nodes, sh.groups = 3, 3+rng.IntN(3), 2+rng.IntN(3)
	simulate(t, sh, func(w *world) {
		w.logf("%+v", w.shape)
		d := &disasters{scenario: &scenario{world: w}, rng: rng, verdicts: map[string]int{}}
		tr := &trade{disasters: d, copied: map[change.Ref]*recantpb.Change{}, heard: map[cluster.Gap]bool{}}
		answer(d.scenario, api.CreateIndex, &recantpb.CreateIndexRequest{Name: "bands", Prefix: "account/", Field: "band"})
		for round := range 1 + rng.IntN(2) {
			undo := tr.spoil(round)
			stop := both(tr.work(round), tr.loseMajority(undo))
			token := d.recoverFrom(nil)
			stop()
			d.token = cmp.Or(token, d.token)
			d.settle()
			tr.requireFinishable(undo)
			tr.buildOnTheFeed()
			tr.review().requireAll()
			for _, m := range shuffled(rng, d.away) {
				d.bringBack(m)
			}
			tr.review().requireWholeSalvage()
		}
		before := tr.review()
		before.requireAll()
		taken, epoch := d.backUpVia(d.machines[0]), answer(d.scenario, api.Status, &recantpb.StatusRequest{}).Epoch
		d.restoreAll(taken, map[bool]int{true: rng.IntN(3) * len(taken.Groups)}[taken.Checkpoint.Ranges == nil])
		after := tr.review()
		own := cluster.Gap{Epoch: epoch + 1, LastShard: taken.Checkpoint.Shards - 1, After: taken.Cut()} // the restore's, which ends at the first start
		if len(after.gaps) > 0 {
			own.UpTo = after.gaps[len(after.gaps)-1].UpTo
		}
		if !maps.Equal(after.listed, before.listed) || len(after.changes) != len(before.changes) || !slices.Equal(after.gaps, append(slices.Clip(before.gaps), own)) {
			t.Fatalf("%d changes, the gaps %v and the conflicts %v are restored as %d, %v and %v", len(before.changes), before.gaps, before.listed, len(after.changes), after.gaps, after.listed)
		}
		after.requireLookups()
		t.Logf("%d requests, met %v, %.1f s, fingerprint %016x", len(tr.deals), d.verdicts, time.Since(w.began).Seconds(), fingerprint(w, &history.History{}))
	})
}

// loseMajority destroys two replicas of some group. The third may have been down or cut off, and a rollback starts at about that time.
func (t *trade) loseMajority(undo *undoing) (wait func()) {
	group := pick(t.rng, answer(t.scenario, api.Status, &recantpb.StatusRequest{}).Groups...)
	trio := shuffled(t.rng, holders(group, t.machines))
	if trio[1].name == group.Leader { // a leader's log is the likeliest to end in refused writes
		trio[0], trio[1] = trio[1], trio[0]
	}
	left, lost := trio[0], trio[1:3]
	t.pause(pick(t.rng, 200*time.Millisecond, 2*time.Second))
	if t.rng.IntN(3) == 0 {
		t.reshape()
	}
	comeBack := func() {}
	switch t.rng.IntN(4) {
	case 0:
		left.kill()
		comeBack = left.start
	case 1, 2:
		comeBack = both(left.kill, both(t.isolate(left), left.start)) // or what was sent to it would still arrive
	}
	t.pause(pick(t.rng, time.Second, 15*time.Second))
	var operator sync.WaitGroup
	via, step := &machine{world: &world{callers: t.callers, token: t.token}, host: lost[0].host}, 20*t.latency+10*t.syncTime
	cancelAfter := pick(t.rng, 0, 0, 1, step/4)
	operator.Go(func() { undo.start(via, cancelAfter) })
	t.pause(pick(t.rng, 2*step, 8*step, 2*time.Second))
	t.destroy(lost...)
	t.away = append(t.away, lost...)
	comeBack()
	return operator.Wait
}

// requireFinishable does what the manual says with a rollback that a recovery has met, after which none of the run may be left.
func (t *trade) requireFinishable(u *undoing) {
	status, err := call(t.machines[0], api.GetRollback, &recantpb.GetRollbackRequest{Id: cmp.Or(u.id, "rb-none")})
	if recantpb.CodeOf(err) != recantpb.Code_CODE_NOT_FOUND {
		t.must(err)
	}
	t.verdicts[strings.ToLower(status.GetState().String())]++
	if u.cancelled != 0 {
		since := answer(t.scenario, api.Audit, &recantpb.AuditRequest{Rollback: u.id, From: u.cancelled}).Changes
		if len(since) > 0 || status.GetState() == recantpb.RollbackState_ROLLBACK_STATE_RUNNING {
			t.t.Fatalf("a rollback that was cancelled has made %d reverts since, and is %v", len(since), status)
		}
	}
	switch status.GetState() {
	case recantpb.RollbackState_ROLLBACK_STATE_PAUSED:
		answer(t.scenario, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: u.id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_RESUME})
	case recantpb.RollbackState_ROLLBACK_STATE_UNSPECIFIED, recantpb.RollbackState_ROLLBACK_STATE_CANCELLED:
		u.id = answer(t.scenario, api.CreateRollback, undoOfRun(u.run)).Id
	default:
	}
	t.awaitRollback(u.id)
	if left := answer(t.scenario, api.Scan, &recantpb.ScanRequest{Prefix: u.run + "/"}).Records; len(left) > 0 {
		t.t.Fatalf("%d bad records are left, such as %v, by %v; the recovery had left %v", len(left), left[0], t.rollback(u.id), status)
	}
}

// buildOnTheFeed has a caller who has yet to hear of the gap declare the last changes that it saw.
func (t *trade) buildOnTheFeed() {
	seen := slices.SortedFunc(maps.Keys(t.copied), func(a, b change.Ref) int { return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(a.Key, b.Key)) })
	for _, read := range seen[:min(len(seen), 10)] {
		t.offer(func() *machine { return t.machines[0] }, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("total/", t.rng.Uint64()), Value: []byte("1"),
			Reads: []*recantpb.Ref{{Key: read.Key, Version: uint64(read.Version)}}})
	}
}

// ledger is what a cluster at rest says of its history.
type ledger struct {
	*trade
	changes map[change.Ref]*recantpb.Change
	byDeal  map[string][]*recantpb.Change
	gaps    []cluster.Gap
	// listed has the keys of the recoveries' conflicts.
	listed map[string]bool
}

func (t *trade) review() *ledger {
	a := &ledger{trade: t, changes: map[change.Ref]*recantpb.Change{}, byDeal: map[string][]*recantpb.Change{}, listed: map[string]bool{}}
	t.pagesOf(&recantpb.AuditRequest{Limit: recantpb.MaxPageRows}, func(page *recantpb.AuditResponse) {
		for _, c := range page.Changes {
			a.changes[change.Ref{Key: c.Key, Version: hlc.Timestamp(c.Version)}], a.byDeal[c.Reason] = c, append(a.byDeal[c.Reason], c)
		}
		for _, gap := range page.Gaps[len(a.gaps):] {
			a.gaps = append(a.gaps, cluster.GapOf(gap))
		}
	})
	for _, r := range t.machines[0].listRollbacks() {
		if len(r.Select.GetGaps()) == 0 {
			continue
		}
		t.awaitRollback(r.Id)
		for _, c := range answer(t.scenario, api.ListConflicts, &recantpb.ListConflictsRequest{Id: r.Id, Limit: recantpb.MaxPageRows}).Conflicts {
			a.listed[c.Key] = true
		}
	}
	return a
}

func (a *ledger) requireAll() {
	a.requireLossesInGaps()
	a.requireListed()
	a.requireExactFeed()
	a.requireLookups()
	a.requireTornKnown()
}

func (a *ledger) has(d *deal, key string) bool {
	return slices.ContainsFunc(a.byDeal[d.name], func(c *recantpb.Change) bool { return c.Key == key })
}

func (a *ledger) requireLossesInGaps() {
	for _, d := range a.deals {
		for _, key := range d.keys {
			if d.commit == 0 || a.has(d, key) {
				continue
			}
			if a.verdicts["lost"]++; !slices.ContainsFunc(a.gaps, func(gap cluster.Gap) bool { return a.covers(gap, key, hlc.Timestamp(d.commit)) }) {
				a.t.Fatalf("%s was committed at %d, its change to %s is lost, and the gaps are %v", d.name, d.commit, key, a.gaps)
			}
		}
	}
}

// requireListed wants as conflicts the changes that were refused, those that read what is lost or looked up in a gap, and all that read those.
func (a *ledger) requireListed() {
	refused, suspect := map[string]bool{}, map[change.Ref]bool{}
	for _, d := range a.deals {
		if refused[d.name] = d.refused; d.refused && len(a.byDeal[d.name]) > 0 {
			a.verdicts["refused and applied"]++
		}
	}
	for _, ref := range slices.SortedFunc(maps.Keys(a.changes), func(x, y change.Ref) int { return cmp.Compare(x.Version, y.Version) }) {
		c := a.changes[ref]
		suspect[ref] = c.Op != recantpb.Op_OP_REVERT && (refused[c.Reason] ||
			slices.ContainsFunc(c.Reads, func(r *recantpb.Ref) bool {
				read := change.Ref{Key: r.Key, Version: hlc.Timestamp(r.Version)}
				return a.changes[read] == nil || suspect[read]
			}) ||
			slices.ContainsFunc(c.Scans, func(s *recantpb.ScanRange) bool {
				return slices.ContainsFunc(a.gaps, func(gap cluster.Gap) bool { return gap.Spans(hlc.Timestamp(s.AsOf)) })
			}))
		if suspect[ref] {
			if a.verdicts["suspect"]++; !a.listed[c.Key] {
				a.t.Fatalf("no recovery lists %v (refused: %v), and the gaps are %v", c, refused[c.Reason], a.gaps)
			}
		}
	}
}

func (a *ledger) requireExactFeed() {
	a.await(func() error { // a feed is a moment behind
		for more, err := true, error(nil); more; a.must(err) {
			more, err = a.follow(a.machines[0])
		}
		for _, either := range []map[change.Ref]*recantpb.Change{a.changes, a.copied} {
			for ref := range either {
				if a.changes[ref] == nil || a.copied[ref] == nil {
					return fmt.Errorf("history has %v, the feed's follower has %v, and the gaps are %v", a.changes[ref], a.copied[ref], a.gaps)
				}
			}
		}
		return nil
	})
}

func (a *ledger) requireLookups() {
	scanned, found := map[string]string{}, map[string]string{}
	for _, r := range answer(a.scenario, api.Scan, &recantpb.ScanRequest{Prefix: "account/"}).Records {
		scanned[r.Key] = string(r.Value)
	}
	for band := range gapBands {
		for _, r := range answer(a.scenario, api.Query, &recantpb.QueryRequest{Index: "bands", Equals: fmt.Append(nil, band)}).Records {
			found[r.Key] += fmt.Sprintf(`{"band":%d}`, band)
		}
	}
	if !maps.Equal(scanned, found) {
		a.t.Fatalf("a scan gives %v, and lookups %v", scanned, found)
	}
}

// requireTornKnown wants verify to list just the transactions that are left in part, and their repeats to be refused for good.
func (a *ledger) requireTornKnown() {
	checkpoint := askEvidence(a.scenario, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{}).Document
	v := askEvidence(a.scenario, recantpb.EvidenceClient.Verify, &recantpb.VerifyRequest{Checkpoint: checkpoint})
	if len(v.Alterations) > 0 || !v.Intact && len(a.away) == 0 {
		a.t.Fatalf("a new checkpoint gives %v", v)
	}
	for _, d := range a.deals {
		kept := a.byDeal[d.name]
		if len(kept) == 0 {
			continue
		}
		missing := len(slices.DeleteFunc(slices.Clone(d.keys), func(key string) bool { return a.has(d, key) }))
		if len(kept)+missing != len(d.keys) || missing > 0 != slices.ContainsFunc(v.Torn, func(t *recantpb.TornTransaction) bool { return t.Txn == kept[0].Txn }) {
			a.t.Fatalf("%s wrote %q. History has %v, and the torn transactions are %v", d.name, d.keys, kept, v.Torn)
		}
		if missing > 0 {
			a.verdicts["torn"]++
			if _, err := d.send(a.machines[0]); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
				a.t.Fatalf("of %q only %v is left, and a repeat gives %v", d.keys, kept, err)
			}
		}
	}
}

// requireWholeSalvage joins the salvages as the runbook says. Each request must then be whole, or have none of its changes brought back.
func (a *ledger) requireWholeSalvage() {
	var histories, rows strings.Builder
	for _, m := range a.machines {
		for line := range strings.Lines(m.salvage()) {
			// A deposed leader's log may end in another history, which an operator would have to leave out.
			if !strings.Contains(a.salvaged, line) && slices.ContainsFunc(a.deals, func(d *deal) bool { return !d.refused && strings.Contains(line, `"`+d.name+`"`) }) {
				histories.WriteString(line)
			}
		}
	}
	a.salvaged += histories.String()
	changes := func(yield func(salvage.Change, error) bool) {
		salvage.ReadHistory(strings.NewReader(histories.String()))(yield)
	}
	a.must(salvage.Join(&rows, changes, func(txn string) (kept []*recantpb.Ref, _ error) {
		for _, c := range answer(a.scenario, api.Audit, &recantpb.AuditRequest{Txn: txn}).Changes {
			kept = append(kept, &recantpb.Ref{Key: c.Key, Version: c.Version})
		}
		return kept, nil
	}))
	upTo := map[string]string{}
	for line := range strings.Lines(rows.String()) {
		var row struct{ Key, Reason, Lacks string }
		if a.must(json.Unmarshal([]byte(line), &row)); row.Lacks == "" {
			upTo[row.Key] = strings.Fields(row.Reason)[2]
		}
	}
	back := map[string][]string{}
	for line := range strings.Lines(histories.String()) {
		var c struct{ Key, Version, Reason string }
		if a.must(json.Unmarshal([]byte(line), &c)); c.Version <= upTo[c.Key] {
			back[c.Reason] = append(back[c.Reason], c.Key)
		}
	}
	a.verdicts["salvaged"] += len(back)
	for _, d := range a.deals {
		if keys := back[d.name]; len(keys) > 0 && slices.ContainsFunc(d.keys, func(key string) bool { return !a.has(d, key) && !slices.Contains(keys, key) }) {
			a.t.Fatalf("%s wrote %q. History has %v, and the salvage brings back %q", d.name, d.keys, a.byDeal[d.name], keys)
		}
	}
}
