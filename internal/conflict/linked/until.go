package linked

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// Until returns a source for which a conflict has changed only if it had by a moment in the past.
func (f *Finder) Until(moment hlc.Timestamp, s Source) Source { return until{s, f.lookup, moment} }

type until struct {
	Source
	history *lookup.Lookup
	moment  hlc.Timestamp
}

func (u until) Examine(ctx context.Context, keys []string, draftBytes int) ([]*pb.Examined, error) {
	found, err := u.Source.Examine(ctx, keys, draftBytes)
	for _, e := range found {
		if err == nil && e.GetChanged() && e.GetConflict() != nil {
			var then hlc.Timestamp
			then, err = u.history.VersionAt(ctx, e.GetKey(), u.moment)
			e.Changed = uint64(then) != e.GetHead()
		}
	}
	return found, err
}
