package lookup

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAGapIsTracedToItsEndHoweverMuchOfItSurvives(t *testing.T) {
	full := &pb.Refs{}
	for i := range uint64(maxKept) {
		full.Refs = append(full.Refs, &recantpb.Ref{Key: "kept", Version: i + 1})
	}
	losses := &Losses{layout: &cluster.Layout{Shards: 1}, kept: map[change.Ref]bool{}}
	losses.add(cluster.Gap{UpTo: 2 * maxKept}, map[cluster.GroupID]*pb.Refs{0: full})
	for read, lost := range map[change.Ref]bool{
		{Key: "lost", Version: 1}:              true,
		{Key: "kept", Version: maxKept}:        false,
		{Key: "lost", Version: maxKept + 1}:    true,
		{Key: "lost", Version: 2 * maxKept}:    true,
		{Key: "later", Version: 2*maxKept + 1}: false,
	} {
		if got := losses.ReadBy(&change.Change{Reads: []change.Ref{read}}, nil) == read; got != lost {
			t.Errorf("%v counts as lost: %v, want %v", read, got, lost)
		}
	}
}
