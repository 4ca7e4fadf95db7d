package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// bank moves money among each customer's accounts, which start absent and must always add up to zero.
// A transfer writes all of them, and a line of its own.
type bank struct {
	*scenario
	ledger sync.Mutex
	// committed has the ID of each acknowledged transfer, by its line, and refused those that were certainly not applied.
	committed map[string]string
	refused   []string
	versions  []client.Version
	// fed has the transactions that the feed has shown, up to feedCursor.
	fed        []string
	feedCursor string
	looks      int
}

const bankCustomers, bankAccounts, transferChanges = 5, 3, bankAccounts + 1

func accountsOf(customers ...int) (keys []string) {
	for _, customer := range customers {
		for i := range bankAccounts {
			keys = append(keys, fmt.Sprintf("bank/account/{c%d}/%d", customer, i))
		}
	}
	return keys
}

var allAccounts = accountsOf(0, 1, 2, 3, 4)

// placing says whether each customer's records are in one partition.
type placing string

const inPartitions, acrossGroups placing = "in partitions", "across groups"

func inEachPlacing(t *testing.T, test func(*testing.T, placing)) {
	for _, p := range []placing{inPartitions, acrossGroups} {
		t.Run(string(p), func(t *testing.T) { test(t, p) })
	}
}

func (s *scenario) openBank(p placing) *bank {
	if p == inPartitions {
		s.must(declare(s.machines[0], "bank/"))
	}
	return &bank{scenario: s, committed: map[string]string{}}
}

func (b *bank) transfer(ctx context.Context, c *client.Client, customer int, line string) {
	done, err := c.Transact(ctx, func(tx *client.Tx) error {
		accounts, err := tx.GetMany(accountsOf(customer))
		for i, account := range accounts {
			balance, _ := strconv.Atoi(string(account.Value)) // an absent one has none
			err = cmp.Or(err, tx.Put(account.Key, strconv.AppendInt(nil, int64(balance+[]int{-3, 1, 2}[i]), 10)))
		}
		return cmp.Or(err, tx.Put(line, []byte("0")))
	})
	b.ledger.Lock()
	defer b.ledger.Unlock()
	switch code := client.CodeOf(err); {
	case err == nil:
		b.committed[line], b.versions = done.Txn, append(b.versions, done.Versions...)
	case code == client.CodeExists && recantpb.AsError(err, 0).Key == line:
		b.t.Errorf("a transfer was refused, and had been applied: %v", err)
	case code != client.CodeOutcomeUnknown:
		b.refused = append(b.refused, line)
	}
}

// A guard leaves only if another stays. Each writes only its own record, so nothing but the checks keeps one on duty.
var guards = []string{"guard/ann", "guard/bob", "guard/cy"}

func changeShift(ctx context.Context, c *client.Client, guard string) {
	_, _ = c.Transact(ctx, func(tx *client.Tx) error { // history is judged, whatever the answer
		all, err := tx.GetMany(guards)
		here := slices.DeleteFunc(all, func(r client.Record) bool { return string(r.Value) == "false" })
		leaves := len(here) > 1 && slices.ContainsFunc(here, func(r client.Record) bool { return r.Key == guard })
		return cmp.Or(err, tx.Put(guard, strconv.AppendBool(nil, !leaves)))
	})
}

func (b *bank) requireGuarded() {
	away, left := map[string]bool{}, 0
	for _, c := range answer(b.scenario, api.Audit, &recantpb.AuditRequest{Keys: guards, Limit: recantpb.MaxPageRows}).Changes {
		if delete(away, c.Key); string(c.Value) == "false" {
			away[c.Key], left = true, left+1
		}
		if len(away) == len(guards) {
			b.t.Errorf("%v left nobody on duty", c)
		}
	}
	if left == 0 {
		b.t.Error("no guard ever left")
	}
}

func (b *bank) requireBalanced(how string, records []*recantpb.Record) {
	sums := map[string]int{}
	for _, record := range records {
		if record.Error != nil {
			return
		}
		balance, _ := strconv.Atoi(string(record.Value))
		sums[recantpb.BracedPart(record.Key)] += balance
	}
	for customer, sum := range sums {
		if b.looks++; sum != 0 {
			b.t.Errorf("%s shows the accounts of %s off by %d", how, customer, sum)
		}
	}
}

