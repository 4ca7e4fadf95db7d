package backup_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

const policies = 30_000

// staff edits policies, and writes numbered notes, each built on a policy or on the note before.
func (s *site) staff(stop context.Context, name string, dice *rand.Rand) {
	ctx := s.t.Context()
	var last client.Ref
	for n := 0; stop.Err() == nil; n++ {
		read := must(s.Get(ctx, policy(dice.IntN(policies)))).Ref()
		if n%2 == 0 {
			must(s.Patch(ctx, client.Write{Key: read.Key, Value: []byte(`{"seen":true}`), Unconditional: true}))
		} else if n%3 == 0 {
			read = last
		}
		last = client.Ref{Key: fmt.Sprintf("note/%s/%d", name, n)}
		last.Version = must(s.Put(ctx, client.Write{Key: last.Key, Value: []byte("1"), Reads: []client.Ref{read}}))
	}
}

// aimed asks for one cut after another, until one has a revert before it. On a slow machine, to copy
// an earlier cut would take longer than all the reverts do.
type aimed struct {
	recantpb.BackupsClient
	site     *site
	rollback func() (id string)
}

func (c aimed) BeginBackup(ctx context.Context, req *recantpb.BeginBackupRequest, _ ...grpc.CallOption) (*recantpb.BackupCut, error) {
	for {
		begun, err := c.BackupsClient.BeginBackup(ctx, req)
		if err != nil {
			return nil, err
		}
		cut := must(evidence.OpenCheckpoint(begun.Checkpoint, evidence.SignerOf(begun.Checkpoint))).Cut
		if page := must(c.site.AuditPage(ctx, &recantpb.AuditRequest{Rollback: c.rollback(), To: uint64(cut) + 1, Limit: 1})); len(page.Changes) > 0 {
			return begun, nil
		}
	}
}

// backUpThroughout runs a rollback, and takes backups in three series at once, from its first revert until it has ended.
// A cut lies 100 ms after its backup's start, and a quick machine's reverts take less than that. So the
// series start out of step, and the rollback starts just before their first cuts.
func (s *site) backUpThroughout(req *recantpb.CreateRollbackRequest) (id string, backups []*backup.Backup) {
	shelves := []shelf.Shelf{folderShelf(s.t.TempDir()), folderShelf(s.t.TempDir()), folderShelf(s.t.TempDir())}
	for _, to := range shelves {
		s.take(to)
	}
	ctx := s.t.Context()
	rollback := sync.OnceValue(func() string { return must(s.CreateRollback(ctx, req)).Id })
	working, stop := context.WithCancel(ctx)
	var mu sync.Mutex
	var takers sync.WaitGroup
	for i, to := range shelves {
		takers.Go(func() {
			for time.Sleep(time.Duration(i) * 20 * time.Millisecond); working.Err() == nil; {
				b := must(backup.Take(ctx, aimed{s.Backups(), s, rollback}, to, false, &backup.Progress{}))
				mu.Lock()
				backups = append(backups, b)
				mu.Unlock()
			}
		})
	}
	time.Sleep(85 * time.Millisecond)
	must(s.WaitRollback(ctx, rollback(), nil))
	stop()
	takers.Wait()
	return rollback(), backups
}

// backUpAmidReverts undoes a job under load in a new cluster, and returns the backups that fell among the
// reverts. Those last about as long as one backup, so there may be none.
func backUpAmidReverts(t *testing.T) (original *site, id string, reverts []*recantpb.Change, backups []*backup.Backup) {
	original, ctx := start(t, 3), t.Context()
	original.put("loader", policies)
	original.put("job", policies)
	load, stop := context.WithCancel(ctx)
	var staff sync.WaitGroup
	for i := range uint64(8) {
		staff.Go(func() { original.staff(load, fmt.Sprint(i), rand.New(rand.NewPCG(i, 1))) })
	}
	id, backups = original.backUpThroughout(&recantpb.CreateRollbackRequest{
		Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}, SuspendActor: true,
	})
	stop()
	staff.Wait()

	reverts = all(original.Audit(ctx, &recantpb.AuditRequest{Rollback: id, Limit: recantpb.MaxPageRows}))
	return original, id, reverts, slices.DeleteFunc(backups, func(b *backup.Backup) bool {
		return uint64(b.Cut()) < reverts[0].Version || uint64(b.Cut()) >= reverts[len(reverts)-1].Version
	})
}

