package evidence

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/evidence/evidencepb"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
)

// spansRow, in store.Signed, has a group's spans in the last checkpoint. It only saves work: what is built on
// it must still lead to the chain that the replicas keep.
const spansRow = "spans"

// rememberWithin outlasts a change of leader.
const rememberWithin = 3 * answerWithin

// recall returns the spans that each group remembers. They need not end at one cut.
func (n *Notary) recall(ctx context.Context, layout *cluster.Layout) (map[cluster.GroupID]Chain, error) {
	reqs, chains := map[cluster.GroupID]*evidencepb.Spans{}, map[cluster.GroupID]Chain{}
	for _, g := range layout.AllGroups() {
		reqs[g] = &evidencepb.Spans{}
	}
	replies, err := n.last.CallAll(ctx, reqs)
	for g, reply := range replies {
		var chain Chain
		if strict.JSON(reply.Json, &chain) == nil && !slices.ContainsFunc(chain, func(s span) bool { return s.Tally == nil }) {
			chains[g] = chain
		}
	}
	return chains, err
}

// remember does not fail a checkpoint, which is sound without it, as on a disk that is deep in its reserve.
func (n *Notary) remember(ctx context.Context, g cluster.GroupID, chain Chain) {
	ctx, cancel := context.WithTimeout(ctx, n.watch.host.Peers.Stretch(rememberWithin, answerRounds))
	defer cancel()
	text, err := json.Marshal(chain)
	if err == nil {
		_, err = n.keep.Call(ctx, g, &evidencepb.Spans{Json: text})
	}
	if err != nil {
		n.watch.host.Log.Warn("the next checkpoint will not build on this one", "shards", n.router.Layout().Describe(g), "error", err)
	}
}

// serveLast confirms first, as a leader that has just been elected may have yet to apply the row.
func serveLast(ctx context.Context, r *replica.Replica, _ *evidencepb.Spans) (*evidencepb.Spans, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	row, err := r.Store().Row(store.Signed, spansRow)
	return &evidencepb.Spans{Json: row}, err
}

func serveKeep(ctx context.Context, r *replica.Replica, spans *evidencepb.Spans) (*evidencepb.Spans, error) {
	return &evidencepb.Spans{}, r.Update(ctx, replica.Derived, func(w *store.Writer) error {
		if len(spans.Json) > 0 {
			w.SetRow(store.Signed, spansRow, spans.Json)
		}
		return nil
	})
}
