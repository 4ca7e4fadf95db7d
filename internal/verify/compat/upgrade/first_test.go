package upgrade_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// files returns a digest of each file that a node has written, its mark included.
func (s site) files(name string) map[string][sha256.Size]byte {
	dir := filepath.Join(s.Dir, name)
	layout := must(node.KnownLayout(dir))
	paths := []string{fmt.Sprintf("/dev/shm/recant-%s-%d.mark", layout.ID, must(layout.Named(name)).ID)}
	check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != "pid" && entry.Name() != "node.log" {
			paths = append(paths, path)
		}
		return err
	}))
	digests := map[string][sha256.Size]byte{}
	for _, path := range paths {
		digests[path] = sha256.Sum256(must(os.ReadFile(path)))
	}
	return digests
}

func (s site) awaitReadiness(name, text string) {
	s.t.Helper()
	s.eventually(fmt.Sprintf("%s says %q", name, text), func() bool {
		reply, err := http.Get(must(s.Node(name)).HTTP + "/readyz")
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		return strings.Contains(string(must(io.ReadAll(reply.Body))), text)
	})
}

func TestFromTheFirstRelease(t *testing.T) {
	slow.Test(t)
	this, first := compile(t), compileRelease(t, firstRelease)
	t.Run("all nodes", func(t *testing.T) {
		for attempt := 1; !allNodes(up(t, first), first, this) && !t.Failed(); attempt++ {
			if attempt == 5 {
				t.Fatal("no attempt left both rollbacks with reverts to make after the upgrade")
			}
			t.Log("the release was stopped too late, so a new cluster starts")
		}
	})
	t.Run("an edited provider", func(t *testing.T) { editedProvider(up(t, first), first, compileRelease(t, fourthRelease), this) })
	t.Run("a corrected provider", func(t *testing.T) { correctedProvider(up(t, first), first, this) })
}

const targets = 30_000

// spoil has a run damage records, someone edit every hundredth, and returns the plan of its rollback.
func spoil(s site, c *client.Client, b build, run string) string {
	write := func(step int, w client.Write) {
		var writes []client.Write
		for i := 0; i < targets; i += step {
			w.Op, w.Key = client.OpPatch, fmt.Sprint(run, "/", i)
			if w.Unconditional = w.Actor != "loader"; !w.Unconditional {
				w.Op = client.OpPut
			}
			writes = append(writes, w)
		}
		for _, result := range c.Write(s.t.Context(), writes) {
			check(result.Err)
		}
	}
	write(1, client.Write{Actor: "loader", Value: []byte(`{"premium":100}`)})
	write(1, client.Write{Actor: "job", Run: run, Value: []byte(`{"premium":1000}`)})
	write(100, client.Write{Actor: "ann", Value: []byte(`{"phone":1}`)})
	var plan struct {
		ID string `json:"id"`
	}
	check(json.Unmarshal([]byte(s.run(b, "rollback", "plan", "--run", run, "--json")), &plan))
	return plan.ID
}

// bringBack has two rollbacks name one change, and undoes the first. It returns the second, which the first release
// traces as having nothing open.
func bringBack(s site, c *client.Client) string {
	ctx := s.t.Context()
	check(c.Write(ctx, []client.Write{{Op: client.OpPut, Key: "twice", Value: []byte("999"), Actor: "job", Run: "twice"}})[0].Err)
	first, second := s.undo(c, &pb.Selector{Run: "twice"}), s.undo(c, &pb.Selector{Run: "twice"})
	s.undo(c, &pb.Selector{Rollback: first})
	if open := must(c.Rollback(ctx, second)).Counts.Open; open != 0 {
		s.t.Fatalf("the first release has %d open", open)
	}
	return second
}

// reviewBills has the first release count, in a dry run, the conflicts that it says billing edited. It leaves out one that
// billing only overwrote. The request that it returns runs what was counted.
func reviewBills(s site, c *client.Client) *pb.CreateResolutionRequest {
	ctx := s.t.Context()
	put := func(actor, key string, reads ...client.Ref) client.Ref {
		result := c.Write(ctx, []client.Write{{Op: client.OpPut, Key: key, Value: []byte("{}"), Actor: actor, Run: actor, Overwrite: true, Reads: reads}})[0]
		check(result.Err)
		return client.Ref{Key: key, Version: result.Version}
	}
	put("mailer", "bill", put("rates", "rate"))
	put("billing", "bill")
	id := s.undo(c, &pb.Selector{Run: "rates"})
	req := &pb.CreateResolutionRequest{Id: id, Action: pb.ResolveAction_RESOLVE_ACTION_RESTORE, Filter: &pb.ConflictFilter{Actors: []string{"billing"}}, DryRun: true}
	counted := must(c.WaitResolution(ctx, id, must(c.CreateResolution(ctx, req)).Id, nil))
	if counted.Counts.Matched != 0 {
		s.t.Fatalf("the first release counts %v", counted)
	}
	req.AsOf, req.DryRun = counted.AsOf, false
	return req
}

