package audit_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/harbor-mutual/recant/client"
	audits "github.com/harbor-mutual/recant/internal/audit"
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestAQuietPrefixDoesNotReadAllHistory(t *testing.T) {
	slow.Test(t)
	fs := vfs.NewMem()
	layout, _, err := node.Init(fs, node.InitOptions{Dir: "/c", Groups: 1, Nodes: []cluster.Node{{Name: "n", HTTP: "localhost:1", GRPC: "localhost:2", Peer: "localhost:3"}}})
	check(t, err)
	s, err := store.Open(fs, node.StoreDir("/c/n"), nil, store.Options{Unpaced: true})
	check(t, err)
	defer s.Close()
	g, all := s.Group(0), store.Range{UpTo: hlc.Max}
	check(t, writeHistory(s, g, layout, 600_000))
	job := budget.New(64).Start(budget.Query, "")
	defer job.Pause()
	// The first are followed at once, the next after some reading, and the last two are quicker to read.
	for prefix, mostRead := range map[string]int{"agent/2": 500, "broker/1": 150_000, "claim/": 700_000, "policy/00001": 700_000} {
		matcher, read := audits.Filter{Prefix: prefix}.Compile(), 0
		var got, want []hlc.Timestamp
		keep := func(list *[]hlc.Timestamp, c *change.Change, err error) {
			if err != nil {
				t.Fatal(err)
			} else if matcher.Matches(c) {
				*list = append(*list, c.Version)
			}
		}
		for c, err := range matcher.Candidates(t.Context(), job, g, all) {
			keep(&got, c, err)
			read++
		}
		for c, err := range g.Skim(all) {
			keep(&want, c, err)
		}
		if len(want) == 0 || !slices.Equal(got, want) || read > mostRead {
			t.Errorf("%s: read %d changes to find %d, and there are %d", prefix, read, len(got), len(want))
		}
	}
}

func TestPagesOfAQuietPrefixAgreeAsItsKeysChange(t *testing.T) {
	c := startWithHistory(t, 200_000, store.Options{}).Dial()
	var edits []client.Write
	for i := range 10_000 { // more than are found ahead
		edits = append(edits, put(fmt.Sprint("late/", i%2200), "2"))
	}
	for _, want := range []int{len(edits), 2 * len(edits)} {
		write(t, c, edits...)
		rows := audit(t, c, &pb.AuditRequest{Prefix: "late/", Limit: 700})
		inOrder := true
		for i := 1; i < len(rows); i++ {
			inOrder = inOrder && (rows[i-1].Version < rows[i].Version || rows[i-1].Version == rows[i].Version && rows[i-1].Key < rows[i].Key)
		}
		if len(rows) != want || !inOrder {
			t.Fatalf("%d rows, want %d; in order: %v", len(rows), want, inOrder)
		}
		from, to := rows[1000].Version, rows[3000].Version
		some := audit(t, c, &pb.AuditRequest{Prefix: "late/", From: from, To: to})
		if want := slices.DeleteFunc(rows, func(row *pb.Change) bool { return row.Version < from || row.Version >= to }); len(some) != len(want) {
			t.Fatalf("%d rows in a range, want %d", len(some), len(want))
		}
	}
}

// A prefix keeps a summary from using the stored counts, so the four prefixes together check them.
func TestStoredCountsAgreeWithTheChanges(t *testing.T) {
	slow.Test(t)
	c := startWithHistory(t, 150_000, store.Options{SegmentBytes: 128 << 10}).Dial()
	_, err := c.Service().SetSuspension(t.Context(), &pb.SetSuspensionRequest{Actor: "nobody", Suspended: true}) // a change to a system key
	check(t, err)
	claims := audit(t, c, &pb.AuditRequest{Prefix: "agent/"})
	from, to := claims[300].Version, claims[1500].Version
	for _, query := range []*pb.AuditRequest{{}, {From: from, To: to}, {Via: "scheduler", From: from}, {Actors: []string{"job-007", "staff-00001"}}, {Run: "job-001-today"}} {
		summarize := func(prefixes ...string) map[[2]string]*pb.Count {
			counts := map[[2]string]*pb.Count{}
			for _, prefix := range prefixes {
				query.Prefix, query.Limit = prefix, pb.MaxPageRows
				summary, err := c.Summarize(t.Context(), &pb.SummarizeRequest{Audit: query, By: []string{"actor", "run", "hour"}})
				check(t, err)
				summary.Breakdowns = append(summary.Breakdowns, &pb.Breakdown{By: "total", Counts: []*pb.Count{{Changes: summary.Total}}})
				for _, breakdown := range summary.Breakdowns {
					for _, count := range breakdown.Counts {
						name := [2]string{breakdown.By, count.Name}
						if old := counts[name]; old != nil {
							count.Changes, count.First, count.Last = count.Changes+old.Changes, min(count.First, old.First), max(count.Last, old.Last)
						}
						counts[name] = count
					}
				}
			}
			return counts
		}
		got, want := summarize(""), summarize("agent/", "broker/", "claim/", "policy/")
		for name := range want {
			if !proto.Equal(got[name], want[name]) || len(got) != len(want) {
				t.Fatalf("%v: %d names for %d, and %v differs:\n%s", query, len(got), len(want), name, cmp.Diff(want[name], got[name], protocmp.Transform()))
			}
		}
	}
}
