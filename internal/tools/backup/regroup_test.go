package backup_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence/evidencetest"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

// edit patches the policies below end, a batch at a time.
func (s *site) edit(actor, fields string, end int) {
	for first := 0; first < end; first += 5000 {
		var writes []client.Write
		for i := first; i < min(end, first+5000); i++ {
			writes = append(writes, client.Write{Op: client.OpPatch, Key: policy(i), Value: []byte(fields), Unconditional: true, Actor: actor})
		}
		for _, result := range s.Write(s.t.Context(), writes) {
			must(result.Version, result.Err)
		}
	}
}

// There are enough conflicts for the groups' copies of the list to be packed.
const edited, unmergeable = 20_000, 500

// pauseMidway starts to undo a job in a new cluster, and pauses the rollback once it has decided a key.
// The ID is empty if the rollback was complete before the pause arrived.
func pauseMidway(t *testing.T) (original *site, id string) {
	original, ctx := start(t, 1), t.Context()
	original.put("loader", policies)
	original.edit("job", `{"premium":-1}`, policies)
	original.edit("job", `{"premium":-2}`, 7000)
	original.edit("ann", `{"seen":true}`, edited)
	original.edit("bob", `{"premium":5}`, unmergeable)

	id = must(original.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}})).Id
	for must(original.Rollback(ctx, id)).Counts.Keys == 0 {
		time.Sleep(time.Millisecond)
	}
	paused, err := original.ControlRollback(ctx, id, recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE)
	if client.CodeOf(err) == client.CodeInvalid && must(original.Rollback(ctx, id)).State == recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
		return original, ""
	}
	t.Logf("paused after %d keys", must(paused, err).Counts.Keys)
	return original, id
}

func pauseMidwayAtLast(t *testing.T) (original *site, id string) {
	original, id = pauseMidway(t)
	for attempt := 1; id == ""; attempt++ {
		if attempt == 5 {
			t.Fatal("every rollback was complete before its pause")
		}
		original, id = pauseMidway(t)
	}
	return original, id
}

func TestAPausedRollbackAndABulkMergeCarryOnInMoreGroups(t *testing.T) {
	slow.Test(t)
	ctx := t.Context()
	original, id := pauseMidwayAtLast(t)
	paused := must(original.Rollback(ctx, id))
	b, _ := original.take(folderShelf(t.TempDir()))
	wider := regroup(t, b, 3, 12)
	status := must(wider.Rollback(ctx, id))
	paused.Gaps = wider.gaps() // the old cluster may have resumed it
	paused.Warnings = append([]string{"Recovery 1 may have lost some of this rollback's reverts. The counts are of what is left. Resuming it makes those again, with the same cut."}, paused.Warnings...)
	if diff := cmp.Diff(paused, status, protocmp.Transform(), protocmp.IgnoreFields(status, "groups", "traced_to")); diff != "" {
		t.Errorf("the paused rollback (-before +after):\n%s", diff)
	}
	decided := map[cluster.GroupID]uint64{}
	for _, k := range all(wider.RollbackKeys(ctx, &recantpb.ListRollbackKeysRequest{Id: id, Limit: recantpb.MaxPageRows})) {
		decided[wider.Layout.GroupOf(k.Key)]++
	}
	for g, progress := range status.Groups {
		if want := decided[cluster.GroupID(g)]; progress.Keys != want || progress.Targets < want {
			t.Errorf("group %d has decided %d keys, and reports {%v}", g, want, progress)
		}
	}
	for g, former := range paused.Groups {
		var targets uint64
		for _, heir := range status.Groups[3*g:][:3] {
			targets += heir.Targets
		}
		if targets != former.Targets {
			t.Errorf("group %d had met %d targets, and its heirs report %d", g, former.Targets, targets)
		}
	}
	must(wider.ControlRollback(ctx, id, recantpb.RollbackAction_ROLLBACK_ACTION_RESUME))
	want := &recantpb.RollbackCounts{Targets: policies + 7000, Keys: policies, Reverted: policies - edited, Deleted: new(uint64(0)), Conflict: edited, Open: edited}
	if diff := cmp.Diff(want, must(wider.WaitRollback(ctx, id, nil)).Counts, protocmp.Transform()); diff != "" {
		t.Fatalf("the resumed rollback (-want +got):\n%s", diff)
	}

	// A job waits while its starter is suspended, so the backup finds it where the suspension did.
	job := must(wider.CreateResolution(ctx, &recantpb.CreateResolutionRequest{Id: id, Action: recantpb.ResolveAction_RESOLVE_ACTION_MERGE}))
	for job.Counts.Matched == 0 {
		job = must(wider.Service().GetResolution(ctx, &recantpb.GetResolutionRequest{Id: id, Job: job.Id}))
	}
	must(wider.Service().SetSuspension(ctx, &recantpb.SetSuspensionRequest{Actor: "admin", Suspended: true}))
	job = must(wider.Service().GetResolution(ctx, &recantpb.GetResolutionRequest{Id: id, Job: job.Id}))
	t.Logf("suspended after %d conflicts", job.Counts.Matched)
	b, _ = wider.take(folderShelf(t.TempDir()))
	widest := regroup(t, b, 1, 36)
	if diff := cmp.Diff(job, must(widest.Service().GetResolution(ctx, &recantpb.GetResolutionRequest{Id: id, Job: job.Id})), protocmp.Transform()); diff != "" {
		t.Errorf("the waiting job (-before +after):\n%s", diff)
	}
	must(widest.Service().SetSuspension(ctx, &recantpb.SetSuspensionRequest{Actor: "admin"}))
	if got := must(widest.WaitResolution(ctx, id, job.Id, nil)).Counts; got.Resolved != edited-unmergeable || got.NotMergeable != unmergeable || got.Changed != 0 {
		t.Errorf("the job ended with {%v}", got)
	}
	var skipped []string
	for _, skip := range must(widest.Service().ListSkips(ctx, &recantpb.ListSkipsRequest{Id: id, Job: job.Id, Limit: recantpb.MaxPageRows})).Skipped {
		skipped = append(skipped, skip.Key)
	}
	var open []string
	for record, err := range widest.Scan(ctx, client.ScanQuery{}) {
		if value := string(must(record, err).Value); strings.Contains(value, `"premium":-`) {
			t.Fatalf("%s is still %s", record.Key, value)
		} else if strings.Contains(value, `"premium":5,"by":"loader","seen"`) {
			open = append(open, record.Key)
		}
	}
	if len(open) != unmergeable || !slices.Equal(skipped, open) {
		t.Errorf("%d keys were skipped, and %d have bob's premium", len(skipped), len(open))
	}
	if written := len(all(widest.Audit(ctx, &recantpb.AuditRequest{Rollback: id, Limit: recantpb.MaxPageRows}))); written != policies-unmergeable {
		t.Errorf("there are %d reverts and resolves", written)
	}
}