// allNodes reports whether the upgrade came in the middle of both its rollbacks. A client cannot hold the release
// back, so one that is delayed for a moment finds a rollback over before it is paused, or before the nodes are killed.
func allNodes(s site, first, this build) (midway bool) {
	t, ctx, c, kept := s.t, s.t.Context(), s.dial(s.Token), s.t.TempDir()
	plans := map[string]string{"paused": spoil(s, c, first, "paused"), "running": spoil(s, c, first, "running")}
	retraced, reviewed := bringBack(s, c), reviewBills(s, c)
	afterwards := []func(){keepTwice(s, c), askLoosely(s, c)}
	finalize := handOut(s, first, this)
	key := s.run(first, "checkpoint", "key")
	checkpoint, export, backups := filepath.Join(kept, "checkpoint.json"), filepath.Join(kept, "export.jsonl"), filepath.Join(kept, "backups")
	check(os.WriteFile(checkpoint, []byte(s.run(first, "checkpoint", "create")), 0o600))
	s.run(first, "export", "create", export, "--actor", "ann")
	s.run(first, "backup", "create", backups)

	must(c.ControlRollback(ctx, plans["paused"], pb.RollbackAction_ROLLBACK_ACTION_START))
	_, err := c.ControlRollback(ctx, plans["paused"], pb.RollbackAction_ROLLBACK_ACTION_PAUSE)
	if pb.CodeOf(err) == pb.Code_CODE_INVALID && must(c.Rollback(ctx, plans["paused"])).State == pb.RollbackState_ROLLBACK_STATE_COMPLETE {
		return false
	}
	check(err)
	afterwards = append(afterwards, keepWhilePaused(s, c, plans["paused"], "paused/0"))
	must(c.ControlRollback(ctx, plans["running"], pb.RollbackAction_ROLLBACK_ACTION_START))
	afterwards = append(afterwards, runReviewed(s, c, reviewed))
	s.killAll()
	killed := client.VersionAt(time.Now())

	s.upgrade(this)
	if state := must(c.Rollback(ctx, plans["paused"])).State; state != pb.RollbackState_ROLLBACK_STATE_PAUSED {
		t.Errorf("the paused rollback is %v", state)
	}
	for _, verify := range afterwards {
		verify()
	}
	must(c.ControlRollback(ctx, plans["paused"], pb.RollbackAction_ROLLBACK_ACTION_RESUME))
	midway = true
	for run, id := range plans {
		counts := must(c.WaitRollback(ctx, id, nil)).Counts
		reverts, after := map[string]int{}, 0
		for change, err := range c.Audit(ctx, &pb.AuditRequest{Rollback: id}) {
			if must(change, err).Op == pb.Op_OP_RESOLVE {
				continue
			}
			if reverts[change.Key]++; client.Version(change.Version) > killed {
				after++
			}
			if reverts[change.Key] > 1 || string(change.Value) != `{"premium":100}` {
				t.Fatalf("%s: a wrong or second revert: %v", run, change)
			}
		}
		if edited := targets / 100; len(reverts) != targets-edited || counts.Conflict != uint64(edited) {
			t.Errorf("%s: %d reverts, %d of them after the upgrade, and the counts %v", run, len(reverts), after, counts)
		}
		midway = midway && after > 0
	}

	if status := must(c.WaitRollback(ctx, retraced, nil)); status.Counts.Open != 1 {
		t.Errorf("an old rollback should be traced again, by this release's rules: %v", status)
	}

	finalize()
	s.run(this, "verify", checkpoint, "--signed-by", key)
	s.run(this, "export", "check", export, "--signed-by", key)
	s.run(this, "backup", "create", backups) // it builds on the old one
	s.run(this, "restore", backups, "--signed-by", key, "--dir", filepath.Join(kept, "restored"), "--node", "n1=db1.example.com")
	return midway
}
