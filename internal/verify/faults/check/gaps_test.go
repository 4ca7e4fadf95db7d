package check_test

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// lose adds a recovery whose gap has taken q from a transfer. So p survives within it, and v was built on it.
func (s *scene) lose() *history.Recovery {
	safe := s.now().At
	p, q := s.transfer()
	s.get(row(p), row(q))
	done := s.now().At
	s.put("v", "ann", nil, ref(q))
	s.Ledger, s.Recovery = without(s.Ledger, q), &history.Recovery{
		Safe: safe, Done: done,
		Gaps: []*pb.Gap{{After: uint64(safe.UnixNano()), UpTo: uint64(done.UnixNano())}},
		Torn: []*pb.TornTransaction{{Txn: p.Txn, Changes: 2, Kept: 1}},
		Review: history.Conflicts{Pages: s.pages(), List: []*pb.Conflict{
			{Key: "p", State: pb.ConflictState_CONFLICT_STATE_OPEN}, {Key: "v", State: pb.ConflictState_CONFLICT_STATE_OPEN},
		}},
	}
	return s.Recovery
}

// saveDroppedRun adds an update that ran twice, of which the ledger has the first run. It returns a moment before that.
func (s *scene) saveDroppedRun() time.Time {
	before := s.now().At
	s.update(nil, false)
	w := s.writes[s.head("z")]
	w.Update.Dropped, w.Request.Value = map[string][]byte{string(w.Request.Value): s.zEdit.Value}, []byte("{}")
	return before
}

func TestARightRecoveryPasses(t *testing.T) {
	requireRight(t, map[string]func(*scene){
		"a gap": func(s *scene) { s.lose() },
		"an update whose refused run survives": func(s *scene) {
			safe := s.saveDroppedRun()
			r := s.lose()
			r.Safe, r.Gaps[0].After = safe, uint64(safe.UnixNano())
			r.Review.List = append(r.Review.List, &pb.Conflict{Key: "z", State: pb.ConflictState_CONFLICT_STATE_OPEN})
		},
	})
}

func gapSpoilers() []spoiler {
	return []spoiler{
		{"lost-only-in-gaps", "a gap that begins too late", func(s *scene) { s.lose().Gaps[0].After = s.head("p").Version + 1 }},
		{"lost-only-in-gaps", "a gap in another shard", func(s *scene) { g := s.lose().Gaps[0]; g.FirstShard, g.LastShard = 1, 1 }},
		{"lost-only-in-gaps", "a loss before a takeover's cut", func(s *scene) { r := s.lose(); r.Cut = r.Gaps[0].UpTo }},
		{"lost-only-in-gaps", "a refused write applied before the gap", func(s *scene) {
			safe := s.now().At
			s.writes[s.put("u", "ann", nil)].Attempts[0].Err = &pb.Error{Code: pb.Code_CODE_UNAVAILABLE}
			s.lose().Safe = safe
		}},
		{"lost-only-in-gaps", "a refused run applied before the gap", func(s *scene) { safe := s.saveDroppedRun(); s.lose().Safe = safe }},
		{"durable-writes", "a gap over what the survivor had", func(s *scene) { s.lose().Gaps[0].After, s.Ledger = 0, nil }},
		{"atomic-transactions", "one that is torn outside the gap", func(s *scene) { s.lose().Gaps = nil }},
		{"torn-listed", "a torn transaction that is not listed", func(s *scene) { s.lose().Torn = nil }},
		{"gaps-reviewed", "the reader of a lost write", func(s *scene) { r := s.lose(); r.Review.List = r.Review.List[:1] }},
		{"gaps-reviewed", "a change that survives in the gap", func(s *scene) { r := s.lose(); r.Review.List = r.Review.List[1:] }},
		{"gaps-reviewed", "a sound record", func(s *scene) {
			r := s.lose()
			r.Review.List = append(r.Review.List, &pb.Conflict{Key: "w", State: r.Review.List[0].State})
		}},
	}
}
