package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

func askEvidence[Req, Resp any](s *scenario, rpc func(recantpb.EvidenceClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req) Resp {
	s.t.Helper()
	resp, err := callService(s.machines[0], recantpb.NewEvidenceClient, rpc, req)
	s.must(err)
	return resp
}

func TestEveryReplyThatOverlapsAGapNamesIt(t *testing.T) {
	slow.Test(t)
	runRevival(t, func(r *lossAhead) {
		s, key, elsewhere := r.scenario, r.keyIn(0, "policy/"), []string{r.keyIn(r.apart, "policy/")}
		before := r.overwrite("ann", key, "1").Version
		answer(s, api.Audit, &recantpb.AuditRequest{}) // every log passes it
		var lost uint64
		r.whileAway(func() { lost = r.overwrite("ann", key, "2").Version })
		after := r.overwrite("ann", key, "3").Version

		type reply interface{ GetGaps() []*recantpb.Gap }
		repliesAt := func(at uint64, keys ...string) map[string]reply {
			audit := &recantpb.AuditRequest{From: at, To: at + 1, Keys: keys}
			return map[string]reply{
				"audit":    answer(s, api.Audit, audit),
				"summary":  answer(s, api.Summarize, &recantpb.SummarizeRequest{Audit: audit}),
				"get":      answer(s, api.Get, &recantpb.GetRequest{Keys: keys, AsOf: at}),
				"snapshot": answer(s, api.Read, &recantpb.ReadRequest{Keys: keys, AsOf: at}),
				"export":   askEvidence(s, recantpb.EvidenceClient.Export, &recantpb.ExportRequest{From: at, To: at + 1, Keys: keys}),
			}
		}
		require := func(overlap bool, when string, replies map[string]reply) {
			for name, reply := range replies {
				hasLost := slices.ContainsFunc(reply.GetGaps(), func(g *recantpb.Gap) bool {
					return g.Epoch == 1 && g.FirstShard == 0 && g.After < lost && lost <= g.UpTo
				})
				if hasLost != overlap || !overlap && len(reply.GetGaps()) > 0 {
					t.Errorf("%s, the %s has the gaps %v", when, name, reply.GetGaps())
				}
			}
		}
		require(true, "at the lost write", repliesAt(lost, key))
		require(false, "for another shard", repliesAt(lost, elsewhere...))
		require(false, "before the gap", repliesAt(before, key))
		require(false, "after the gap", repliesAt(after, key))
		for from, overlap := range map[uint64]bool{lost: true, after: false} {
			require(overlap, fmt.Sprint("from ", from), map[string]reply{
				"scan": answer(s, api.Scan, &recantpb.ScanRequest{AsOf: from}),
				"feed": answer(s, api.Feed, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{From: from}}),
				"plan": answer(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"ann"}, From: from}, DryRun: true}),
			})
		}

		page := askEvidence(s, recantpb.EvidenceClient.Export, &recantpb.ExportRequest{Keys: []string{key}})
		if m, err := evidence.CheckExport(bytes.NewReader(page.Lines), page.Manifest, evidence.SignerOf(page.Manifest)); err != nil || len(m.Gaps) != 1 {
			t.Errorf("the manifest is %s, %v", page.Manifest, err)
		}
		history := answer(s, api.Audit, &recantpb.AuditRequest{Prefix: "_recovery/"})
		var doc struct{ Gaps []any }
		if c := history.Changes; len(c) != 1 || c[0].Key != "_recovery/1" || c[0].Actor != "admin" || c[0].Reason != "machines burned" ||
			json.Unmarshal(c[0].Value, &doc) != nil || len(doc.Gaps) != len(history.Gaps) {
			t.Errorf("the recovery is on record as %v", history)
		}
	})
}

func TestAGapThatAFencedDiskShowsIsRecordedAndTraced(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		var lost *recantpb.Ref
		var before, since string
		_, preferFenced := s.vouchWrongly(func() {
			lost = s.machines[0].overwrite("ann", "policy/lost")
			_, _, before = s.drainFeed(s.machines[0], "")
		}, func() {
			s.machines[0].overwrite("bob", "invoice/1", lost)
			var gaps int
			if _, gaps, since = s.drainFeed(s.machines[0], before); gaps > 0 {
				t.Error("a vouch has no gap")
			}
		})
		s.requireConflicts("rb-recovery-1", "invoice/1")
		if versions := answer(s, api.Audit, &recantpb.AuditRequest{Keys: []string{"_recovery/1"}}).Changes; len(versions) != 2 || !bytes.Contains(versions[1].Value, []byte("up_to")) {
			t.Errorf("the record should gain the gap: %v", versions)
		}
		if keys, gaps, _ := s.drainFeed(s.machines[0], since); gaps == 0 || len(keys) != 10 {
			t.Errorf("a feed that had passed it has %d gaps and %q", gaps, keys)
		}
		preferFenced() // which brings back changes that are behind the cursor
		if page, err := call(s.machines[0], api.Feed, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{Prefix: "policy/", Cursor: since}}); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
			t.Errorf("a feed of the epoch that was given up goes on with %v, %v", page, err)
		}
	})
}

// drainFeed returns the keys and the gaps that a feed has after a cursor, a change at a time.
func (s *scenario) drainFeed(via *machine, cursor string) (keys []string, gaps int, next string) {
	s.t.Helper()
	for {
		page := mustCall(via, api.Feed, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{Prefix: "policy/", Cursor: cursor, Limit: 1}})
		for _, c := range page.Changes {
			keys = append(keys, c.Key)
		}
		if gaps, cursor = gaps+len(page.Gaps), page.Cursor; len(page.Changes)+len(page.Gaps) == 0 {
			return keys, gaps, cursor
		}
	}
}

