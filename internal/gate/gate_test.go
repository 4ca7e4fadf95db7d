package gate_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// after returns the Writer of a new group, in the fragment after one that gives some orders.
func after(t *testing.T, orders func(*store.Writer)) *store.Writer {
	fs := vfs.NewMem()
	if err := fs.MkdirAll("data", 0o700); err != nil {
		t.Fatal(err)
	}
	s, err := store.Open(fs, "data", []cluster.GroupID{0}, store.Options{CacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	w := s.Group(0).NewWriter()
	w.Begin(100)
	if err := put(gate.Of(w), change.Change{Key: "first", Op: change.Put, Actor: "job"}); err != nil {
		t.Fatal(err)
	}
	orders(w)
	w.Commit()
	w.Begin(200)
	return w
}

func put(g *gate.Gate, c change.Change) error {
	if c.Op == change.Revert {
		return g.Append(&c, store.Content{})
	}
	return g.Append(&c, store.Content{Value: []byte("1")})
}

func readOnly(w *store.Writer) { w.SetReadOnly(true) }

func suspendJob(w *store.Writer) {
	w.SetRow(store.Suspensions, "job", []byte{1})
	w.SetRow(store.Suspensions, "resumed", []byte{0})
}

func TestAReadOnlyGroupTakesOnlyWhatKeepsTheClusterRunning(t *testing.T) {
	g := gate.Of(after(t, readOnly))
	for key, refused := range map[string]bool{
		"policy/1": true, "_signin": true, "_suspension/job": true, "_rollback/a": true, "_token/a": true,
		"_readonly/A": false, "_cluster/node/n1": false, "_vouch/n1": false, "_recovery/1": false,
	} {
		for _, op := range []change.Op{change.Put, change.Revert, change.Resolve} {
			asked := g.CheckOpen(gate.Proposal{Op: op, Key: key, Actor: "admin"})
			for _, err := range []error{asked, put(g, change.Change{Key: key, Op: op, Actor: "admin"})} {
				if refused != errors.Is(err, store.ErrReadOnly) || !refused && err != nil {
					t.Errorf("the operation %v on %s: %v", op, key, err)
				}
			}
		}
	}
}

func TestASuspensionStopsWritesAndResolvesEvenIfNobodyAsksFirst(t *testing.T) {
	g := gate.Of(after(t, suspendJob))
	for _, c := range []struct {
		gate.Proposal
		refused bool
	}{
		{gate.Proposal{Op: change.Put, Key: "a", Actor: "ann"}, false},
		{gate.Proposal{Op: change.Put, Key: "a", Actor: "ann", Via: "job"}, true},
		{gate.Proposal{Op: change.Put, Key: "a", Actor: "job"}, true},
		{gate.Proposal{Op: change.Put, Key: "a", Actor: "resumed"}, false},
		{gate.Proposal{Op: change.Resolve, Key: "a", Actor: "job"}, true},
		{gate.Proposal{Op: change.Revert, Key: "a", Actor: "job"}, false},
		{gate.Proposal{Op: change.Put, Key: "_suspension/job", Actor: "job"}, false},
	} {
		may := g.MayHaveRefused(c.Actor, c.Via)
		if may != (c.Actor != "ann" || c.Via != "") {
			t.Errorf("MayHaveRefused gives %v for %+v", may, c)
		}
		refusal, err := g.Admit(c.Proposal)
		if err != nil || c.refused != (refusal.GetCode() == recantpb.Code_CODE_ACTOR_SUSPENDED) {
			t.Errorf("asking for %+v: %v, %v", c, refusal, err)
		}
		err = put(g, change.Change{Key: c.Key, Op: c.Op, Actor: c.Actor, Via: c.Via})
		if c.refused != (recantpb.CodeOf(err) == recantpb.Code_CODE_ACTOR_SUSPENDED) || !c.refused && err != nil {
			t.Errorf("appending %+v: %v", c, err)
		}
	}
}

func TestOnlyADecidedTransactionPassesUnasked(t *testing.T) {
	for name, order := range map[string]func(*store.Writer){"read-only": readOnly, "suspended": suspendJob} {
		w := after(t, order)
		g, member := gate.Of(w), change.Change{Key: "a", Op: change.Put, Actor: "job", Members: 2, Txn: change.TxnID{Commit: 150}}
		if err := put(g, member); err != nil {
			t.Errorf("%s: the rest of a decided transaction: %v", name, err)
		}
		member.Txn.Commit = w.Upcoming()
		size := w.Size()
		for way, err := range map[string]error{
			"Append": put(g, member), "AppendEdit": g.AppendEdit(&member, nil), "Supersede": g.Supersede(&member, []byte("2")),
		} {
			if recantpb.CodeOf(err) == recantpb.Code_CODE_UNSPECIFIED || w.Size() != size {
				t.Errorf("%s: a decision by %s: %v", name, way, err)
			}
		}
	}
}
