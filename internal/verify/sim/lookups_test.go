package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/verify/lookups"
	"github.com/harbor-mutual/recant/recantpb"
)

// agency changes quotes, looks them up by their rates, and saves totals that declare those lookups. Each lookup is compared with a scan.
type agency struct {
	*scenario
	mu sync.Mutex
	// moments are versions of quotes.
	moments  []uint64
	since    atomic.Uint64
	compared atomic.Int64
}

const quotes = "quote/"

var someRates = []string{`-3`, `0`, `1`, `1.0`, `1.5`, `2`, `20e-1`, `3`, `4`, `5`, `6`, `7`, `9007199254740993`, `"1"`, `"a"`, `"ab"`, `true`, `null`}

func (s *scenario) openAgency() *agency {
	s.must(declare(s.machines[0], quotes))
	return &agency{scenario: s}
}

func (a *agency) createIndex(since uint64) {
	a.since.Store(answer(a.scenario, api.CreateIndex, &recantpb.CreateIndexRequest{Name: "rates", Prefix: quotes, Field: "terms.rate", Since: since}).Since)
}

func (a *agency) awaitIndex() {
	a.await(func() error {
		index, err := call(a.machines[len(a.machines)-1], api.GetIndex, &recantpb.GetIndexRequest{Name: "rates"})
		if index.GetState() != recantpb.IndexState_INDEX_STATE_READY {
			return fmt.Errorf("the index is %v: %w", index, err)
		}
		return nil
	})
}

// change writes two of a customer's quotes, together or not. A few of the changes are a bad job's.
func (a *agency) change(via *machine, rng *rand.Rand) {
	customer, writes := rng.IntN(6), []*recantpb.Write{}
	for _, n := range rng.Perm(4)[:2] {
		w := &recantpb.Write{Key: fmt.Sprintf("%s{c%d}/%d", quotes, customer, n), Op: recantpb.Op_OP_PUT, Overwrite: true}
		switch w.Value = fmt.Appendf(nil, `{"note":%d,"terms":{"rate":%s}}`, rng.IntN(1000), pick(rng, append(someRates, `[1]`)...)); rng.IntN(8) {
		case 0:
			w.Op, w.Value = recantpb.Op_OP_DELETE, nil
		case 1:
			w.Value = fmt.Appendf(nil, `{"note":%q}`, strings.Repeat("x", rng.IntN(900)))
			fallthrough
		case 2, 3, 4:
			w.Op, w.Overwrite, w.Unconditional = recantpb.Op_OP_PATCH, false, true
		}
		writes = append(writes, w)
	}
	var version uint64
	if rng.IntN(3) == 0 {
		if reply, err := call(via, api.Transact, &recantpb.TransactRequest{Writes: writes}); err == nil {
			version = min(reply.Results[0].Version, reply.Results[1].Version)
			_, _ = a.compare(via, &recantpb.ScanRange{From: []byte("-9")}, version, 100) // it shows the second change before that has its version
		}
	} else {
		writes[0].Run = pick(rng, "bad", "", "", "", "")
		if reply, err := call(via, api.Write, &recantpb.WriteRequest{Writes: writes}); err == nil {
			version = reply.Results[0].Version
		}
	}
	if version != 0 {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.moments = append(a.moments, version)
	}
}

// allPages returns a list's records, and its pages.
func allPages(fetch func(cursor string) (*recantpb.ScanResponse, error)) (records []*recantpb.Record, pages []*recantpb.ScanResponse, _ error) {
	for cursor := ""; len(pages) == 0 || cursor != ""; {
		page, err := fetch(cursor)
		if err != nil {
			return nil, nil, err
		}
		records, pages, cursor = append(records, page.Records...), append(pages, page), page.Cursor
	}
	return records, pages, nil
}