// wholeIn returns the transactions of a page, and requires each to be whole and in one piece.
func (b *bank) wholeIn(how string, page []*recantpb.Change) (ids []string) {
	for members := range slices.Chunk(page, transferChanges) {
		id := members[0].Txn
		if len(members) < transferChanges || slices.ContainsFunc(members, func(c *recantpb.Change) bool { return c.Txn != id }) {
			b.t.Errorf("a page of %s has a part of %s", how, id)
		}
		ids = append(ids, id)
	}
	return ids
}

// look reads the books in every way, at present and at a moment in or beside some transfer. A call that fails shows nothing.
func (b *bank) look(via *machine, rng *rand.Rand) {
	moments := []uint64{0}
	if b.ledger.Lock(); len(b.versions) > 0 {
		moments = append(moments, uint64(pick(rng, b.versions...))-uint64(rng.IntN(2)))
	}
	b.ledger.Unlock()
	for _, asOf := range moments {
		got, _ := call(via, api.Get, &recantpb.GetRequest{Keys: allAccounts, AsOf: asOf})
		b.requireBalanced("a get", got.GetRecords())
		read, _ := call(via, api.Read, &recantpb.ReadRequest{Keys: allAccounts, AsOf: asOf})
		b.requireBalanced("a snapshot", read.GetRecords())
		var scanned []*recantpb.Record
		for page, err := (&recantpb.ScanResponse{}), error(nil); err == nil; {
			page, err = call(via, api.Scan, &recantpb.ScanRequest{Prefix: "bank/account/", AsOf: asOf, Limit: 8, Cursor: page.Cursor})
			if scanned = append(scanned, page.GetRecords()...); err == nil && page.Cursor == "" {
				b.requireBalanced("a scan", scanned)
				break
			}
		}
		for _, filter := range []*recantpb.AuditRequest{{Prefix: "bank/", To: asOf}, {Actors: []string{"teller"}, From: asOf}} {
			if summary, _ := call(via, api.Summarize, &recantpb.SummarizeRequest{Audit: filter, By: []string{"actor"}}); summary.GetTotal()%transferChanges != 0 {
				b.t.Errorf("the summary of %v counts %d changes", filter, summary.Total)
			}
			filter.Limit = pick[uint32](rng, 1, 6, 1000)
			page, _ := call(via, api.Audit, filter)
			b.wholeIn("an audit", page.GetChanges())
		}
	}
	b.follow(via, pick[uint32](rng, 1, 7, 30))
}

// follow reads a page of the feed, and reports whether that has caught up.
func (b *bank) follow(via *machine, limit uint32) bool {
	page, err := call(via, api.Feed, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{Prefix: "bank/", Limit: limit, Cursor: b.feedCursor}})
	if err == nil {
		b.fed, b.feedCursor = append(b.fed, b.wholeIn("the feed", page.Changes)...), page.Cursor
	}
	return err == nil && len(page.Changes) == 0
}

// trade has tellers transfer and an auditor look, until it is stopped.
func (b *bank) trade(seed uint64) (stop func()) {
	c, err := client.Dial(b.t.Context(), client.Config{
		Addrs: []string{b.machines[0].address()}, Token: b.token, DialOptions: []grpc.DialOption{grpc.WithContextDialer(b.callers.Dial)},
	})
	b.must(err)
	ctx, cancel := context.WithCancel(client.ActingFor(b.t.Context(), "teller"))
	// They start together, so that the groups' versions interleave.
	const period = 100 * time.Millisecond
	var staff sync.WaitGroup
	for teller := range uint64(4) {
		staff.Go(func() {
			for rng := rand.New(rand.NewPCG(seed, teller)); wait.Sleep(ctx, period-time.Since(b.began)%period); {
				customer := min(rng.IntN(bankCustomers), rng.IntN(bankCustomers+2))
				b.transfer(ctx, c, customer, fmt.Sprintf("bank/line/{c%d}/%x", customer, rng.Uint64()))
			}
		})
	}
	for _, guard := range guards {
		staff.Go(func() {
			for wait.Sleep(ctx, period-time.Since(b.began)%period) {
				changeShift(client.ActingFor(ctx, "guard"), c, guard)
			}
		})
	}
	staff.Go(func() {
		for rng := rand.New(rand.NewPCG(seed, 99)); wait.Sleep(ctx, 100*time.Millisecond); {
			b.look(pick(rng, b.machines...), rng)
		}
	})
	return func() {
		cancel()
		staff.Wait()
		b.must(c.Close())
	}
}

