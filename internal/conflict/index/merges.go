package index

import (
	"context"

	"github.com/harbor-mutual/recant/internal/conflict/review"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// Merges knows what one group cannot: whether the conflicts that are linked to one can be merged with it.
type Merges interface {
	// NoMerge says why not, or returns "". The members, if they are given, are those that a merge takes back from the key.
	NoMerge(ctx context.Context, key string, members []review.Member) (string, error)
}

// AskAboutMerges must be called before the node serves.
func (s *Index) AskAboutMerges(merges func(*pb.Scope) Merges) { s.merges = merges }

// withItsSet returns a profile that offers a merge only if the conflict's whole set can have one.
// A job that was reviewed by the rules before format 4 keeps the conflicts that it was shown.
func (d *View) withItsSet(c review.Case, p *review.Profile) (*review.Profile, error) {
	if p.NoMerge != "" || !p.MayBeLinked || !d.Pass.GetRepairs() || !d.Group.HasTransactions() {
		return p, nil
	}
	taken, err := d.TakenBack(c, recantpb.ResolveAction_RESOLVE_ACTION_MERGE)
	if err != nil || len(taken.Members) == 0 && !taken.More {
		return p, err
	}
	d.Job.Pause()
	whole := *p
	if whole.NoMerge, err = d.merges.NoMerge(d.Ctx, c.GetKey(), taken.Members); err != nil {
		return nil, err
	}
	if whole.NoMerge != "" {
		p = &whole
	}
	return p, d.Job.Step(d.Ctx)
}
