package sim

import (
	"fmt"
	"iter"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

func (f *firm) openKeys(id string) (keys []string) {
	for _, c := range listed(f.world, func() iter.Seq2[*recantpb.Conflict, error] {
		return f.client.Conflicts(f.t.Context(), &recantpb.ListConflictsRequest{Id: id, State: recantpb.ConflictState_CONFLICT_STATE_OPEN})
	}) {
		keys = append(keys, c.Key)
	}
	return keys
}

func putsOver(refs ...client.Ref) (writes []client.Write) {
	for _, ref := range refs {
		writes = append(writes, client.Write{Op: client.OpPut, Key: ref.Key, IfVersion: ref.Version, Value: []byte(`{"n":1}`)})
	}
	return writes
}

func TestARepairThatReadABadValueIsRefused(t *testing.T) {
	supported := cluster.Supported
	t.Cleanup(func() { cluster.Supported = supported })
	for _, format := range []cluster.Format{supported.Oldest, supported.Newest} {
		cluster.Supported.Newest = format
		runScenario(t, withGroups(oneGroup(1), 1, 4), checkRepairsSources)
	}
}

func checkRepairsSources(s *scenario) {
	f, ctx := &firm{scenario: s, client: s.dial()}, s.t.Context()
	defer f.client.Close()
	rate := f.create(client.Write{Key: "rate", Value: []byte("9"), Run: "bad"})
	derive := func(key, value string, from client.Ref) client.Ref {
		return f.create(client.Write{Key: key, Value: []byte(value), Reads: []client.Ref{from}})
	}
	one, two := derive("cover/1", `{"n":8}`, rate), derive("cover/2", `{"n":9}`, rate)
	total, id := derive("total", "17", one), f.rollBack("bad")
	reverted, err := get(s.machines[0], "rate")
	s.must(err)
	scan := []client.ScanRange{{Prefix: "cover/", AsOf: total.Version}}
	lookup := func(from string) []client.ScanRange {
		return []client.ScanRange{{Prefix: "cover/", Field: "n", From: from, AsOf: total.Version}}
	}
	for i, c := range []struct {
		client.Transaction
		blames string
	}{
		{client.Transaction{Writes: putsOver(total), Reads: []client.Ref{one}}, one.Key},
		{client.Transaction{Writes: putsOver(total), Checks: []client.Ref{one}}, one.Key},
		{client.Transaction{Writes: putsOver(one), Scans: scan}, two.Key},
		{client.Transaction{Writes: putsOver(one), Scans: lookup("8")}, two.Key},
		{client.Transaction{Writes: putsOver(two, client.Ref{Key: "invoice"}), Reads: []client.Ref{one}}, one.Key},
		{client.Transaction{Writes: putsOver(two, client.Ref{Key: "rate", Version: client.Version(reverted.Version)}), Reads: []client.Ref{rate}}, rate.Key},
		{client.Transaction{Writes: putsOver(one, two), Scans: append(scan, lookup("8")...)}, ""},
		{client.Transaction{Writes: putsOver(total), Scans: scan}, one.Key},
		{client.Transaction{Writes: putsOver(total), Scans: lookup("10"), Reads: []client.Ref{{Key: one.Key, Version: two.Version}}}, ""},
	} {
		c.Resolves = id
		_, err := f.client.Commit(ctx, c.Transaction)
		if refused := client.CodeOf(err) == client.CodeInvalid && strings.Contains(err.Error(), `"`+c.blames+`"`); !refused && (err != nil || c.blames != "") {
			s.t.Fatalf("repair %d got %v, and should be refused for %q", i, err, c.blames)
		}
		if i == 6 { // so that a client's transaction runs again
			_, err := f.client.Commit(ctx, client.Transaction{Writes: putsOver(total), Checks: []client.Ref{one}, Reads: []client.Ref{one}, Resolves: id})
			if client.CodeOf(err) != client.CodeVersionMismatch {
				s.t.Fatalf("a repair whose source has been settled since got %v", err)
			}
		}
	}
	if open := f.openKeys(id); open != nil {
		s.t.Errorf("%q are still open", open)
	}
}

func TestRepairsPastTheScansThatAreCheckedStayOpen(t *testing.T) {
	withDerivedPairs(t, 1, func(f *firm, id string, pairs [][]client.Ref) {
		repairs := &recantpb.WriteRequest{}
		for i := range 20 {
			total := f.create(client.Write{Key: fmt.Sprint("total/", i), Value: []byte("9"), Reads: pairs[0]})
			repairs.Writes = append(repairs.Writes, &recantpb.Write{
				Op: client.OpPut, Key: total.Key, Value: []byte("1"), IfVersion: uint64(total.Version), Resolves: id,
				Scans: []*recantpb.ScanRange{{Prefix: "cash/", Field: "n", Equals: []byte("1"), AsOf: uint64(total.Version)}},
			})
		}
		for i, result := range answer(f.scenario, api.Write, repairs).Results {
			if (result.Error == nil) != (i >= 16) {
				f.t.Errorf("repair %d got %v", i, result.Error)
			}
		}
		if open := f.openKeys(id); len(open) != 22 {
			f.t.Errorf("only %q are open", open)
		}
		if r, err := get(f.machines[0], "total/19"); len(r.GetOpenConflicts()) != 1 {
			f.t.Errorf("a tainted repair has no mark: %v, %v", r, err)
		}
	})
}
