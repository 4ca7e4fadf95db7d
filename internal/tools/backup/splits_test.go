package backup_test

import (
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

// splitInto returns once there are so many groups or more, and their parents have been let go.
func (s *site) splitInto(groups int) {
	ctx := s.t.Context()
	must(s.Service().Configure(ctx, &recantpb.ConfigureRequest{LeastGroups: uint32(groups)}))
	for settled := false; !settled; time.Sleep(20 * time.Millisecond) {
		status := must(s.Service().Status(ctx, &recantpb.StatusRequest{}))
		settled = len(status.Groups) >= groups
		for _, g := range status.Groups {
			settled = settled && !g.Moving && g.Leader != ""
		}
	}
}

func (s *site) checkpoint(previous []byte) []byte {
	return must(s.Evidence().CreateCheckpoint(s.t.Context(), &recantpb.CreateCheckpointRequest{Previous: previous})).Document
}

func (s *site) wantIntact(checkpoint []byte, key string, changes uint64, replicas uint32) {
	s.t.Helper()
	v := must(s.Evidence().Verify(s.t.Context(), &recantpb.VerifyRequest{Checkpoint: checkpoint, Key: key}))
	if !v.Intact || v.Changes != changes || v.ReplicasChecked != replicas {
		s.t.Errorf("verifying %d changes on %d replicas: %v", changes, replicas, v)
	}
}

// splitting has the groups split between a backup's rows and its history.
type splitting struct {
	recantpb.BackupsClient
	split func()
}

func (c splitting) ReadBackupHistory(ctx context.Context, req *recantpb.ReadBackupHistoryRequest, _ ...grpc.CallOption) (*recantpb.BackupHistory, error) {
	c.split()
	return c.BackupsClient.ReadBackupHistory(ctx, req)
}

func TestBackupsAndCheckpointsSpanSplits(t *testing.T) {
	slow.Test(t)
	const keys = 3000
	original, ctx, to := start(t, 1), t.Context(), folderShelf(t.TempDir())
	groups := len(original.Layout.Groups)
	original.put("loader", keys)
	first := original.checkpoint(nil)
	before := must(backup.Take(ctx, splitting{original.Backups(), sync.OnceFunc(func() { original.splitInto(2 * groups) })}, to, false, &backup.Progress{}))
	restore(t, before, 1).wantCopyOf(original, before)

	original.put("job", keys)
	second := original.checkpoint(first)
	original.splitInto(4 * groups)
	after, sent := original.take(to)
	// The cluster records its settings at its own pace, so history says how many of those changes a cut covers.
	settings := func(cut evidence.Stamp) uint64 {
		return uint64(len(original.history(recantpb.SystemPrefix, uint64(cut))))
	}
	if added := sent.Changes.Load(); added != keys+settings(after.Checkpoint.Cut)-settings(before.Checkpoint.Cut) {
		t.Errorf("the backup after the splits read %d changes", added)
	}
	restored := restore(t, after, 1)
	restored.wantCopyOf(original, after)
	restored.splitInto(8 * groups)
	for s, replicas := range map[*site]int{original: 4 * groups, restored: 8 * groups} {
		s.wantIntact(first, after.Key(), keys, uint32(replicas))
		s.wantIntact(second, after.Key(), 2*keys+settings(must(evidence.OpenCheckpoint(second, after.Key())).Cut), uint32(replicas))
		if records := all(s.Scan(ctx, client.ScanQuery{})); len(records) != keys {
			t.Errorf("a scan has %d records", len(records))
		}
	}
	if _, _, err := after.Restore(ctx, node.InitOptions{Dir: t.TempDir(), Groups: 8 * groups}, &backup.Progress{}); client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("a restore into other groups gave %v", err)
	}

	// Only together do these groups have a first group's changes, and each has some of them twice over.
	divided := regroup(t, before, 1, 2*groups)
	divided.splitInto(4 * groups)
	divided.wantIntact(first, before.Key(), keys, uint32(4*groups))
}

