package records

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

// A recovery may lose a transaction's decision, with its outcome, and keep its members in other groups. So each
// of those has a row too, with its first member there, which keeps a repeat from writing them again.

// memberRequest finds that row, which has the transaction's ID as its Version and Body. Another body finds none.
func (h header) memberRequest(body uint32) uint64 { return ^h.request ^ uint64(body) }

// noteMember is called before each member of a transaction is written.
func (j *acrossJudge) noteMember(h header, c *change.Change) error {
	isFirst, isAnchor := j.noted != c.Txn, c.Attempt != 0
	if j.noted = c.Txn; h.request == 0 || !isFirst || isAnchor {
		return nil
	}
	return j.outcomes.Add(c.Key, h.memberRequest(h.body.sum), Outcome{Version: c.Txn.Commit, Body: c.Txn.Shard})
}

// findTorn refuses writes that an earlier attempt has made during a gap. If the anchor's group has kept the outcome, it answers with that instead.
func (j *acrossJudge) findTorn(h header, writes []*recantpb.Write) (*recantpb.Error, error) {
	if h.request == 0 || len(j.gaps) == 0 {
		return nil, nil
	}
	for _, write := range writes {
		made, err := j.outcomes.Find(write.Key, h.memberRequest(h.body.sum))
		if made == nil && err == nil && h.body.trimmed != 0 {
			made, err = j.outcomes.Find(write.Key, h.memberRequest(h.body.trimmed))
		}
		if err != nil {
			return nil, err
		}
		if made != nil && slices.ContainsFunc(j.gaps, func(g cluster.Gap) bool { return g.Spans(made.Version) }) {
			return txn.Torn(change.TxnID{Commit: made.Version, Shard: made.Body}), nil
		}
	}
	return nil, nil
}