// compare makes a lookup and a scan of the same moment. It returns no pages if that is rightly refused as too early.
func (a *agency) compare(via *machine, l *recantpb.ScanRange, asOf uint64, limit uint32) ([]*recantpb.ScanResponse, error) {
	since := a.since.Load()
	found, pages, err := allPages(func(cursor string) (*recantpb.ScanResponse, error) {
		return call(via, api.Query, &recantpb.QueryRequest{Index: "rates", Equals: l.Equals, From: l.From, To: l.To, AsOf: asOf, Limit: limit, Cursor: cursor})
	})
	if tooEarly := asOf != 0 && asOf < since; tooEarly && recantpb.CodeOf(err) == recantpb.Code_CODE_INVALID {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	scanned, _, err := allPages(func(cursor string) (*recantpb.ScanResponse, error) {
		return call(via, api.Scan, &recantpb.ScanRequest{Prefix: quotes, After: quotes + "{", AsOf: pages[0].AsOf, Cursor: cursor})
	})
	if err != nil {
		return nil, err
	}
	want := lookups.Found(scanned, &recantpb.ScanRange{Field: "terms.rate", Equals: l.Equals, From: l.From, To: l.To})
	if a.compared.Add(1); !slices.EqualFunc(found, want, func(x, y *recantpb.Record) bool {
		return x.Version == y.Version && x.Key+string(x.Value) == y.Key+string(y.Value)
	}) {
		a.t.Errorf("the lookup %v at %x found\n%v, and a scan has\n%v", l, pages[0].AsOf, found, want)
	}
	return pages, nil
}

// look makes a lookup, of the present or of a moment at or beside a change, and saves a total of some of its pages.
func (a *agency) look(via *machine, rng *rand.Rand) error {
	l := &recantpb.ScanRange{Equals: []byte(pick(rng, someRates...))}
	if ends := pick(rng, [2]string{"1", "3"}, [2]string{"", "1"}, [2]string{"6", ""}, [2]string{`"a"`, ""}, [2]string{"-9", "9"}); rng.IntN(2) == 0 {
		l = &recantpb.ScanRange{From: []byte(ends[0]), To: []byte(ends[1])}
	}
	var asOf uint64
	if a.mu.Lock(); len(a.moments) > 0 && rng.IntN(2) == 0 {
		asOf = pick(rng, a.moments...) - uint64(rng.IntN(2))
	}
	a.mu.Unlock()
	pages, err := a.compare(via, l, asOf, pick[uint32](rng, 2, 5, 100))
	if pages == nil {
		return err
	}
	total := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprintf("total/%x", rng.Uint64()), Value: []byte("0")}
	for _, page := range shuffled(rng, pages)[rng.IntN(len(pages)):] {
		total.ReadSets = append(total.ReadSets, page.ReadSet)
	}
	reply, err := call(via, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{total}})
	if err == nil && reply.Results[0].Error != nil {
		return reply.Results[0].Error
	}
	return err
}

// work changes quotes and looks them up, until it is stopped. A call that fails shows nothing.
func (a *agency) work(seed uint64) (stop func()) {
	ctx, cancel := context.WithCancel(a.t.Context())
	var staff sync.WaitGroup
	machines := a.machines
	for person := range uint64(4) {
		staff.Go(func() {
			for rng := rand.New(rand.NewPCG(seed, person)); wait.Sleep(ctx, 80*time.Millisecond); {
				if via := pick(rng, machines...); person%2 == 0 {
					a.change(via, rng)
				} else {
					_ = a.look(via, rng)
				}
			}
		})
	}
	return both(cancel, staff.Wait)
}

func (a *agency) workFor(d time.Duration, seed uint64) {
	defer a.work(seed)()
	time.Sleep(d)
}

// requireLookups needs some to succeed.
func (a *agency) requireLookups(via *machine) {
	a.awaitIndex()
	rng := rand.New(rand.NewPCG(uint64(a.compared.Load()), 77))
	for range 30 {
		a.await(func() error { return a.look(via, rng) })
	}
}

