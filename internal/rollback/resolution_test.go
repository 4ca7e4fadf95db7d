package rollback_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// resolvedRecords is enough for a resolution to be caught half done.
const resolvedRecords = 24_000

const merge = recantpb.ResolveAction_RESOLVE_ACTION_MERGE

// tangle is a complete rollback in which each of n records is a conflict that can be merged.
type tangle struct {
	badDay
	id string
}

// policy is about 500 bytes, in 20 fields.
func policy(i int) string {
	var text strings.Builder
	fmt.Fprintf(&text, `{"n":%d,"by":"import"`, i)
	for field := range 18 {
		fmt.Fprintf(&text, `,"field%02d":"%014x"`, field, i*(field+1))
	}
	return text.String() + "}"
}

func mergedPolicy(i int) string { return strings.TrimSuffix(policy(i), "}") + `,"tax":1}` }

func edit(actor, key, fields string) *recantpb.Write {
	return &recantpb.Write{Op: recantpb.Op_OP_PATCH, Actor: actor, Key: key, Value: []byte(fields), Unconditional: true}
}

func (h *harness) tangle(job string, n int) *tangle {
	h.t.Helper()
	d := &tangle{badDay: badDay{job: job, n: n}}
	good := h.write(n, func(i int) *recantpb.Write { return put("import", d.key(i), policy(i)) })
	bad := h.write(n, func(i int) *recantpb.Write { return upon(good[i], patch(job, d.key(i))) })
	h.write(n, func(i int) *recantpb.Write {
		return upon(bad[i], edit(fmt.Sprint("clerk", i%50), d.key(i), `{"tax":1}`))
	})
	d.id = h.create(d.request())
	h.await(d.id, complete)
	return d
}

func (h *harness) startMerge(d *tangle) *recantpb.Resolution {
	h.t.Helper()
	job, err := try(h.keyed(fmt.Sprint("turn ", h.turn)), h, api.CreateResolution, &recantpb.CreateResolutionRequest{Id: d.id, Action: merge})
	if err != nil {
		h.t.Fatal(err)
	}
	return job
}

func (h *harness) awaitJob(job *recantpb.Resolution, what string, holds func(*recantpb.Resolution) bool) *recantpb.Resolution {
	h.t.Helper()
	h.eventually(what, func() bool {
		job = call(h, api.GetResolution, &recantpb.GetResolutionRequest{Id: job.GetRollback(), Job: job.GetId()})
		return holds(job)
	})
	return job
}

func (h *harness) awaitEnd(job *recantpb.Resolution) *recantpb.Resolution {
	h.t.Helper()
	return h.awaitJob(job, "the job is complete", func(j *recantpb.Resolution) bool { return j.GetState() == complete })
}

func (h *harness) awaitProgress(job *recantpb.Resolution) {
	h.t.Helper()
	h.awaitJob(job, "the job has resolved a key", func(j *recantpb.Resolution) bool { return j.GetCounts().GetResolved() > 0 })
}

// load keeps adding a note to random records, a batch at a time on each node, until it is stopped.
// stop returns how many writes were acknowledged.
func (h *harness) load(key func(*rand.Rand) string, batch int, every time.Duration) (stop func() int64) {
	ctx, cancel := context.WithCancel(h.ctx)
	var wg sync.WaitGroup
	var written atomic.Int64
	for seed, node := range h.nodes {
		wg.Go(func() {
			rng, tick := rand.New(rand.NewPCG(uint64(seed), 0)), time.Tick(every)
			for ; ctx.Err() == nil; <-tick {
				req := &recantpb.WriteRequest{}
				for range batch {
					req.Writes = append(req.Writes, edit("racer", key(rng), `{"note":1}`))
				}
				resp, _ := node.Write(context.WithoutCancel(ctx), req)
				written.Add(int64(len(slices.DeleteFunc(resp.GetResults(), func(r *recantpb.WriteResult) bool { return r.GetError() != nil }))))
			}
		})
	}
	return func() int64 { cancel(); wg.Wait(); return written.Load() }
}