func TestAnOldCheckpointNamesAChangeAlteredInMoreGroups(t *testing.T) {
	slow.Test(t)
	original, ctx := start(t, 1), t.Context()
	original.put("loader", 20_000)
	checkpoint := must(original.Evidence().CreateCheckpoint(ctx, &recantpb.CreateCheckpointRequest{})).Document
	b, _ := original.take(folderShelf(t.TempDir()))
	wider := regroup(t, b, 3, 20)
	verify := func() *recantpb.Verification {
		return must(wider.Evidence().Verify(ctx, &recantpb.VerifyRequest{Checkpoint: checkpoint, Key: b.Key()}))
	}
	if v := verify(); !v.Intact || v.Changes != 20_000 || v.ReplicasChecked != 60 {
		t.Fatalf("after the restore: %v", v)
	}
	wider.Stop(2)
	if v := verify(); v.Intact || len(v.Alterations) > 0 || v.ReplicasChecked != 40 || len(v.Unchecked) != 20 {
		t.Errorf("with a node down: %v", v)
	}

	forged := nodetest.StartWith(t, 1, func(_ vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = 20
		return b.Restore(ctx, o, &backup.Progress{})
	})
	forged.Stop(0)
	evidencetest.Forge(t, forged.NodeDir(0), `"premium":7777,`, `"premium":1111,`)
	forged.Restart(0)
	wider = &site{t, forged, forged.Dial()}
	v := verify()
	if len(v.Alterations) != 1 || v.Intact {
		t.Fatalf("after the forgery: %v", v)
	}
	if a := v.Alterations[0]; a.Kind != "altered" || a.Key != policy(7777) || a.Shards != forged.Layout.Describe(forged.Layout.GroupOf(a.Key)) {
		t.Errorf("after the forgery: %v", a)
	}
}

// failing is a shelf that gives only so many objects.
type failing struct {
	shelf.Shelf
	left atomic.Int32
}

var errGone = errors.New("the shelf has gone")

func (f *failing) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	if f.left.Add(-1) < 0 {
		return nil, errGone
	}
	return f.Shelf.Get(ctx, name, maxBytes)
}

