package service_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// document returns an object of about size bytes. Another letter changes 40% of it.
func document(size int, letter string) []byte {
	return fmt.Appendf(nil, `{"n":0,"a":%q,"b":%q}`, strings.Repeat(letter, size*2/5), strings.Repeat("b", size*3/5))
}

// writeAll applies n writes, a few megabytes at a time, and returns their versions.
func (l live) writeAll(n int, nth func(i int) *pb.Write) (versions []uint64) {
	l.t.Helper()
	for i := 0; i < n; {
		batch := batchOf()
		for size := 0; i < n && size < 3<<20 && len(batch.Writes) < 2000; i++ {
			w := nth(i)
			batch.Writes, size = append(batch.Writes, w), size+w.SizeVT()
		}
		for _, result := range must[*pb.WriteResponse](l.t)(pb.NewRecantClient(l.conn).Write(withToken(l.t.Context(), l.Token), batch)).Results {
			if result.Error != nil {
				l.t.Fatal(result.Error)
			}
			versions = append(versions, result.Version)
		}
	}
	return versions
}

func (l live) putAll(prefix string, n int, value []byte, run string) {
	l.writeAll(n, func(i int) *pb.Write {
		return &pb.Write{Op: pb.Op_OP_PUT, Key: fmt.Sprint(prefix, i), Value: value, Overwrite: true, Run: run}
	})
}

func (l live) patchAll(prefix string, n int) []uint64 {
	return l.writeAll(n, func(i int) *pb.Write {
		return &pb.Write{Op: pb.Op_OP_PATCH, Key: fmt.Sprint(prefix, i), Value: []byte(`{"n":1}`), Unconditional: true}
	})
}

// flood sends a request many times at once, calls meanwhile until a few have been served, and drops the rest.
func (l live) flood(token, request string, callers int, meanwhile func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	parts := append(strings.SplitN(request, " ", 3), "")
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	var served, ended atomic.Int64
	for range callers {
		calls.Go(func() {
			defer ended.Add(1)
			req, _ := http.NewRequestWithContext(ctx, parts[0], l.Layout.Nodes[0].URL()+parts[1], strings.NewReader(parts[2]))
			req.Header.Set("Authorization", "Bearer "+token)
			if resp, err := http.DefaultClient.Do(req); err == nil {
				defer resp.Body.Close()
				if _, err := io.Copy(io.Discard, resp.Body); err == nil && resp.StatusCode == http.StatusOK {
					served.Add(1)
				}
			}
		})
	}
	for served.Load() < 8 && ended.Load() < int64(callers) && !l.t.Failed() {
		meanwhile()
	}
	if served.Load() == 0 && !l.t.Failed() {
		l.t.Errorf("%.60s: none was served", request)
	}
}

// ranApart runs the test in a process whose collector stops the world, unless this is that process.
// Beside a running collector, all that is allocated counts as live, garbage too.
func ranApart(t *testing.T) bool {
	const exact = "gcstoptheworld=1"
	if os.Getenv("GODEBUG") == exact {
		return false
	}
	runAgain(t, "^"+t.Name()+"$", "GODEBUG="+exact)
	return true
}

// liveMiB is exact in a test that runs apart.
func liveMiB() int {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	heapMiB()
	metrics.Read(live)
	return int(live[0].Value.Uint64() >> 20)
}

