package resolve

import (
	"cmp"
	"context"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/conflict/linked"
	"github.com/harbor-mutual/recant/internal/conflict/marks"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

// commitSet writes the drafts of some linked conflicts in one transaction.
func (s *Resolver) commitSet(ctx context.Context, header *pb.Settlement, set *linked.Set, asOf uint64) txn.Result {
	t := &txn.Transaction{After: hlc.Timestamp(max(asOf, header.GetOrder(), header.GetAuthor().GetAfter()))}
	t.Header, _ = header.MarshalVT() // no field of these can fail
	for _, e := range set.Keys {
		body, _ := e.GetDraft().MarshalVT()
		t.Members = append(t.Members, &txn.Member{Key: e.GetKey(), Body: body})
	}
	return s.settlements.Commit(ctx, header.GetJob() != "", []*txn.Transaction{t})[0]
}

// settlementKind is the txn.Kind of those. Each resolve commits with its job's counts, and the first with its request's outcome.
type settlementKind struct{ *Resolver }

func (s settlementKind) Update(ctx context.Context, r *replica.Replica, p replica.Priority, fn func(*store.Writer, txn.Judge) error) error {
	j := &settlementJudge{}
	return s.index.Update(ctx, r, p, func(w *store.Writer) error {
		j.w, j.outcomes = w, s.system.Outcomes(r, w)
		return fn(w, j)
	}, func(m *marks.Marks) {
		for _, c := range j.written {
			m.Set(c.Rollback, c.Version, marks.SettledHere, c.Key)
		}
	})
}

// settlementJudge is for one fragment.
type settlementJudge struct {
	w        *store.Writer
	outcomes *records.Outcomes
	written  []*change.Change
}

func errMoved(key string) *recantpb.Error {
	return recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH,
		"a transaction links this conflict to %.100q, which has changed; look at the conflict again, and give its as_of (--as-of)", key).ForKey(key)
}

func (j *settlementJudge) Weigh(header []byte, members []*txn.Member, vote *txn.Vote) error {
	var s pb.Settlement
	if err := strict.Unmarshal(header, &s); err != nil {
		return err
	}
	refusal, err := admitResolves(j.w, s.GetAuthor())
	if s.GetJob() != "" && refusal == nil && err == nil {
		refusal, err = table.CheckFence(j.w, s.GetJob(), hlc.Timestamp(s.GetOrder()))
	}
	for _, m := range members {
		var d pb.Draft
		head, headErr := j.w.VersionAt(m.Key, hlc.Max)
		if err = cmp.Or(err, headErr, strict.Unmarshal(m.Body, &d)); refusal == nil && uint64(head) != d.GetReplaces() {
			refusal = errMoved(m.Key)
		}
		if refusal == nil && err == nil {
			refusal, err = (&resolve{key: m.Key, Draft: &d}).admit(j.w, s.GetAuthor())
		}
	}
	vote.Refusal = cmp.Or(vote.Refusal, refusal)
	return err
}

func (j *settlementJudge) Decide(header []byte, _ []*txn.Member, vote *txn.Vote, commit func() (hlc.Timestamp, error)) (hlc.Timestamp, *recantpb.Error, error) {
	var s pb.Settlement
	if err := strict.Unmarshal(header, &s); err != nil || vote.Refusal != nil {
		return 0, vote.Refusal, err
	}
	if s.GetJob() != "" {
		at, err := commit()
		return at, nil, err
	}
	if first, err := j.outcomes.Find(s.GetKey(), s.GetRequestId()); err != nil || first != nil {
		return 0, errMoved(s.GetKey()), err // whoever comes to record this refusal gets the first outcome
	}
	at, err := commit()
	if err != nil {
		return 0, nil, err
	}
	return at, nil, j.outcomes.Add(s.GetKey(), s.GetRequestId(), records.Outcome{Version: at, Body: s.GetRequestBody()})
}

func (j *settlementJudge) Append(header []byte, m *txn.Member, join func(*change.Change)) error {
	var s pb.Settlement
	r := &resolve{key: strings.Clone(m.Key), Draft: &pb.Draft{}}
	if err := cmp.Or(strict.Unmarshal(header, &s), strict.Unmarshal(m.Body, r.Draft)); err != nil {
		return err
	}
	c := r.change(change.Change{Rollback: s.GetRollback(), Run: s.GetJob(), Actor: s.GetAuthor().GetActor(), Via: s.GetAuthor().GetVia(), Reason: s.GetReason()})
	join(c)
	j.written = append(j.written, c)
	if err := r.write(j.w, c); err != nil || s.GetJob() == "" {
		return err
	}
	settled, err := readSettled(j.w, s.GetJob())
	if err != nil {
		return err
	}
	countIn(settled, r.Draft)
	settled.SettledAt = uint64(c.Version)
	return table.SetMessage(j.w, table.SettledRow(s.GetJob()), settled)
}
