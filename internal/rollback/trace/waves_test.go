package trace

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// waves is a post that makes one call of all that has been sent, so that a seed decides all that happens.
type waves struct {
	ctx     context.Context
	cluster Cluster
	reqs    Requests
}

func newWaves(ctx context.Context, to Cluster) post { return &waves{ctx, to, Requests{}} }

func (w *waves) send(g cluster.GroupID, req *pb.StepRequest) { w.reqs[g] = req }

func (w *waves) give(entry *pb.News) <-chan struct{} {
	given := make(chan struct{})
	w.cluster.Give(w.ctx, entry)
	close(given)
	return given
}

func (w *waves) receive(time.Time) (answers []answer) {
	if len(w.reqs) == 0 {
		panic("the driver waits for nothing")
	}
	replies, err := w.cluster.Call(w.ctx, w.reqs)
	for _, g := range slices.Sorted(maps.Keys(w.reqs)) {
		answers = append(answers, answer{g, w.reqs[g], replies[g], err})
	}
	w.reqs = Requests{}
	return answers
}

func (*waves) close() {}
