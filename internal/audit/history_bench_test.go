package audit_test

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/store"
	pb "github.com/harbor-mutual/recant/recantpb"
)

var historyChanges = flag.Int("changes", 3_000_000, "the length of BenchmarkLongHistory's history; 100 million take about 3 GB")

// quietKeys are prefixes whose keys seldom change, with their numbers of keys and of changes.
var quietKeys = []struct {
	prefix        string
	keys, changes int
}{{"agent/", 1111, 1777}, {"broker/", 2111, 3333}, {"claim/", 20_000, 30_000}}

// writeHistory gives a group its share of a day that has the drill's actors, and the smallest values.
func writeHistory(s *store.Store, g *store.Group, layout *cluster.Layout, changes int) error {
	const jobKeys, staffEdits = 83, 4
	var policies []string
	for n := range 100_000 {
		if key := fmt.Sprintf("policy/%08d", n); layout.GroupOf(key) == g.ID() {
			policies = append(policies, key)
		}
	}
	r, w, start := rand.New(rand.NewPCG(1, uint64(g.ID()))), g.NewWriter(), time.Now().Add(-25*time.Hour)
	rounds, quietDone := changes/len(layout.Groups)/(jobKeys+staffEdits), make([]int, len(quietKeys))
	var err error
	put := func(c change.Change, key string) {
		if c.Key, c.Op = key, change.Put; err == nil && layout.GroupOf(key) == g.ID() {
			err = w.Append(&c, store.Content{Value: []byte("1")})
		}
	}
	for round := 1; round <= rounds && err == nil; round++ {
		w.Begin(hlc.FromTime(start.Add(24 * time.Hour / time.Duration(rounds) * time.Duration(round))))
		job := change.Change{Actor: fmt.Sprintf("job-%03d", r.IntN(600)), Via: "scheduler"}
		job.Run = job.Actor + "-today"
		for _, key := range policies[r.IntN(len(policies)-jobKeys):][:jobKeys] {
			put(job, key)
		}
		for range staffEdits {
			put(change.Change{Actor: fmt.Sprintf("staff-%05d", r.IntN(40_000)), Via: "app-server"}, policies[r.IntN(len(policies))])
		}
		for i, quiet := range quietKeys {
			for ; quietDone[i] < quiet.changes*round/rounds; quietDone[i]++ {
				put(job, fmt.Sprint(quiet.prefix, quietDone[i]%quiet.keys))
			}
		}
		if fragment, _ := w.Commit(); err == nil {
			err = g.Apply(g.Applied().Index+1, 1, fragment)
		}
		if err == nil && s.DirtyBytes() > 128<<20 {
			err = s.Checkpoint()
		}
	}
	if err == nil {
		err = s.Checkpoint()
	}
	for worked := true; worked && err == nil; {
		worked, err = g.MaintainIndex(func() error { return nil })
	}
	return err
}

// cloneStore shares the files that never change, so that three replicas take the room of one.
func cloneStore(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		target := to + strings.TrimPrefix(path, from)
		if entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		column, rest, _ := strings.Cut(entry.Name(), "-")
		later, _ := filepath.Glob(filepath.Join(filepath.Dir(path), column+"-*.seg"))
		if sealed := strings.HasSuffix(rest, ".seg") && later[len(later)-1] != path; sealed || filepath.Ext(path) == ".sst" || filepath.Ext(path) == ".idx" {
			return os.Link(path, target)
		}
		return vfs.Copy(vfs.Default, path, target)
	})
}

// startWithHistory starts three nodes and six groups that have some history already.
func startWithHistory(t testing.TB, changes int, opts store.Options) *nodetest.Cluster {
	return nodetest.StartWith(t, 3, func(fs vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = 6
		layout, token, err := node.Init(fs, o)
		check(t, err)
		dirOf := func(i int) string { return node.StoreDir(filepath.Join(o.Dir, layout.Nodes[i].Name)) }
		unpaced := opts
		unpaced.Unpaced = true
		s, err := store.Open(fs, dirOf(0), nil, unpaced)
		check(t, err)
		var groups errgroup.Group
		for _, id := range layout.AllGroups() {
			groups.Go(func() error { return writeHistory(s, s.Group(id), layout, changes) })
		}
		check(t, groups.Wait())
		check(t, s.Close())
		for i := 1; i < 3; i++ {
			check(t, os.RemoveAll(dirOf(i)))
			check(t, cloneStore(dirOf(0), dirOf(i)))
		}
		return layout, token, nil
	}, func(o *node.Options) {
		o.Store.BlockBytes, o.Store.SegmentBytes, o.CacheBytes = opts.BlockBytes, opts.SegmentBytes, max(o.CacheBytes, opts.CacheBytes)
	})
}

// BenchmarkLongHistory times audits whose answers are small, on an idle cluster. Set its length with -changes.
func BenchmarkLongHistory(b *testing.B) {
	c := startWithHistory(b, *historyChanges, store.Options{CacheBytes: 512 << 20}).Dial()
	run := func(name string, ask func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			began := cpuTime(b)
			for b.Loop() {
				ask(b)
			}
			b.ReportMetric((cpuTime(b)-began).Seconds()*1000/float64(b.N), "cpu-ms/op")
		})
	}
	for _, quiet := range quietKeys {
		run(fmt.Sprint("prefix-of-", quiet.keys), func(b *testing.B) {
			if rows := audit(b, c, &pb.AuditRequest{Prefix: quiet.prefix}); len(rows) != quiet.changes {
				b.Fatalf("%d rows, want %d", len(rows), quiet.changes)
			}
		})
	}
	for _, summary := range []struct {
		name  string
		query *pb.AuditRequest
	}{
		{"summary", &pb.AuditRequest{}}, {"summary-of-via", &pb.AuditRequest{Via: "scheduler"}},
		{"summary-of-two-hours", &pb.AuditRequest{From: uint64(hlc.FromTime(time.Now().Add(-9 * time.Hour))), To: uint64(hlc.FromTime(time.Now().Add(-7 * time.Hour)))}},
	} {
		run(summary.name, func(b *testing.B) {
			_, err := c.Summarize(b.Context(), &pb.SummarizeRequest{Audit: summary.query, By: []string{"actor", "hour"}})
			check(b, err)
		})
	}
}