func (a *agency) undoBadJob() *recantpb.Rollback {
	return answer(a.scenario, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "bad"}})
}

// requireConflicts compares the totals that a rollback lists, and whom it blames, with the model.
func (a *agency) requireConflicts(rollback *recantpb.Rollback) *taintModel {
	a.await(func() error {
		if status := answer(a.scenario, api.GetRollback, &recantpb.GetRollbackRequest{Id: rollback.Id}); status.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
			return fmt.Errorf("the rollback is %v", status)
		}
		return nil
	})
	history := answer(a.scenario, api.Audit, &recantpb.AuditRequest{Limit: recantpb.MaxPageRows})
	m := traceByHand(history.Changes, func(c *recantpb.Change) bool { return c.Run == "bad" && c.Version <= rollback.Cut })
	listed := map[string]string{}
	for req := (&recantpb.ListConflictsRequest{Id: rollback.Id, Prefix: "total/", Limit: recantpb.MaxPageRows}); ; {
		page := answer(a.scenario, api.ListConflicts, req)
		for _, c := range page.Conflicts {
			listed[c.Key] = c.Because.GetKey()
		}
		if req.Cursor = page.Cursor; req.Cursor == "" {
			break
		}
	}
	if history.Cursor != "" || !maps.Equal(listed, m.because) {
		a.t.Errorf("after %d changes, the totals in conflict are\n%v, and should be\n%v", len(history.Changes), listed, m.because)
	}
	for _, key := range slices.Sorted(maps.Keys(listed))[:min(len(listed), 5)] {
		if path := answer(a.scenario, api.GetConflictPath, &recantpb.GetConflictPathRequest{Id: rollback.Id, Key: key}); path.Steps[1].Key != listed[key] {
			a.t.Errorf("%s is blamed on %s, and its path is %v", key, listed[key], path)
		}
	}
	a.t.Logf("%d lookups, %d changes, %d totals in conflict, %d of them only for a record that they missed", a.compared.Load(), len(history.Changes), len(listed), m.hidden)
	return m
}

func TestLookupsAndTheirTaintAgreeWithScans(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(1), 1, 2), func(s *scenario) {
		a, m := s.openAgency(), s.machines[0]
		stop := a.work(1)
		time.Sleep(time.Second)
		a.createIndex(0)
		time.Sleep(4 * time.Second)
		rollback := a.undoBadJob()
		time.Sleep(time.Second)
		stop()
		a.requireConflicts(rollback)
		time.Sleep(10 * time.Second) // the rollback is then only watched
		a.requireLookups(m)
		answer(s, api.DeleteIndex, &recantpb.DeleteIndexRequest{Name: "rates"})
		if a.requireConflicts(rollback).hidden == 0 {
			t.Error("no total missed a record")
		}
		a.workFor(time.Second, 2)
		a.createIndex(1)
		a.requireLookups(m)
	})
}

// The seed has every trace search, and join all its lookups.
func TestJoinedLookupsAgreeWithScans(t *testing.T) {
	slow.Test(t)
	shape := withGroups(oneGroup(1), 1, 2)
	shape.seed = 4
	runScenario(t, shape, func(s *scenario) {
		a := s.openAgency()
		stop := a.work(1)
		a.createIndex(0)
		time.Sleep(4 * time.Second)
		rollback := a.undoBadJob()
		time.Sleep(time.Second)
		stop()
		if a.requireConflicts(rollback).hidden == 0 {
			t.Error("no total missed a record")
		}
	})
}

func TestLookupSeeds(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+14)/15; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 6))
			faults := shuffled(rng, allFaults)[:pick(rng, 3, 5, 8, len(allFaults))]
			simulate(t, randomShape(rng, seed), func(w *world) {
				w.logf("%+v, with %v", w.shape, faults)
				a := (&scenario{world: w}).openAgency()
				stop := a.work(seed)
				time.Sleep(time.Second)
				a.createIndex(seed % 2)
				time.Sleep(2 * time.Second)
				rollback := a.undoBadJob()
				if seed%4 >= 2 {
					w.grow(w.nodes+1, "")
				}
				w.splitInto(8)
				cues, endCues := w.cueAtSplits()
				w.rage(rng, faults, stormLength, cues)
				endCues()
				stop()
				w.awaitGroups(8)
				a.requireLookups(w.machines[0])
				a.requireConflicts(rollback)
			})
		})
	}
}