// history returns every transaction, and requires the books to balance at each version of the last few.
func (b *bank) history(via *machine) (ids []string, byLine map[string]string) {
	var changes []*recantpb.Change
	for req := (&recantpb.AuditRequest{Prefix: "bank/", Limit: 50}); req.Cursor != "" || changes == nil; {
		page := answer(b.scenario, api.Audit, req)
		if len(page.Changes) == 0 {
			b.t.Fatal("a page of history is empty")
		}
		ids, changes, req.Cursor = append(ids, b.wholeIn("history", page.Changes)...), append(changes, page.Changes...), page.Cursor
	}
	byLine = map[string]string{}
	for i, c := range changes {
		if byLine[c.Key] = c.Txn; i >= len(changes)-5*transferChanges {
			b.requireBalanced("a snapshot at a change", mustCall(via, api.Read, &recantpb.ReadRequest{Keys: allAccounts, AsOf: c.Version}).Records)
		}
	}
	last, err := change.ParseTxnID(ids[len(ids)-1])
	b.must(err)
	if members := mustCall(via, api.Audit, &recantpb.AuditRequest{Txn: last.String()}).Changes; len(members) != transferChanges || members[0].Version != uint64(last.Commit) {
		b.t.Errorf("%s has the changes %v", last, members)
	}
	return ids, byLine
}

// requireKept holds history against what the tellers were told.
func (b *bank) requireKept(via *machine) (ids []string) {
	b.requireGuarded()
	ids, byLine := b.history(via)
	for line, id := range b.committed {
		if byLine[line] != id {
			b.t.Errorf("%s was acknowledged as %s, and history has %q", line, id, byLine[line])
		}
	}
	for _, line := range b.refused {
		if byLine[line] != "" {
			b.t.Errorf("%s was refused, and history has it", line)
		}
	}
	if len(b.committed) < 10 || b.looks < 10 {
		b.t.Errorf("there were only %d transfers and %d looks", len(b.committed), b.looks)
	}
	return ids
}

func TestTheBooksBalanceAtEveryMoment(t *testing.T) { inEachPlacing(t, balanceAtEveryMoment) }

func balanceAtEveryMoment(t *testing.T, p placing) {
	runScenario(t, withGroups(oneGroup(1), 1, 4), func(s *scenario) {
		b := s.openBank(p)
		stop := b.trade(1)
		time.Sleep(2 * time.Second)
		stop()
		b.requireKept(s.machines[0])
	})
}

func TestTransactionSeeds(t *testing.T) { transactionSeeds(t, inPartitions) }
func TestAcrossSeeds(t *testing.T)      { transactionSeeds(t, acrossGroups) }

func transactionSeeds(t *testing.T, p placing) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+14)/15; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 5))
			faults := shuffled(rng, allFaults)[:pick(rng, 3, 5, 8, len(allFaults))]
			simulate(t, randomShape(rng, seed), func(w *world) {
				w.logf("%+v, with %v", w.shape, faults)
				b := (&scenario{world: w}).openBank(p)
				stop := b.trade(seed)
				time.Sleep(2 * time.Second)
				w.splitInto(8)
				cues, endCues := w.cueAtSplits()
				w.rage(rng, faults, stormLength, cues)
				endCues()
				stop()
				w.awaitGroups(8)
				ids := b.requireKept(w.machines[0])
				w.await(func() error {
					if !b.follow(w.machines[0], 1000) {
						return fmt.Errorf("the feed has %d of %d transactions", len(b.fed), len(ids))
					}
					return nil
				})
				if !slices.Equal(b.fed, ids) {
					t.Errorf("the feed has shown %v, and history has %v", b.fed, ids)
				}
			})
		})
	}
}