func TestARestoreGoesOnFromWhatWasPreparedOrInterrupted(t *testing.T) {
	slow.Test(t)
	original, ctx, to := start(t, 1), t.Context(), folderShelf(t.TempDir())
	var series []*backup.Backup
	for i := range 3 {
		original.put(fmt.Sprint("job-", i), 1000)
		b, _ := original.take(to)
		series = append(series, b)
	}
	last := series[2]
	c := nodetest.StartWith(t, 3, func(_ vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = 8
		loaded := &backup.Progress{}
		if err := series[0].Prepare(ctx, o, loaded); err != nil || loaded.Changes.Load() != 1000 {
			t.Fatalf("preparing %d changes: %v", loaded.Changes.Load(), err)
		}
		// Each attempt gets one piece further, through the history and then the rows, and loses nothing.
		for pieces := int32(0); ; pieces++ {
			flaky := &failing{Shelf: to}
			flaky.left.Store(1 + pieces)
			layout, token, err := must(backup.Open(ctx, flaky, last.Cut(), "")).Restore(ctx, o, loaded)
			if !errors.Is(err, errGone) {
				if left, _ := filepath.Glob(filepath.Join(o.Dir, "*.history")); pieces < 3 || loaded.Changes.Load() != 3000 || len(left) > 0 {
					t.Errorf("%d attempts loaded %d changes, and left %v", pieces+1, loaded.Changes.Load(), left)
				}
				return layout, token, err
			}
			if left := must(os.ReadDir(o.Dir)); len(left) != 1 || left[0].Name() != backup.PreparedDir {
				t.Fatalf("a failed restore left %v", left)
			}
		}
	})
	wider := &site{t, c, c.Dial()}
	wider.wantCopyOf(original, last)
	wider.Kill(0)
	wider.put("staff", 200)
}

func TestARestoreThatDoesNotFitIsRefused(t *testing.T) {
	original, ctx, to := start(t, 1), t.Context(), folderShelf(t.TempDir())
	original.put("loader", 500)
	older, _ := original.take(to)
	original.put("job", 500)
	b, _ := original.take(to)
	foreign, _ := start(t, 1).take(folderShelf(t.TempDir()))
	dir := t.TempDir()
	into := func(name string, groups int) node.InitOptions {
		return node.InitOptions{Dir: dir, Groups: groups, Nodes: []cluster.Node{{Name: name, HTTP: "127.0.0.1:1", GRPC: "127.0.0.1:2", Peer: "127.0.0.1:3"}}}
	}
	if err := b.Prepare(ctx, into("n1", 8), &backup.Progress{}); err != nil {
		t.Fatal(err)
	}
	wantRefusal := func(b *backup.Backup, o node.InitOptions, reason string) {
		t.Helper()
		if _, _, err := b.Restore(ctx, o, &backup.Progress{}); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want a refusal with %q", err, reason)
		}
	}
	for _, groups := range []int{-1, 2, 6, 513, 1024} {
		wantRefusal(b, into("n1", groups), "a multiple of its 4 up to 512")
	}
	wantRefusal(b, into("n1", 12), "other nodes, replicas or groups")
	wantRefusal(b, into("n2", 8), "other nodes, replicas or groups")
	wantRefusal(older, into("n1", 8), "does not add")
	wantRefusal(foreign, into("n1", 8), "it is of cluster")

	// A kill could leave a finished store where the prepared one was, or none.
	prepared, saved := filepath.Join(dir, backup.PreparedDir), t.TempDir()
	if err := os.CopyFS(saved, os.DirFS(prepared)); err != nil {
		t.Fatal(err)
	}
	loaded := &backup.Progress{}
	if _, _, err := b.Restore(ctx, into("n1", 8), loaded); err != nil || loaded.Changes.Load() != 0 {
		t.Fatalf("after the refusals, %d changes were loaded again: %v", loaded.Changes.Load(), err)
	}
	if err := errors.Join(os.RemoveAll(filepath.Join(saved, "n1")), os.Rename(filepath.Join(dir, "n1"), filepath.Join(saved, "n1"))); err != nil {
		t.Fatal(err)
	}
	dir = t.TempDir()
	prepared = filepath.Join(dir, backup.PreparedDir)
	if err := os.Rename(saved, prepared); err != nil {
		t.Fatal(err)
	}
	wantRefusal(b, into("n1", 8), "stopped in its last step")
	if err := os.RemoveAll(filepath.Join(prepared, "n1")); err != nil {
		t.Fatal(err)
	}
	wantRefusal(b, into("n1", 8), "files are missing")
}