func TestAFloodOfLargeReadsTakesBoundedMemory(t *testing.T) {
	slow.Test(t)
	if testing.Short() {
		t.Skip("it fills half a gibibyte")
	}
	if ranApart(t) {
		return
	}
	l := startLive(t)
	l.putAll("big/", 30, document(880_000, "x"), "")
	l.putAll("big/", 30, document(880_000, "y"), "bad")
	l.patchAll("big/", 1)
	l.putAll("small/", 30, document(100, "x"), "")
	id, job := l.undo(`{"run":"bad"}`), l.token("job", `["reader","auditor"]`, "null")
	var keys []string
	for i := range 30 {
		keys = append(keys, fmt.Sprint("big/", i))
	}
	list := `["` + strings.Join(keys, `","`) + `"]`
	for _, request := range []string{
		"GET /v1/records?prefix=big/",
		`POST /v1/audit {"prefix":"big/","before":true,"fields":true}`,
		`POST /v1/audit/feed {"prefix":"big/"}`,
		`POST /v1/export {"keys":` + list + `}`,
		`POST /v1/read {"keys":` + list + `}`,
		"GET /v1/rollbacks/" + id + "/conflicts/big/0",
	} {
		const callers, mostMiB = 400, 1200 // for the three nodes together
		before, peak := liveMiB(), 0
		l.flood(job, request, callers, func() {
			if peak = max(peak, liveMiB()-before); peak > mostMiB {
				t.Errorf("%.60s: the heap grew by %d MiB", request, peak)
			}
			wantEqual(t, len(l.mustHTTP(l.Token, "GET /v1/records?prefix=small/").Records), 30)
		})
		t.Logf("%.40s: %d MiB", request, peak)
		l.await("all the memory is given back", func() bool {
			return l.metric("recant_request_bytes_in_flight")+l.metric("recant_read_bytes_reserved")+l.metric("recant_replica_read_bytes_reserved") == 0
		})
	}
}

func TestAnAuditOfChangesWithManyReadsTakesBoundedMemory(t *testing.T) {
	slow.Test(t)
	if testing.Short() {
		t.Skip("it writes 300 MB of reads")
	}
	if ranApart(t) {
		return
	}
	const changes, mostMiB = 300, 150
	l := startAlone(t)
	reads := make([]*pb.Ref, pb.MaxReads)
	versions := l.writeAll(len(reads), func(i int) *pb.Write {
		reads[i] = &pb.Ref{Key: fmt.Sprintf("%01000d", i)}
		return &pb.Write{Op: pb.Op_OP_PUT, Key: reads[i].Key, Value: []byte("1")}
	})
	for i, version := range versions {
		reads[i].Version = version
	}
	l.writeAll(changes, func(i int) *pb.Write {
		return &pb.Write{Op: pb.Op_OP_PUT, Key: fmt.Sprint("sum/", i), Value: []byte("1"), Reads: reads, Run: "sums"}
	})
	before, peak := liveMiB(), 0
	l.flood(l.Token, `POST /v1/audit {"run":"sums","limit":10000}`, 1, func() {
		peak = max(peak, liveMiB()-before)
		time.Sleep(20 * time.Millisecond) // the node stands still for each sample
	})
	if peak > mostMiB {
		t.Errorf("the heap grew by %d MiB", peak)
	}
}

// largestTransaction relies on a transaction's versions being consecutive nanoseconds.
func largestTransaction(versions []uint64) (largest int) {
	slices.Sort(versions)
	for start, i := 0, 0; i < len(versions); i++ {
		if i > 0 && versions[i] != versions[i-1]+1 {
			start = i
		}
		largest = max(largest, i+1-start)
	}
	return largest
}

func TestATransactionIsBoundedByItsRecordsSize(t *testing.T) {
	slow.Test(t)
	const n, most = 40, 3
	l := startAlone(t)
	client, ctx := pb.NewRecantClient(l.conn), withToken(t.Context(), l.Token)
	versionsOf := func(id string) (versions []uint64) {
		for req := (&pb.AuditRequest{Rollback: id, Prefix: "big/"}); versions == nil || req.Cursor != ""; {
			page := must[*pb.AuditResponse](t)(client.Audit(ctx, req, grpc.MaxCallRecvMsgSize(pb.MaxMessageBytes)))
			for _, change := range page.Changes {
				versions = append(versions, change.Version)
			}
			req.Cursor = page.Cursor
		}
		return versions
	}
	check := func(what string, versions []uint64) {
		t.Helper()
		if got := largestTransaction(versions); got > most || len(versions) != n {
			t.Errorf("%d %s, and %d in one transaction", len(versions), what, got)
		}
	}
	l.putAll("big/", n, document(880_000, "x"), "")
	check("patches", l.patchAll("big/", n))

	// Each key is a target twice, so that the cursor must stop between a key's targets.
	l.putAll("big/", n, document(880_000, "y"), "bad")
	l.putAll("big/", n, document(880_000, "z"), "bad")
	id := l.undo(`{"run":"bad"}`)
	check("reverts", versionsOf(id))
	if counts := must[*pb.Rollback](t)(client.GetRollback(ctx, &pb.GetRollbackRequest{Id: id})).Counts; counts.Targets != 2*n || counts.Reverted != n {
		t.Errorf("the counts are %v", counts)
	}

	// Restoring these deletes them, which writes no value.
	l.putAll("big/new/", n, document(880_000, "x"), "worse")
	l.putAll("big/new/", n, document(880_000, "y"), "")
	id = l.undo(`{"run":"worse"}`)
	job := must[*pb.Resolution](t)(client.CreateResolution(ctx, &pb.CreateResolutionRequest{Id: id, Action: pb.ResolveAction_RESOLVE_ACTION_RESTORE}))
	l.await("all are restored", func() bool {
		return l.mustHTTP(l.Token, "GET /v1/rollbacks/%s/resolutions/%s", id, job.Id).State == "complete"
	})
	check("resolves", versionsOf(id))

	l.putAll("small/", 200, document(3000, "x"), "")
	if got := largestTransaction(l.patchAll("small/", 200)); got < 50 {
		t.Errorf("at most %d small patches share a transaction", got)
	}
}