func (h *harness) skipped(job *recantpb.Resolution) map[string]recantpb.SkipReason {
	h.t.Helper()
	reasons := map[string]recantpb.SkipReason{}
	for req := (&recantpb.ListSkipsRequest{Id: job.GetRollback(), Job: job.GetId(), Limit: 70}); ; {
		page := call(h, api.ListSkips, req)
		for _, skip := range page.GetSkipped() {
			reasons[skip.GetKey()] = skip.GetReason()
		}
		if req.Cursor = page.GetCursor(); req.Cursor == "" {
			return reasons
		}
	}
}

// checkMerge holds a complete job against history: each key has one right resolve, on top of the
// version that was reviewed, or else was changed since and is reported. It returns the newest resolve.
func (h *harness) checkMerge(d *tangle, job *recantpb.Resolution) (newest uint64) {
	h.t.Helper()
	histories, skipped := map[string][]*recantpb.Change{}, h.skipped(job)
	for _, c := range h.audit(&recantpb.AuditRequest{Prefix: d.job + "/policy/"}) {
		histories[c.GetKey()] = append(histories[c.GetKey()], c)
	}
	isResolve := func(c *recantpb.Change) bool { return c.GetOp() == recantpb.Op_OP_RESOLVE }
	for i := range d.n {
		history := histories[d.key(i)]
		next := slices.IndexFunc(history, func(c *recantpb.Change) bool { return c.GetVersion() > job.GetAsOf() })
		if next < 0 || slices.ContainsFunc(history[next+1:], isResolve) {
			h.t.Fatalf("%s has the history %v", d.key(i), history)
		}
		c, want := history[next], recantpb.SkipReason_SKIP_REASON_CHANGED
		if isResolve(c) {
			want, newest = 0, max(newest, c.GetVersion())
			if strings.Replace(string(c.GetValue()), `,"note":1`, "", 1) != mergedPolicy(i) || c.GetRun() != job.GetId() {
				h.t.Fatalf("%s was resolved by %v", d.key(i), c)
			}
		}
		if skipped[d.key(i)] != want {
			h.t.Fatalf("%s is reported as %v, and has the history %v", d.key(i), skipped[d.key(i)], history)
		}
	}
	n, left := uint64(d.n), uint64(len(skipped))
	want := &recantpb.ResolutionCounts{Matched: n, Resolved: n - left, Skipped: left, Changed: left}
	if counts := h.status(d.id).GetCounts(); job.GetCounts().String() != want.String() || counts.GetOpen() != left || counts.GetResolved() != n-left {
		h.t.Errorf("the job counts %v and the rollback %v, want %v", job.GetCounts(), counts, want)
	}
	return newest
}

// marked returns how many of the records say, when read, that they have an open conflict.
func (h *harness) marked(d *tangle) (n uint64) {
	h.t.Helper()
	for first := 0; first < d.n; first += 4000 {
		req := &recantpb.GetRequest{}
		for i := first; i < min(first+4000, d.n); i++ {
			req.Keys = append(req.Keys, d.key(i))
		}
		for _, r := range call(h, api.Get, req).GetRecords() {
			if slices.Contains(r.GetOpenConflicts(), d.id) {
				n++
			}
		}
	}
	return n
}

func TestResolutionResumesAfterCrashes(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h, interrupted := newHarness(t), 0
	for name, victims := range [][]int{{0}, {1}, {1, 2}, {0, 1, 2}} { // counted from the rollback's node
		d := h.tangle(fmt.Sprint("job", name), scaled(resolvedRecords))
		stopRacing := h.load(func(rng *rand.Rand) string { return d.key(rng.IntN(d.n)) }, 5, 5*time.Millisecond)
		driver, job := h.driverOf(d.id), h.startMerge(d)
		h.awaitProgress(job)
		for _, victim := range victims {
			h.Kill((driver + victim) % 3)
		}
		killed := uint64(time.Now().UnixNano())
		if len(victims) == 1 {
			h.awaitEnd(job) // the two that are left are enough
		}
		for _, victim := range victims {
			h.Restart((driver + victim) % 3)
		}
		job = h.awaitEnd(job)
		stopRacing()
		if h.checkMerge(d, job) > killed {
			interrupted++
		}
		h.eventually("reads mark just the skipped keys", func() bool { return h.marked(d) == job.GetCounts().GetSkipped() })
		for i := range h.nodes {
			h.AwaitReady(i)
		}
	}
	if t.Logf("%d jobs were at work when the nodes died", interrupted); interrupted == 0 {
		t.Error("so nothing was resumed")
	}
}