func TestTheBooksBalanceAfterARecoveryWithLoss(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 4), func(s *scenario) {
		b, left, lost := s.openBank(inPartitions), s.machines[2], s.except(s.machines[2])
		stop := b.trade(1)
		time.Sleep(2*time.Second + 5*time.Millisecond)
		left.kill()
		time.Sleep(3 * time.Second)
		stop()
		s.destroy(lost...)
		left.start()
		s.standIn(left, lost...)
		s.recoverWithLoss(left)
		s.awaitRest()
		if ids, _ := b.history(left); len(ids) >= len(b.committed) {
			t.Errorf("none of %d transfers was lost", len(b.committed))
		}
		clear(b.committed)
		stop = b.trade(2)
		time.Sleep(2 * time.Second)
		stop()
		b.requireKept(left)
	})
}

func TestARecoveryUnderLoadTearsExactlyWhatVerifyLists(t *testing.T) {
	slow.Test(t)
	runScenario(t, twoTrios(), func(s *scenario) {
		b, left, lost := s.openBank(acrossGroups), s.machines[2], slices.Clone(s.machines[:2])
		stop := b.trade(1)
		time.Sleep(time.Second + 15*time.Millisecond)
		left.kill()
		time.Sleep(3 * time.Second)
		s.destroy(lost...) // with transactions under way
		stop()
		left.start()
		s.standIn(left, lost...)
		s.recoverWithLoss(left)
		s.awaitRest()
		partial, listed := map[string]uint32{}, map[string]uint32{}
		for _, c := range answer(s, api.Audit, &recantpb.AuditRequest{Prefix: "bank/", Limit: recantpb.MaxPageRows}).Changes {
			if partial[c.Txn]++; partial[c.Txn] == transferChanges {
				delete(partial, c.Txn)
			}
		}
		for _, torn := range s.verifyNow().Torn {
			listed[torn.Txn] = torn.Kept
		}
		if len(partial) == 0 || !maps.Equal(partial, listed) {
			t.Errorf("history has parts of %v, and verify lists %v", partial, listed)
		}
	})
}

func (s *scenario) verifyNow() *recantpb.Verification {
	checkpoint := askEvidence(s, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{})
	return askEvidence(s, recantpb.EvidenceClient.Verify, &recantpb.VerifyRequest{Checkpoint: checkpoint.Document})
}

func TestTheBooksBalanceInABackupThatWasTakenUnderLoad(t *testing.T) {
	inEachPlacing(t, balanceInABackup)
}

func balanceInABackup(t *testing.T, p placing) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(1), 1, 2), func(s *scenario) {
		b, m := s.openBank(p), s.machines[0]
		stop := b.trade(1)
		time.Sleep(time.Second)
		s.splitInto(4)
		s.awaitGroups(4)
		taken := s.backUpVia(m)
		stop()
		s.restoreAll(taken, 0)
		for line, text := range b.committed {
			if id, _ := change.ParseTxnID(text); id.Commit > taken.Cut() {
				delete(b.committed, line)
			}
		}
		b.feedCursor = ""
		stop = b.trade(2)
		time.Sleep(time.Second)
		stop()
		b.requireKept(m)
	})
}

func (s *scenario) backUpVia(m *machine) *backup.Backup {
	place, err := shelf.Open(s.t.TempDir(), shelf.S3Config{})
	s.must(err)
	taken, err := callService(m, recantpb.NewBackupsClient, func(c recantpb.BackupsClient, ctx context.Context, full bool, _ ...grpc.CallOption) (*backup.Backup, error) {
		return backup.Take(ctx, c, place, full, &backup.Progress{})
	}, false)
	s.must(err)
	return taken
}

// restoreAll replaces the cluster with one that is restored into so many groups or, with zero, as many as it had.
func (s *scenario) restoreAll(taken *backup.Backup, groups int) {
	options := node.InitOptions{Dir: s.t.TempDir(), Replicas: s.replicas, Groups: groups}
	for i, was := range s.layout.Nodes {
		s.machines[i].stop()
		options.Nodes = append(options.Nodes, cluster.Node{Name: was.Name, HTTP: was.HTTP, GRPC: was.GRPC, Peer: was.Peer})
	}
	var err error
	s.layout, s.token, err = taken.Restore(s.t.Context(), options, &backup.Progress{})
	s.must(err)
	for _, m := range s.machines {
		m.disk = simdisk.New(1, vfs.Default, filepath.Join(options.Dir, m.name))
		m.start()
	}
	s.awaitHealth()
}