func TestABackupInTheMiddleOfARollbackUnderLoad(t *testing.T) {
	slow.Test(t)
	ctx := t.Context()
	original, id, reverts, backups := backUpAmidReverts(t)
	for attempt := 1; len(backups) == 0 && attempt < 5; attempt++ {
		original, id, reverts, backups = backUpAmidReverts(t)
	}
	if t.Logf("%d backups fell among the reverts", len(backups)); len(backups) == 0 {
		t.Fatal("no backup fell among the reverts")
	}
	first, last := backups[0], backups[len(backups)-1]
	for _, into := range []struct {
		*backup.Backup
		nodes, groups int
	}{{first, 5, 12}, {last, 1, 12}, {first, 3, 36}, {last, 1, 60}} {
		b := into.Backup
		t.Run(fmt.Sprint(into.nodes, " nodes and ", into.groups, " groups"), func(t *testing.T) {
			t.Logf("%d of %d reverts precede the cut", slices.IndexFunc(reverts, func(c *recantpb.Change) bool { return c.Version > uint64(b.Cut()) }), len(reverts))
			restored := regroup(t, b, into.nodes, into.groups)
			status := must(restored.WaitRollback(ctx, id, nil))
			history := restored.history("", 0)
			wantCausal(t, history)
			restored.wantRollback(status, history)
			restored.wantCopyOf(original, b)
			if _, err := restored.Put(ctx, client.Write{Key: "late", Value: []byte("1"), Actor: "job"}); client.CodeOf(err) != client.CodeActorSuspended {
				t.Errorf("the suspended job's write: %v", err)
			}
		})
	}
}

// wantCausal checks that nothing is there without what it read, or without its writer's note before.
func wantCausal(t *testing.T, history []*recantpb.Change) {
	seen, notes := map[client.Ref]bool{}, map[string]int{}
	for _, c := range history {
		for _, read := range c.Reads {
			if !seen[refOf(read.Key, read.Version)] {
				t.Fatalf("%v lacks its cause", c)
			}
		}
		seen[refOf(c.Key, c.Version)] = true
		if name, ok := strings.CutPrefix(c.Key, "note/"); ok {
			writer, number, _ := strings.Cut(name, "/")
			if number != fmt.Sprint(notes[writer]) {
				t.Fatalf("%s follows %d notes", c.Key, notes[writer])
			}
			notes[writer]++
		}
	}
}

func refOf(key string, version uint64) client.Ref {
	return client.Ref{Key: key, Version: client.Version(version)}
}

// wantRollback works out the job's rollback from history alone. Each policy must have been edited or
// else reverted, once, and each note that the job's values reached must be listed.
func (s *site) wantRollback(status *recantpb.Rollback, history []*recantpb.Change) {
	tainted, conflicts, outcomes := map[client.Ref]bool{}, map[string]recantpb.ConflictKind{}, map[string]recantpb.Outcome{}
	want := recantpb.RollbackCounts{Targets: policies, Keys: policies, Deleted: new(uint64(0))}
	for _, c := range history {
		self := refOf(c.Key, c.Version)
		switch {
		case c.Actor == "job":
			tainted[self] = true
		case c.Op == recantpb.Op_OP_REVERT:
			if outcomes[c.Key] != 0 {
				s.t.Fatalf("%s was reverted after it was %v", c.Key, outcomes[c.Key])
			}
			outcomes[c.Key] = recantpb.Outcome_OUTCOME_REVERTED
			want.Reverted++
		case !slices.ContainsFunc(c.Reads, func(r *recantpb.Ref) bool { return tainted[refOf(r.Key, r.Version)] }):
		case c.Op == recantpb.Op_OP_PATCH:
			tainted[self], conflicts[c.Key], outcomes[c.Key] = true, recantpb.ConflictKind_CONFLICT_KIND_EDITED, recantpb.Outcome_OUTCOME_CONFLICT
		default:
			tainted[self], conflicts[c.Key] = true, recantpb.ConflictKind_CONFLICT_KIND_DERIVED
			want.Derived++
		}
	}
	want.Conflict, want.Open = policies-want.Reverted, uint64(len(conflicts))
	if len(outcomes) != policies || want.Conflict == 0 || want.Derived == 0 || status.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE || status.Counts.String() != want.String() {
		s.t.Errorf("%d policies are decided; the status is %v, and the counts should be %v", len(outcomes), status, &want)
	}
	listed, decided := map[string]recantpb.ConflictKind{}, map[string]recantpb.Outcome{}
	for _, c := range all(s.Conflicts(s.t.Context(), &recantpb.ListConflictsRequest{Id: status.Id})) {
		listed[c.Key] = c.Kind
	}
	for _, k := range all(s.RollbackKeys(s.t.Context(), &recantpb.ListRollbackKeysRequest{Id: status.Id, Limit: recantpb.MaxPageRows})) {
		decided[k.Key] = k.Outcome
	}
	if diff := cmp.Diff(conflicts, listed) + cmp.Diff(outcomes, decided); diff != "" {
		s.t.Errorf("conflicts and outcomes (-want +got):\n%.2000s", diff)
	}
}