func TestPagesAndAPausedRollbackAndABulkMergeCarryOnAcrossSplits(t *testing.T) {
	slow.Test(t)
	ctx := t.Context()
	s, id := pauseMidwayAtLast(t)
	groups, paused := len(s.Layout.Groups), must(s.Rollback(ctx, id))
	query := &recantpb.AuditRequest{Actors: []string{"bob"}, Limit: unmergeable / 2}
	page := must(s.Service().Audit(ctx, query))
	summarize := func() *recantpb.Summary {
		return must(s.Service().Summarize(ctx, &recantpb.SummarizeRequest{Audit: &recantpb.AuditRequest{To: page.AsOf}, By: []string{"actor", "hour"}}))
	}
	summary := summarize()
	query.Cursor = page.Cursor
	next := must(s.Service().Audit(ctx, query))

	s.splitInto(2 * groups)
	status := must(s.Rollback(ctx, id))
	for what, diff := range map[string]string{
		"paused rollback": cmp.Diff(paused, status, protocmp.Transform(), protocmp.IgnoreFields(status, "groups", "traced_to")),
		"second page":     cmp.Diff(next.Changes, must(s.Service().Audit(ctx, query)).Changes, protocmp.Transform()),
		"summary":         cmp.Diff(summary, summarize(), protocmp.Transform()),
	} {
		if diff != "" {
			t.Errorf("the %s (-before +after):\n%s", what, diff)
		}
	}
	must(s.ControlRollback(ctx, id, recantpb.RollbackAction_ROLLBACK_ACTION_RESUME))
	want := &recantpb.RollbackCounts{Targets: policies + 7000, Keys: policies, Reverted: policies - edited, Deleted: new(uint64(0)), Conflict: edited, Open: edited}
	if diff := cmp.Diff(want, must(s.WaitRollback(ctx, id, nil)).Counts, protocmp.Transform()); diff != "" {
		t.Fatalf("the resumed rollback (-want +got):\n%s", diff)
	}
	job := must(s.CreateResolution(ctx, &recantpb.CreateResolutionRequest{Id: id, Action: recantpb.ResolveAction_RESOLVE_ACTION_MERGE}))
	s.splitInto(4 * groups)
	if got := must(s.WaitResolution(ctx, id, job.Id, nil)).Counts; got.Resolved != edited-unmergeable || got.NotMergeable != unmergeable || got.Changed != 0 {
		t.Errorf("the job ended with {%v}", got)
	}
	if written := len(all(s.Audit(ctx, &recantpb.AuditRequest{Rollback: id, Limit: recantpb.MaxPageRows}))); written != policies-unmergeable {
		t.Errorf("there are %d reverts and resolves", written)
	}
}

func TestRestoredHeirsShareTheFilesOfTheirCommonHistory(t *testing.T) {
	slow.Test(t)
	original := start(t, 1)
	original.putNoise(38) // which fills a segment
	original.splitInto(2 * len(original.Layout.Groups))
	taken, _ := original.take(folderShelf(t.TempDir()))
	restored := restore(t, taken, 1)
	restored.wantCopyOf(original, taken)
	var large []os.FileInfo
	for _, path := range must(filepath.Glob(filepath.Join(node.StoreDir(filepath.Join(restored.Dir, "n1")), "history/*/*-000000-*.seg"))) {
		if info := must(os.Stat(path)); info.Size() > 16<<20 {
			large = append(large, info)
		}
	}
	if len(large) != 2 || !os.SameFile(large[0], large[1]) {
		t.Errorf("the %d full segments are not two names of one file", len(large))
	}
}

func TestStoredBytesCountsSharedHistoryOnce(t *testing.T) {
	slow.Test(t)
	s := start(t, 1)
	s.putNoise(38) // which fills a segment
	s.splitInto(4 * len(s.Layout.Groups))
	var files []os.FileInfo
	var onDisk uint64
	for _, path := range glob(node.StoreDir(filepath.Join(s.Dir, "n1")), "*/*/*") {
		info, err := os.Stat(path) // a parent's may have gone
		if err == nil && !slices.ContainsFunc(files, func(other os.FileInfo) bool { return os.SameFile(info, other) }) {
			files, onDisk = append(files, info), onDisk+uint64(info.Size())
		}
	}
	var broken error
	if stored := must(s.Service().Status(t.Context(), &recantpb.StatusRequest{})).Nodes[0].StoredBytes; stored > onDisk*3/2 {
		broken = fmt.Errorf("stored_bytes is %d, and the groups' files take %d", stored, onDisk)
	}
	knownbug.Shows(t, "stored-bytes-counts-shared-history", broken)
}

// segmentSums returns the checksums of the groups' large files of one name.
func segmentSums(dir, name string) (sums []uint32) {
	for _, path := range must(filepath.Glob(filepath.Join(node.StoreDir(filepath.Join(dir, "n1")), "history/*", name))) {
		if data := must(os.ReadFile(path)); len(data) > 1<<19 {
			sums = append(sums, crc32.ChecksumIEEE(data))
		}
	}
	slices.Sort(sums)
	return sums
}

// A lost bundle can be made again only if the restore has the very same files.
func TestARestoreSealsSegmentsWhereSplitsDid(t *testing.T) {
	slow.Test(t)
	original := start(t, 1)
	groups := len(original.Layout.Groups)
	for range 2 {
		original.putNoise(3)
		groups *= 2
		original.splitInto(groups)
	}
	taken, _ := original.take(folderShelf(t.TempDir()))
	restored := restore(t, taken, 1)
	taken, _ = restored.take(folderShelf(t.TempDir()))
	again := restore(t, taken, 1)
	original.Stop(0)
	for _, name := range []string{"copy-000000-*.seg", "copy-000001-*.seg"} {
		want := segmentSums(original.Dir, name)
		for _, s := range []*site{restored, again} {
			if got := segmentSums(s.Dir, name); len(got) < 2 || slices.ContainsFunc(got, func(sum uint32) bool { return !slices.Contains(want, sum) }) {
				t.Errorf("the files %s have the checksums %x, and had %x", name, got, want)
			}
		}
	}
}