// fill adds quotes that look passes over, so that an index takes many steps to build.
func (a *agency) fill(first, count int) {
	var writes []*recantpb.Write
	for i := range count {
		writes = append(writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint(quotes, first+i), Value: []byte(`{"terms":{"rate":false}}`), Overwrite: true})
	}
	a.await(func() error {
		reply, err := call(a.machines[0], api.Write, &recantpb.WriteRequest{Writes: writes})
		if i := slices.IndexFunc(reply.GetResults(), func(r *recantpb.WriteResult) bool { return r.Error != nil }); i >= 0 {
			return reply.Results[i].Error
		}
		return err
	})
}

func TestAnIndexIsBuiltThroughKillsAndASplit(t *testing.T) {
	slow.Test(t)
	sh := oneGroup(3)
	sh.latency, sh.blockBytes, sh.segmentBytes, sh.logFileBytes, sh.retainBytes = 50*time.Millisecond, 16<<10, 1<<20, 1<<20, 1<<20
	runScenario(t, sh, func(s *scenario) {
		const fillers = 16_000
		a := s.openAgency()
		a.fill(0, fillers/2)
		a.fill(fillers/2, fillers/2)
		stop := a.work(1)
		time.Sleep(2 * time.Second)
		a.createIndex(1)
		s.splitInto(2)
		for _, m := range s.machines {
			m.kill()
			m.start()
			time.Sleep(time.Second / 2)
		}
		s.awaitGroups(2)
		a.awaitIndex()
		stop()
		a.requireLookups(s.machines[0])
		found, _, _ := allPages(func(cursor string) (*recantpb.ScanResponse, error) {
			return answer(s, api.Query, &recantpb.QueryRequest{Index: "rates", Equals: []byte("false"), Limit: recantpb.MaxPageRows, Cursor: cursor}), nil
		})
		if len(found) != fillers {
			t.Errorf("the index has %d of %d records", len(found), fillers)
		}
	})
}

func TestLookupsAgreeWithScansAfterARecoveryWithLoss(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 2), func(s *scenario) {
		a, left, lost := s.openAgency(), s.machines[2], s.except(s.machines[2])
		a.createIndex(0)
		a.awaitIndex()
		stop := a.work(1)
		time.Sleep(2 * time.Second)
		left.kill()
		time.Sleep(2 * time.Second)
		stop()
		s.await(func() error {
			_, err := call(lost[0], api.DeleteIndex, &recantpb.DeleteIndexRequest{Name: "rates"})
			if recantpb.CodeOf(err) == recantpb.Code_CODE_NOT_FOUND {
				return nil
			}
			return cmp.Or(err, fmt.Errorf("the index was still there"))
		})
		s.destroy(lost...)
		left.start()
		s.standIn(left, lost...)
		s.recoverWithLoss(left)
		s.awaitRest()
		a.workFor(time.Second, 2)
		a.requireLookups(left)
	})
}

func TestARestoredClusterBuildsItsIndexesAgainWithTheirPast(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(1), 1, 2), func(s *scenario) {
		a := s.openAgency()
		a.createIndex(0)
		time.Sleep(12 * time.Second) // a finished task would have left the agenda
		a.workFor(2*time.Second, 1)
		stop := a.work(2)
		taken := s.backUpVia(s.machines[0])
		stop()
		s.restoreAll(taken, 4)
		a.workFor(time.Second, 3)
		a.requireLookups(s.machines[0])
		a.requireConflicts(a.undoBadJob())
	})
}