// The survivor led, and has writes that the others went on without.
func TestACursorFromBeforeARecoveryLearnsOfTheGapAndSkipsNothing(t *testing.T) {
	simulate(t, oneGroup(3), func(w *world) {
		s := &scenario{world: w}
		left, others := s.roles()
		s.write(left, 3)
		audit := &recantpb.AuditRequest{Prefix: "policy/", Limit: 1}
		time.Sleep(time.Second)
		heal := s.isolate(left)
		refused := make(chan string, 2)
		for range cap(refused) {
			go func() { key, _ := s.tryWrite(left); refused <- key }()
		}
		want := []string{<-refused, <-refused}
		s.write(others[0], 3)
		early := mustCall(others[0], api.Audit, audit).Cursor
		audit.Limit = 5
		late := mustCall(others[0], api.Audit, audit).Cursor
		_, _, cursor := s.drainFeed(others[0], "")
		s.destroy(others...)
		left.kill() // or what they had sent it would still arrive
		heal()
		left.start()
		s.standIn(left, others...)
		s.recoverWithLoss(left)
		key, err := s.tryWrite(left)
		s.must(err)

		keys, gaps, cursor := s.drainFeed(left, cursor)
		if want = append(want, key); gaps == 0 || !slices.Equal(slices.Sorted(slices.Values(keys)), slices.Sorted(slices.Values(want))) {
			t.Errorf("the feed should name the gap and go on with %q, and has %d gaps and %q", want, gaps, keys)
		}
		if keys, gaps, _ := s.drainFeed(left, cursor); len(keys)+gaps > 0 {
			t.Errorf("the feed then has %d gaps and %q", gaps, keys)
		}
		audit.Cursor, audit.Limit = early, 0
		if page := mustCall(left, api.Audit, audit); len(page.Gaps) != 1 || len(page.Changes) != 4 {
			t.Errorf("an audit that had not come to the gap goes on with %v", page)
		}
		audit.Cursor = late
		if page, err := call(left, api.Audit, audit); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID || !strings.Contains(err.Error(), "gap") {
			t.Errorf("an audit that had passed those writes goes on with %v, %v", page, err)
		}

		// They are in the gap, and yet not lost. They are listed because they may have been refused.
		kept, err := get(left, want[0])
		s.must(err)
		left.overwrite("bob", "invoice/1", &recantpb.Ref{Key: kept.Key, Version: kept.Version})
		left.overwrite("bob", "invoice/2", s.acked[3])
		s.requireConflicts("rb-recovery-1", "invoice/1", "invoice/2", want[0], want[1])
		for key, lost := range map[string]bool{"invoice/1": false, "invoice/2": true} {
			if steps := answer(s, api.GetConflictPath, &recantpb.GetConflictPathRequest{Id: "rb-recovery-1", Key: key}).Steps; len(steps) != 2 || steps[1].Lost != lost {
				t.Errorf("the path of %s is %v", key, steps)
			}
		}
	})
}

func TestBackupsCheckpointsAndTheArchiveGoOnAfterAGap(t *testing.T) {
	slow.Test(t)
	runScenario(t, archiveShape(), func(s *scenario) {
		place, err := shelf.Open(t.TempDir(), shelf.S3Config{})
		s.must(err)
		takeBackup := func() *backup.Backup {
			b, err := callService(s.machines[1], recantpb.NewBackupsClient, func(c recantpb.BackupsClient, ctx context.Context, full bool, _ ...grpc.CallOption) (*backup.Backup, error) {
				return backup.Take(ctx, c, place, full, &backup.Progress{})
			}, false)
			s.must(err)
			s.must(b.Check(s.t.Context(), &backup.Progress{}))
			return b
		}
		vault := s.age(5 * time.Second)
		left, lost := s.machines[2], s.except(s.machines[2])
		early := askEvidence(s, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{}).Document
		s.awaitHealth()
		left.stop()
		time.Sleep(3 * time.Second)
		for bundles := len(vault.Bundles()); len(vault.Bundles()) < bundles+4; time.Sleep(time.Second) {
			s.edit("lost", 77)
		}
		late := askEvidence(s, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{Previous: early}).Document
		first := takeBackup()
		s.destroy(lost...)
		left.start()
		for _, m := range s.standIn(left, lost...) {
			m.vault.Store(vault)
		}
		s.recoverWithLoss(left)
		s.awaitRest()
		s.requirePremiums(29)

		full := takeBackup()
		for range 10 {
			s.edit("later", 30)
		}
		if next := takeBackup(); full.Series <= first.Checkpoint.Cut || next.Series != full.Series || len(full.Checkpoint.Gaps) != 2 {
			t.Errorf("the first backup should be full, and the next build on it: %s and %s", full.Signed, next.Signed)
		}
		s.awaitEviction(left.segments()/2, s.machines...)
		for actor, want := range map[string]uint64{"clerk-0": 200, "lost": 0, "later": 200} {
			if n := answer(s, api.Summarize, &recantpb.SummarizeRequest{Audit: &recantpb.AuditRequest{Actors: []string{actor}}}).Total; n != want {
				t.Errorf("%s has %d changes, and should have %d", actor, n, want)
			}
		}
		extended := askEvidence(s, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{Previous: late}).Document
		for name, c := range map[string]struct {
			checkpoint []byte
			intact     bool
			gaps       int
		}{"before": {early, true, 0}, "inside": {late, false, 2}, "after": {extended, true, 2}} {
			if v := askEvidence(s, recantpb.EvidenceClient.Verify, &recantpb.VerifyRequest{Checkpoint: c.checkpoint}); v.Intact != c.intact || len(v.Gaps) != c.gaps {
				t.Errorf("a checkpoint from %s the gap gives %v", name, v)
			}
		}
	})
}