func TestEveryPageFitsAStockClient(t *testing.T) {
	l := startAlone(t)
	conn := must[*grpc.ClientConn](t)(grpc.NewClient(l.Layout.Nodes[0].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	client, ctx := pb.NewRecantClient(conn), withToken(t.Context(), l.Token)
	wantRows := func(what string, want int, page func(cursor string) (rows int, next string, err error)) {
		t.Helper()
		got := 0
		for first, cursor := true, ""; first || cursor != ""; first = false {
			rows, next, err := page(cursor)
			if err != nil {
				t.Errorf("%s: %v", what, err)
				return
			}
			got, cursor = got+rows, next
		}
		if got != want {
			t.Errorf("%s: %d rows, want %d", what, got, want)
		}
	}
	const many = 4500
	long := "long/" + strings.Repeat(`"`, 1000) // twice as long in an export
	l.putAll("mid/", 100, document(50_000, "x"), "")
	for i, letter := range []string{"a", "b", "c"} { // each is one field of a megabyte
		l.putAll("whole/", 2, []byte(`"`+strings.Repeat(letter, pb.MaxValueBytes-2)+`"`), []string{"", "bad", ""}[i])
	}
	for i := range 7 {
		l.putAll("hot/", 1, document(880_000, fmt.Sprint(min(i, 1))), map[int]string{1: "bad"}[i])
	}
	l.putAll(long, many, []byte("1"), "bad")
	l.putAll(long, many, []byte("2"), "")

	for _, q := range []struct {
		prefix           string
		limit            uint32
		records, changes int
	}{{"mid/", 0, 100, 100}, {"whole/", 0, 2, 6}, {"long/", pb.MaxPageRows, many, 2 * many}} {
		wantRows("a scan of "+q.prefix, q.records, func(cursor string) (int, string, error) {
			page, err := client.Scan(ctx, &pb.ScanRequest{Prefix: q.prefix, Limit: q.limit, Cursor: cursor})
			return len(page.GetRecords()), page.GetCursor(), err
		})
		wantRows("an audit of "+q.prefix, q.changes, func(cursor string) (int, string, error) {
			page, err := client.Audit(ctx, &pb.AuditRequest{Prefix: q.prefix, Limit: q.limit, Cursor: cursor, Before: true, Fields: true, LookAhead: true})
			return len(page.GetChanges()), page.GetCursor(), err
		})
		wantRows("a feed of "+q.prefix, q.changes, func(cursor string) (int, string, error) {
			page, err := client.Feed(ctx, &pb.FeedRequest{Audit: &pb.AuditRequest{Prefix: q.prefix, Limit: q.limit, Cursor: cursor}})
			if len(page.GetChanges()) == 0 {
				return 0, "", err
			}
			return len(page.Changes), page.Cursor, err
		})
		wantRows("an export of "+q.prefix, q.changes, func(cursor string) (int, string, error) {
			page, err := pb.NewEvidenceClient(conn).Export(ctx, &pb.ExportRequest{Prefix: q.prefix, Limit: q.limit, Cursor: cursor})
			return strings.Count(string(page.GetLines()), "\n"), page.GetCursor(), err
		})
	}

	id := l.undo(`{"run":"bad"}`)
	wantRows("a rollback's keys", many+3, func(cursor string) (int, string, error) {
		page, err := client.ListRollbackKeys(ctx, &pb.ListRollbackKeysRequest{Id: id, Limit: pb.MaxPageRows, Cursor: cursor})
		return len(page.GetKeys()), page.GetCursor(), err
	})
	wantRows("its conflicts", many+3, func(cursor string) (int, string, error) {
		page, err := client.ListConflicts(ctx, &pb.ListConflictsRequest{Id: id, Limit: pb.MaxPageRows, Cursor: cursor})
		return len(page.GetConflicts()), page.GetCursor(), err
	})
	for key, flagged := range map[string]int{"hot/0": 5, "whole/0": 1} {
		wantRows("the conflict on "+key, flagged, func(cursor string) (int, string, error) {
			page, err := client.GetConflict(ctx, &pb.GetConflictRequest{Id: id, Key: key, Cursor: cursor})
			return len(page.GetChanges()), page.GetCursor(), err
		})
	}
}

// The limits follow the process's, so the tests run again in one that has next to nothing to spare.
func TestLargeRecordsOnASmallHeap(t *testing.T) {
	slow.Test(t)
	runAgain(t, "TestEveryPageFitsAStockClient|TestBatchesOfAnySizesAreReadWhole", "GOMEMLIMIT=384MiB")
}

// runAgain runs tests in a process of their own, with one more variable in its environment.
func runAgain(t *testing.T, tests, variable string) {
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+tests)
	again.Env = append(os.Environ(), variable)
	if output, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestBatchesOfAnySizesAreReadWhole(t *testing.T) {
	l := startLive(t)
	var reads sync.WaitGroup
	for _, batch := range []struct{ keys, bytes int }{{1, 1_000_000}, {3, 70_000}, {25, 500_000}, {300, 20_000}, {70, 150_000}} {
		prefix, value := fmt.Sprint(batch.keys, "/"), document(batch.bytes, "x")
		l.putAll(prefix, batch.keys, value, "")
		keys := make([]string, batch.keys)
		for i := range keys {
			keys[i] = fmt.Sprint(prefix, i)
		}
		for range 3 {
			reads.Go(func() {
				var page *pb.ReadResponse
				err := nodetest.Repeat(t, func() (err error) {
					page, err = pb.NewRecantClient(l.conn).Read(withToken(t.Context(), l.Token), &pb.ReadRequest{Keys: keys}, grpc.MaxCallRecvMsgSize(pb.MaxMessageBytes))
					return err
				})
				if err != nil || !slices.EqualFunc(page.Records, keys, func(r *pb.Record, key string) bool { return r.Key == key && bytes.Equal(r.Value, value) }) {
					t.Errorf("%+v: %d records, %v", batch, len(page.GetRecords()), err)
				}
			})
		}
	}
	// Each editor holds room for a value while it waits for its turn, so on a small heap the last have none.
	for range 40 {
		reads.Go(func() {
			resp, err := pb.NewRecantClient(l.conn).Get(withToken(t.Context(), l.Token), &pb.GetRequest{Keys: []string{"3/0"}, ForUpdate: true})
			if err != nil || len(resp.Records[0].Value) < 70_000 || resp.Records[0].Turn == 0 {
				t.Errorf("an editor got %d bytes: %v", resp.SizeVT(), firstError(resp.GetRecords(), err))
			}
		})
	}
	reads.Wait()
}

func TestRepliesToHEADDoNotCountAsUnread(t *testing.T) {
	l := startAlone(t)
	l.putAll("big/", 1, document(880_000, "x"), "")
	for i := range 400 { // more than a caller's share, on one connection
		req := must[*http.Request](t)(http.NewRequestWithContext(t.Context(), http.MethodHead, l.Layout.Nodes[0].URL()+"/v1/records?prefix=big/", nil))
		req.Header.Set("Authorization", "Bearer "+l.Token)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		if _ = resp.Body.Close(); resp.StatusCode != http.StatusOK {
			t.Fatalf("request %d: %s", i, resp.Status)
		}
	}
}
