package compat_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	pb "github.com/harbor-mutual/recant/recantpb"
)

var seeds = flag.Uint64("seeds", 2, "how many random histories to restore into more groups")

// A random history goes through two restores, each into a random number of groups, and grows in between.
func TestMoreGroupsChangeNoAnswer(t *testing.T) {
	slow.Test(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inBubble(t, time.Now(), func(t *testing.T) {
				w := &wanderer{dice: rand.New(rand.NewPCG(seed, 5))}
				groups := 1 + w.dice.IntN(3)
				shards, dir := 4*groups+w.dice.IntN(20), t.TempDir()
				_, token, err := node.Init(vfs.Default, node.InitOptions{Dir: dir, Nodes: members(), Shards: shards, Groups: groups})
				check(err)
				w.site = start(t, dir, token, store.Options{})
				w.each(0, policies, func(key string) client.Write { return put("import", key, `{"premium":1,"tax":0}`) })
				must(w.CreateIndex(t.Context(), "balances", "policy/", "premium")) // an interview looks records up in it
				var earlier []*notes
				for range 2 {
					w.wander(25)
					n := &notes{Repeatable: w.write(repeatable...), Answers: w.interview()}
					n.Checkpoint = must(w.Evidence().CreateCheckpoint(t.Context(), &pb.CreateCheckpointRequest{})).Document
					previews, b := w.previews(), must(backup.Take(t.Context(), w.Backups(), backups(t.TempDir()), false, new(backup.Progress)))
					n.Key = b.Key()
					w.crash()

					if groups *= 2 + w.dice.IntN(3); groups > shards {
						groups = shards
					}
					t.Logf("%d shards in %d groups, from %d", shards, groups, len(b.Groups))
					w.site = restore(t, b, groups)
					w.wantAsWritten(n)
					w.wantRepeatsRecognized(n)
					if diff := cmp.Diff(previews, w.previews(), protocmp.Transform()); diff != "" {
						t.Errorf("the previews (-before +after):\n%s", diff)
					}
					for _, n := range earlier {
						w.wantIntact(n)
					}
					earlier = append(earlier, n)
				}
				// Undoing every change, old and new, leaves no record.
				var all []*pb.Ref
				for c, err := range w.Audit(t.Context(), &pb.AuditRequest{}) {
					if must(c, err).Op != pb.Op_OP_REVERT {
						all = append(all, &pb.Ref{Key: c.Key, Version: c.Version})
					}
				}
				id := must(w.CreateRollback(t.Context(), &pb.CreateRollbackRequest{Select: &pb.Selector{Changes: all}})).Id
				status := must(w.WaitRollback(t.Context(), id, nil))
				if left := must(w.Service().Scan(t.Context(), &pb.ScanRequest{})).Records; len(left) > 0 || status.Counts.Targets != uint64(len(all)) {
					t.Errorf("undoing %d changes gave {%v}, and left %v", len(all), status.Counts, left)
				}
			})
		})
	}
}

// wanderer takes random steps.
type wanderer struct {
	*site
	dice     *rand.Rand
	written  []client.Ref
	started  []string
	lastStep int
}

func (w *wanderer) wander(steps int) {
	for range steps {
		w.lastStep++
		switch roll := w.dice.IntN(10); {
		case roll < 6 || len(w.written) == 0:
			w.edit()
		case roll < 8 || len(w.started) == 0:
			w.rollBack()
		default:
			w.settleConflicts(w.started[w.dice.IntN(len(w.started))])
		}
	}
}

func (w *wanderer) actor() string { return []string{"ann", "bob", "job", "feed"}[w.dice.IntN(4)] }

func (w *wanderer) edit() {
	var writes []client.Write
	for actor := w.actor(); len(writes) < 8; {
		key := policy(w.dice.IntN(policies))
		write := patch(actor, key, fmt.Sprintf(`{%q:%d}`, actor, w.lastStep))
		switch roll := w.dice.IntN(10); {
		case roll == 0:
			write = remove(actor, key)
		case roll < 4 && len(w.written) > 0:
			write = put(actor, key, fmt.Sprintf(`{"premium":%d}`, w.lastStep), w.written[w.dice.IntN(len(w.written))])
		}
		writes = append(writes, write)
	}
	for i, result := range w.Write(w.t.Context(), writes) {
		if client.CodeOf(result.Err) != client.CodeNotFound {
			w.written = append(w.written, client.Ref{Key: writes[i].Key, Version: must(result.Version, result.Err)})
		}
	}
}

func (w *wanderer) rollBack() {
	ctx, req := w.t.Context(), &pb.CreateRollbackRequest{Select: &pb.Selector{Actors: []string{w.actor()}, AllTime: true}, DryRun: w.dice.IntN(4) == 0}
	switch roll := w.dice.IntN(5); {
	case roll == 0 && len(w.started) > 0:
		req.Select = &pb.Selector{Rollback: w.started[w.dice.IntN(len(w.started))]}
	case roll == 1:
		one := w.written[w.dice.IntN(len(w.written))]
		req.Select = &pb.Selector{Changes: []*pb.Ref{{Key: one.Key, Version: uint64(one.Version)}}}
	}
	id := must(w.CreateRollback(ctx, req)).Id
	if must(w.WaitRollback(ctx, id, nil)); !req.DryRun {
		w.started = append(w.started, id)
	}
}

func (w *wanderer) settleConflicts(id string) {
	ctx := w.t.Context()
	actions := []pb.ResolveAction{pb.ResolveAction_RESOLVE_ACTION_KEEP, pb.ResolveAction_RESOLVE_ACTION_RESTORE, pb.ResolveAction_RESOLVE_ACTION_MERGE}
	job := must(w.CreateResolution(ctx, &pb.CreateResolutionRequest{
		Id: id, Filter: &pb.ConflictFilter{Prefix: []string{"", "policy/1", "policy/2"}[w.dice.IntN(3)]}, Action: actions[w.dice.IntN(3)], DryRun: w.dice.IntN(4) == 0,
	}))
	must(w.WaitResolution(ctx, id, job.Id, nil))
}

// previews are read from the groups' own lists of decisions, which nothing in an interview is.
func (s *site) previews() (previews []*pb.Preview) {
	for r, err := range s.Rollbacks(s.t.Context()) {
		if len(must(r, err).Select.GetGaps()) > 0 { // each restore adds one
			continue
		}
		p := must(s.Service().PreviewRollback(s.t.Context(), &pb.PreviewRollbackRequest{Id: r.Id}))
		p.AsOf, p.Rollback = 0, nil
		previews = append(previews, p)
	}
	return previews
}
