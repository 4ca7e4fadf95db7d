package sim

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// mending is a corrected job's work on a firm, each of whose books is three linked conflicts and a derived one, its note.
type mending struct {
	*firm
	id   string
	rate client.Ref
}

func (f *firm) rollBack(run string) (id string) {
	id = answer(f.scenario, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: run}}).Id
	f.await(func() error {
		_, err := f.client.WaitRollback(f.t.Context(), id, nil)
		return err
	})
	return id
}

func (f *firm) create(w client.Write) (made client.Ref) {
	made.Key, w.IdempotencyKey = w.Key, w.Key
	f.await(func() (err error) {
		made.Version, err = f.client.Put(f.t.Context(), w)
		return err
	})
	return made
}

func (f *firm) damage() *mending {
	for book := range f.books {
		var last client.Committed
		for _, run := range []string{"bad", "later"} {
			t := client.Transaction{Run: run, IdempotencyKey: run}
			for i, key := range bookKeys(book, book+1) {
				if t.Writes = append(t.Writes, client.Write{Op: client.OpPut, Key: key, Value: []byte("5")}); run == "later" {
					t.Writes[i].IfVersion = last.Versions[i]
				}
			}
			f.await(func() (err error) {
				last, err = f.client.Commit(f.t.Context(), t)
				return err
			})
		}
		f.create(client.Write{Key: bookKey(book, "note"), Value: []byte("5"), Reads: []client.Ref{{Key: bookKey(book, 0), Version: last.Versions[0]}}})
	}
	return &mending{f, f.rollBack("bad"), f.create(client.Write{Key: "rate", Value: []byte("1"), Run: "rate"})}
}

// mend can be repeated. Its transaction also creates a receipt, which has no conflict.
func (m *mending) mend(ctx context.Context, book int) error {
	for _, name := range []any{0, "note"} {
		r, err := m.client.Get(ctx, bookKey(book, name))
		if err == nil && string(r.Value) == "5" {
			_, err = m.client.Put(ctx, client.Write{Key: r.Key, Value: []byte("1"), IfVersion: r.Version, Reads: []client.Ref{m.rate}, Resolves: m.id})
		}
		if name == "note" && err != nil { // the other is linked, and history will show whether it was refused
			return err
		}
	}
	_, err := m.client.Transact(ctx, func(tx *client.Tx) error {
		tx.Resolves = m.id
		records, err := tx.GetMany(append(bookKeys(book, book+1), bookKey(book, "receipt")))
		for _, r := range records {
			if err == nil && !records[3].Exists() {
				err = tx.Put(r.Key, []byte("1"))
			}
		}
		return err
	})
	return err
}

func (m *mending) conflicts(id string) []*recantpb.Conflict {
	return listed(m.world, func() iter.Seq2[*recantpb.Conflict, error] {
		return m.client.Conflicts(m.t.Context(), &recantpb.ListConflictsRequest{Id: id, Values: true, Limit: 7})
	})
}

// finish requires that each conflict was settled exactly once, that none was added, and that another rollback follows the reads.
func (m *mending) finish() {
	defer m.client.Close()
	ctx, resolves := m.t.Context(), map[string]int{}
	for book := range m.books {
		m.await(func() error { return m.mend(ctx, book) })
	}
	for _, r := range listed(m.world, func() iter.Seq2[client.Record, error] { return m.client.Scan(ctx, client.ScanQuery{Prefix: "firm/"}) }) {
		if len(r.OpenConflicts) > 0 {
			m.t.Errorf("%s is still marked", r.Key)
		}
	}
	for _, c := range listed(m.world, func() iter.Seq2[*recantpb.Change, error] {
		return m.client.Audit(ctx, &recantpb.AuditRequest{Prefix: "firm/"})
	}) {
		if c.Op == recantpb.Op_OP_RESOLVE && c.Rollback == m.id {
			resolves[c.Key]++
		}
	}
	settled := m.conflicts(m.id)
	for _, c := range settled {
		if c.State != recantpb.ConflictState_CONFLICT_STATE_RESOLVED || string(c.Current.GetValue()) != "1" || resolves[c.Key] != 1 {
			m.t.Errorf("after %d resolves: %v", resolves[c.Key], c)
		}
	}
	if notes := m.conflicts(m.rollBack("rate")); len(settled) != 4*m.books || len(notes) != m.books {
		m.t.Errorf("%d books have %d conflicts, and %d that were built on the rate", m.books, len(settled), len(notes))
	}
}

func TestACorrectedJobSettlesEachConflictOnce(t *testing.T) {
	runScenario(t, withGroups(oneGroup(1), 1, 4), func(s *scenario) { s.openFirm(6).damage().finish() })
}

func TestResolvingSeeds(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+29)/30; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 8))
			faults := shuffled(rng, allFaults)[:pick(rng, 3, 5, 8, len(allFaults))]
			simulate(t, randomShape(rng, seed), func(w *world) {
				m := (&scenario{world: w}).openFirm(30).damage()
				storm, calm := context.WithCancel(w.t.Context())
				var jobs sync.WaitGroup
				for range 2 {
					jobs.Go(func() {
						for n := 0; wait.Sleep(storm, stormLength/time.Duration(2*m.books)); n++ {
							_ = m.mend(storm, n%m.books) // finish does what is left
						}
					})
				}
				w.rage(rng, faults, stormLength, nil)
				calm()
				jobs.Wait()
				m.finish()
			})
		})
	}
}
