package audit_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/testing/protocmp"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t testing.TB, c *client.Client, writes ...client.Write) {
	t.Helper()
	for _, result := range c.Write(t.Context(), writes) {
		check(t, result.Err)
	}
}

func put(key, value string) client.Write {
	return client.Write{Op: client.OpPut, Key: key, Value: []byte(value), Overwrite: true}
}

func audit(t testing.TB, c *client.Client, query *pb.AuditRequest) (changes []*pb.Change) {
	for change, err := range c.Audit(t.Context(), query) {
		check(t, err)
		changes = append(changes, change)
	}
	return changes
}

func TestRowsShowWhatChanged(t *testing.T) {
	c := nodetest.Start(t, 3).Dial()
	write(t, c, put("k", `{"a":{"b":1.50},"c":[1]}`), put("k", `{"a":{"b":2},"d":null}`), put("k", `{"a":{"b":2},"d":null}`),
		client.Write{Op: client.OpDelete, Key: "k", Overwrite: true}, put("k", "7"))
	var got []string
	for _, change := range audit(t, c, &pb.AuditRequest{Before: true, Fields: true, Limit: 2}) {
		fields, err := apijson.Marshal(change.Fields)
		check(t, err)
		got = append(got, fmt.Sprintf("%s %s", change.Before, fields))
	}
	want := []string{
		` [{"path":".","after":{"a":{"b":1.50},"c":[1]}}]`,
		`{"a":{"b":1.50},"c":[1]} [{"path":"a.b","before":1.50,"after":2},{"path":"c","before":[1]},{"path":"d","after":null}]`,
		`{"a":{"b":2},"d":null} []`,
		`{"a":{"b":2},"d":null} [{"path":".","before":{"a":{"b":2},"d":null}}]`,
		` [{"path":".","after":7}]`,
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestASummaryAgreesWithItsAudit(t *testing.T) {
	c := nodetest.Start(t, 3).Dial()
	var writes []client.Write
	for i := range 3000 {
		w := put(fmt.Sprint("p/", i%401), fmt.Sprintf(`{"n":%d,"odd":%d,"f%d":1}`, i, i%2, i%5))
		w.Actor, w.Run = fmt.Sprint("actor-", i*i%7), []string{"", "r1", "r2"}[i%3]
		writes = append(writes, w)
	}
	write(t, c, writes...)
	all := audit(t, c, &pb.AuditRequest{})
	for _, query := range []*pb.AuditRequest{
		{}, {Actors: []string{"actor-1", "actor-4"}}, {Prefix: "p/1"}, {Keys: []string{"p/1", "p/2", "p/1"}}, {Run: "none"},
		{Actors: []string{"actor-1"}, Keys: []string{"p/1", "p/2", "p/3"}},
		{From: all[1000].Version, To: all[2000].Version},
	} {
		summary, err := c.Summarize(t.Context(), &pb.SummarizeRequest{Audit: query})
		check(t, err)
		query.Fields = true
		changes, want, got := audit(t, c, query), map[[2]string]*pb.Count{}, map[[2]string]*pb.Count{}
		for _, change := range changes {
			names := [][2]string{{"actor", change.Actor}, {"run", change.Run}, {"hour", hlc.Timestamp(change.Version).Time().Format("2006-01-02T15:00:00Z")}}
			for _, field := range change.Fields {
				names = append(names, [2]string{"field", field.Path})
			}
			for _, name := range names {
				if want[name] == nil {
					want[name] = &pb.Count{Name: name[1], First: change.Version}
				}
				want[name].Changes, want[name].Last = want[name].Changes+1, change.Version
			}
		}
		for _, breakdown := range summary.Breakdowns {
			for _, count := range breakdown.Counts {
				got[[2]string{breakdown.By, count.Name}] = count
			}
		}
		if diff := cmp.Diff(want, got, protocmp.Transform()); diff != "" || int(summary.Total) != len(changes) {
			t.Errorf("%v: a total of %d for %d changes\n%s", query, summary.Total, len(changes), diff)
		}
	}

	top, err := c.Summarize(t.Context(), &pb.SummarizeRequest{Audit: &pb.AuditRequest{Limit: 2}, By: []string{"field"}})
	check(t, err)
	if b := top.Breakdowns[0]; len(top.Breakdowns) != 1 || len(b.Counts) != 2 || b.Counts[0].Name != "n" || b.OthersAtMost == 0 {
		t.Errorf("the two busiest fields: %v", top)
	}
}

func TestTheFeedGivesEachChangeOnceWhileNodesCrash(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	writer, follower := cluster.Dial(), cluster.Dial()
	var work sync.WaitGroup
	writing, stop := context.WithCancel(t.Context())
	defer work.Wait()
	defer stop()
	for w := range 4 {
		work.Go(func() {
			for i := 0; writing.Err() == nil; i++ {
				var batch []client.Write
				for k := range 1 + 10*w {
					batch = append(batch, put(fmt.Sprint("k/", (i+k)%200), fmt.Sprint(i)))
				}
				writer.Write(t.Context(), batch) // the audit says which were applied
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	var fed []*pb.Change
	query := &pb.FeedRequest{Audit: &pb.AuditRequest{Prefix: "k/", Limit: 97}}
	next := func() int {
		page, err := follower.FeedPage(t.Context(), query)
		check(t, err)
		fed, query.Audit.Cursor = append(fed, page.Changes...), page.Cursor
		return len(page.Changes)
	}
	followFor := func(changes int) {
		for goal := len(fed) + changes; len(fed) < goal; {
			next()
		}
	}
	for i := range cluster.Layout.Nodes {
		followFor(1000)
		cluster.Kill(i)
		followFor(1000)
		cluster.Restart(i)
		cluster.AwaitReady(i)
	}
	stop()
	work.Wait()
	for more := true; more; {
		more = next() > 0
	}
	all := audit(t, follower, &pb.AuditRequest{Prefix: "k/"})
	if !slices.EqualFunc(all, fed, func(a, b *pb.Change) bool { return a.Key == b.Key && a.Version == b.Version }) {
		t.Errorf("the feed's %d changes are not history's %d", len(fed), len(all))
	}
}

func TestTheFeedStartsWhereItIsToldAndWaits(t *testing.T) {
	c := nodetest.Start(t, 3).Dial()
	write(t, c, put("old", "1"))
	feed := func(req *pb.FeedRequest) (keys []string, cursor string) {
		page, err := c.FeedPage(t.Context(), req)
		check(t, err)
		for _, change := range page.Changes {
			keys = append(keys, change.Key)
		}
		return keys, page.Cursor
	}
	none, now := feed(&pb.FeedRequest{FromNow: true})
	_, future := feed(&pb.FeedRequest{Audit: &pb.AuditRequest{From: uint64(client.VersionAt(time.Now().Add(time.Hour)))}})
	time.AfterFunc(100*time.Millisecond, func() { c.Write(t.Context(), []client.Write{put("new", "1")}) })
	awaited, _ := feed(&pb.FeedRequest{Audit: &pb.AuditRequest{Cursor: now}, FromNow: true, WaitMs: pb.MaxFeedWaitMs})
	early, _ := feed(&pb.FeedRequest{Audit: &pb.AuditRequest{Cursor: future}})
	all, _ := feed(&pb.FeedRequest{})
	if got := fmt.Sprint(none, awaited, early, all); got != "[] [new] [] [old new]" {
		t.Error(got)
	}

	page, err := c.AuditPage(t.Context(), &pb.AuditRequest{Limit: 1})
	check(t, err)
	for _, bad := range []*pb.FeedRequest{
		{Audit: &pb.AuditRequest{Cursor: now, Prefix: "n"}}, {Audit: &pb.AuditRequest{Cursor: page.Cursor}}, {Audit: &pb.AuditRequest{To: 1}},
		{Audit: &pb.AuditRequest{From: 1}, FromNow: true}, {WaitMs: pb.MaxFeedWaitMs + 1},
	} {
		if _, err := c.FeedPage(t.Context(), bad); client.CodeOf(err) != client.CodeInvalid {
			t.Errorf("%v: %v", bad, err)
		}
	}
}

// Later rows are larger than the look ahead takes them to be, so some of its parts need several pages.
func TestFetchingAheadLosesAndRepeatsNothing(t *testing.T) {
	c := nodetest.Start(t, 3).Dial()
	var writes []client.Write
	for i := range 1000 {
		writes = append(writes, put(fmt.Sprint("k", i), "1"))
	}
	write(t, c, writes[:500]...)
	for i := range 25 {
		write(t, c, put(fmt.Sprint("large", i), fmt.Sprintf(`"%0900000d"`, i)))
	}
	write(t, c, writes[500:]...)
	var want []*pb.Change
	for query := (&pb.AuditRequest{Limit: 100, LookAhead: true}); len(want) == 0 || query.Cursor != ""; {
		page, err := c.AuditPage(t.Context(), query)
		check(t, err)
		if len(want) == 0 && len(page.Ahead) > 0 && (len(page.Ahead) != 9 || page.AheadRows != 100) {
			t.Errorf("%d cursors ahead, %d rows apart", len(page.Ahead), page.AheadRows)
		}
		want, query.Cursor = append(want, page.Changes...), page.Cursor
	}
	for _, limit := range []uint32{1, 7, 25, 205, 1025} {
		got := audit(t, c, &pb.AuditRequest{Limit: limit})
		if len(got) != 1025 || !slices.EqualFunc(got, want, func(a, b *pb.Change) bool { return a.Key == b.Key && a.Version == b.Version }) {
			t.Errorf("in pages of %d, the %d changes are not history's %d", limit, len(got), len(want))
		}
	}
}

// Pages are sized by guesses from the rows before, so here the sizes change abruptly both ways.
func TestAPageEndsBeforeTheRowThatWouldPassItsBytes(t *testing.T) {
	c := nodetest.Start(t, 3).Dial()
	var want []string
	for i, size := range slices.Concat(slices.Repeat([]int{1}, 40), slices.Repeat([]int{900_000}, 22), slices.Repeat([]int{1, 3000}, 30)) {
		want = append(want, fmt.Sprintf(`"%0*d"`, size, i))
		write(t, c, put(fmt.Sprint("k", i), want[i]))
	}
	var got []string
	var lengths []int
	for query := (&pb.AuditRequest{Limit: 1000}); len(got) == 0 || query.Cursor != ""; {
		page, err := c.AuditPage(t.Context(), query)
		check(t, err)
		for _, change := range page.Changes {
			got = append(got, string(change.Value))
		}
		lengths, query.Cursor = append(lengths, len(page.Changes)), page.Cursor
	}
	if !slices.Equal(got, want) || !slices.Equal(lengths, []int{44, 4, 4, 4, 4, 62}) {
		t.Errorf("pages of %v rows; the values are right: %t", lengths, slices.Equal(got, want))
	}
}

// A cursor says where the next pages end, which holds only while the limit, the rows' sizes and the
// matches' density stay as they were. Here they all change.
func TestPagesAreFullWhateverTheirCursorsExpect(t *testing.T) {
	c, r := nodetest.Start(t, 3).Dial(), rand.New(rand.NewPCG(1, 0))
	for batch := range 60 {
		var writes []client.Write
		for i := range 250 {
			prefix, size := "a", 1
			if batch/10%3 == 1 && i > 0 {
				prefix = "b"
			} else if batch == 33 {
				size = 60_000
			}
			writes = append(writes, put(fmt.Sprint(prefix, batch%20, "/", i), fmt.Sprintf(`"%0*d"`, size, batch)))
		}
		write(t, c, writes...)
	}
	for _, prefix := range []string{"", "a"} {
		read := func(limit func() uint32) (all []*pb.Change) {
			left := -1 // the bytes that the last page left unused, if it was short of its rows
			for query := (&pb.AuditRequest{Prefix: prefix, Before: true}); all == nil || query.Cursor != ""; {
				query.Limit = limit()
				page, err := c.AuditPage(t.Context(), query)
				check(t, err)
				rows, bytes := len(page.Changes), 0
				for _, change := range page.Changes {
					bytes += change.SizeVT()
				}
				if rows == 0 || rows > int(query.Limit) || bytes > pb.MaxPageBytes || page.Changes[0].SizeVT() <= left {
					t.Fatalf("a page has %d of %d rows, in %d bytes, after one that left %d", rows, query.Limit, bytes, left)
				}
				if left = -1; rows < int(query.Limit) {
					left = pb.MaxPageBytes - bytes
				}
				all, query.Cursor = append(all, page.Changes...), page.Cursor
			}
			return all
		}
		want := read(func() uint32 { return 100 }) // these cursors expect nothing
		for _, others := range [][]uint32{{250}, {1, 201, 251, 3000}} {
			got := read(func() uint32 {
				if r.IntN(4) > 0 {
					return 250
				}
				return others[r.IntN(len(others))]
			})
			if len(got) < 10_000 || !slices.EqualFunc(got, want, func(a, b *pb.Change) bool { return proto.Equal(a, b) }) {
				t.Errorf("under %q, with limits of %v: %d changes are not history's %d", prefix, others, len(got), len(want))
			}
		}
	}
}
