package compat_test

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/harbor-mutual/recant/client"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// This is the part of the story that needs format 5: guards, a marked plan, intents and a replay.

const runLimit = 20

// setGuards leaves a rule with a breach, and a run that has reached its limit.
func (s *site) setGuards() {
	check(s.SetGuard(s.t.Context(), client.Guard{Name: "no-debts", Prefix: "claim/", Rule: "after == null || after.amount >= 0"}, "audit"))
	check(s.SetGuard(s.t.Context(), client.Guard{Name: "job-size", Prefix: "claim/", Actors: client.OnlyActors("sweep"), MaxChangesPerRun: runLimit}, "audit"))
	s.write(put("ann", "claim/1", `{"amount":1}`))
	s.wantRefused(put("ann", "claim/1", `{"amount":-1}`), client.CodeGuardViolated)
	if n := s.sweep(); n != runLimit {
		s.t.Errorf("%d changes passed a limit of %d", n, runLimit)
	}
}

// sweep tries a whole limit's worth of changes in one run, and returns how many passed.
func (s *site) sweep() (passed int) {
	for ; passed < runLimit; passed++ {
		_, err := s.Patch(s.t.Context(), patch("sweep", "claim/1", fmt.Sprintf(`{"amount":%d}`, passed+2)))
		if client.CodeOf(err) == client.CodeGuardViolated {
			break
		}
		check(err)
	}
	return passed
}

func (s *site) wantRefused(w client.Write, code client.Code) {
	s.t.Helper()
	if err := s.Write(s.t.Context(), []client.Write{w})[0].Err; client.CodeOf(err) != code {
		s.t.Errorf("writing %s gave %v, want %v", w.Key, err, code)
	}
}

var markedCounts = &pb.RollbackCounts{Targets: 2, Keys: 2, Reverted: 2}

func (s *site) markDamage(n *notes) {
	s.write(put("import", "price/1", `{"cents":5}`), put("import", "price/2", `{"cents":5}`))
	s.write(patch("price-fix", "price/1", `{"cents":0}`), patch("price-fix", "price/2", `{"cents":0}`))
	req := &pb.CreateRollbackRequest{Select: &pb.Selector{Actors: []string{"price-fix"}, AllTime: true}, DryRun: true, Mark: true}
	n.Marked = must(s.CreateRollback(s.t.Context(), req)).Id
	s.wantCounts(n.Marked, markedCounts)
}

// quote reads the rate and a record that never existed, and writes two records.
func quote(tx *client.Tx, args []byte) error {
	id := string(args)
	read, err := tx.GetMany([]string{"rate", "discount/" + id, "quote/" + id, "offer/" + id})
	if err != nil {
		return err
	}
	value := fmt.Appendf(nil, `{"rate":%s}`, read[0].Value)
	return cmp.Or(tx.Put("quote/"+id, value), tx.Put("offer/"+id, value))
}

// replayHalf leaves a rollback with work that has been replayed, and work that has not.
func (s *site) replayHalf(n *notes) {
	s.write(put("import", "rate", `3`))
	s.write(put("rate-fix-9", "rate", `300`))
	for id, name := range []string{"quote", "renew"} {
		must(s.Transact(s.t.Context(), func(tx *client.Tx) error {
			tx.Intent = &client.Intent{Name: name, Args: []byte(strconv.Itoa(id))}
			return quote(tx, tx.Intent.Args)
		}))
	}
	n.Replayed = s.undo("rate-fix-9", false)
	must(s.WaitRollback(s.t.Context(), n.Replayed, nil))
	s.wantReplay(n, "quote", 0, 2)
}

func (s *site) wantReplay(n *notes, function string, id, leftOpen int) {
	s.t.Helper()
	report := must(s.Replay(s.t.Context(), n.Replayed, client.Functions{function: quote}, client.ReplayOptions{}))
	if len(report.Changed) != 2 || len(report.LeftOpen) != leftOpen {
		s.t.Errorf("replaying %s changed %v, and left %v", function, report.Changed, report.LeftOpen)
	}
	s.wantFields(fmt.Sprint("quote/", id), `"rate":3}`)
	s.wantFields(fmt.Sprint("offer/", id), `"rate":3}`)
}

// carryOnWithSafeguards meets the old guards and marks, and replays the rest of the old work.
func (s *site) carryOnWithSafeguards(n *notes) {
	ctx := s.t.Context()
	s.wantRefused(put("ann", "claim/2", `{"amount":-1}`), client.CodeGuardViolated)
	if passed := s.sweep(); passed > runLimit/10 && time.Since(n.Time) < 24*time.Hour { // a count lasts for a day
		s.t.Errorf("%d more changes passed a limit that had been reached", passed)
	}

	careful := patch("ann", "price/1", `{"sale":true}`)
	careful.IfClean = true
	s.wantRefused(careful, client.CodeMarked)
	if marks := must(s.Get(ctx, "price/2")).OpenConflicts; !slices.Equal(marks, []string{n.Marked}) {
		s.t.Errorf("the marked plan's target has the marks %v", marks)
	}
	must(s.ControlRollback(ctx, n.Marked, pb.RollbackAction_ROLLBACK_ACTION_START))
	s.wantCounts(n.Marked, markedCounts)
	s.wantFields("price/2", `"cents":5`)

	s.wantReplay(n, "renew", 1, 0)
}