func TestCancelStopsAResolutionInEveryGroup(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := newHarness(t)
	d := h.tangle("job", scaled(resolvedRecords))
	// A suspension holds the job wherever it has got to, so that the cancel cannot come too late.
	job, suspension := h.startMerge(d), &recantpb.SetSuspensionRequest{Actor: "admin", Suspended: true}
	call(h, api.SetSuspension, suspension)
	job = call(h, api.CancelResolution, &recantpb.CancelResolutionRequest{Id: d.id, Job: job.GetId()})
	suspension.Suspended = false
	call(h, api.SetSuspension, suspension)
	h.Kill(h.driverOf(d.id))

	rest := h.awaitEnd(h.startMerge(d)).GetCounts()
	written := uint64(len(h.audit(&recantpb.AuditRequest{Run: job.GetId()})))
	if job.GetState() != cancelled || written != job.GetCounts().GetResolved() || rest.GetMatched() != uint64(d.n)-written || rest.GetSkipped() != 0 {
		t.Errorf("cancelled as %v; history has %d of its resolves, and a second job counts %v", job, written, rest)
	}
}

func TestMarksComeUnaskedAndOutliveEveryNode(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	d := h.tangle("job", 300)
	h.eventually("reads mark every key", func() bool { return h.marked(d) == 300 })
	seen := call(h, api.GetConflict, &recantpb.GetConflictRequest{Id: d.id, Key: d.key(7)}).GetCurrent().GetVersion()
	if _, err := try(h.keyed("once"), h, api.Resolve, &recantpb.ResolveRequest{Id: d.id, Key: d.key(7), Action: merge, IfVersion: seen}); err != nil {
		t.Fatal(err)
	}
	if r := call(h, api.Get, &recantpb.GetRequest{Keys: []string{d.key(7)}}).GetRecords()[0]; len(r.GetOpenConflicts()) > 0 {
		t.Errorf("just after its resolve, the record is %v", r)
	}
	for i := range h.nodes {
		h.Kill(i)
	}
	for i := range h.nodes {
		h.Restart(i)
	}
	h.eventually("reads mark the other keys again", func() bool { return h.marked(d) == 299 })
}

// BenchmarkResolve takes a tangle from its first grouping to no open conflict, beside 30,000 writes a second.
func BenchmarkResolve(b *testing.B) {
	for _, n := range []int{100_000, 600_000, 1_000_000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			h := newHarness(b)
			h.write(10_000, func(i int) *recantpb.Write { return put("import", fmt.Sprint("busy/", i), policy(i)) })
			for i := 0; b.Loop(); i++ {
				d := h.tangle(fmt.Sprint("job", i), n)
				began, stop := time.Now(), h.load(func(rng *rand.Rand) string { return fmt.Sprint("busy/", rng.IntN(10_000)) }, 500, 50*time.Millisecond)
				timed := func(name string, work func()) {
					began := time.Now()
					work()
					b.ReportMetric(time.Since(began).Seconds(), name+"-s")
				}
				group := func(by ...recantpb.Facet) func() {
					return func() {
						if total := call(h, api.GroupConflicts, &recantpb.GroupConflictsRequest{Id: d.id, By: by}).GetTotal(); total != uint64(n) {
							b.Fatalf("%d conflicts", total)
						}
					}
				}
				timed("1-filed", group(recantpb.Facet_FACET_KIND))
				timed("2-by-kind", group(recantpb.Facet_FACET_KIND))
				timed("3-by-actors", group(recantpb.Facet_FACET_ACTORS, recantpb.Facet_FACET_FIELDS))
				timed("4-again", group(recantpb.Facet_FACET_ACTORS, recantpb.Facet_FACET_FIELDS))
				timed("5-page", func() {
					call(h, api.ListConflicts, &recantpb.ListConflictsRequest{Id: d.id, Actors: []string{"clerk7"}})
				})
				timed("6-merge", func() {
					if counts := h.awaitEnd(h.startMerge(d)).GetCounts(); counts.GetResolved() != uint64(n) {
						b.Fatal(counts)
					}
				})
				timed("7-none-open", func() { h.eventually("none is open", func() bool { return h.status(d.id).GetCounts().GetOpen() == 0 }) })
				b.ReportMetric(float64(stop())/time.Since(began).Seconds(), "writes/s")
			}
		})
	}
}
