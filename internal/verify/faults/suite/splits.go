package suite

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// splitLag is about how long the first split of a round takes, from the request to the dropping of its parent.
const splitLag = 1300 * time.Millisecond

// splits reports whether the episode is to begin with splits.
func (e *episode) splits() bool { return max(e.askedGroups, 1) < e.options.SplitInto }

// doubleGroups returns at some moment of the first split.
func (e *episode) doubleGroups() error {
	e.askedGroups = 2 * max(e.askedGroups, 1)
	e.logf("splitting into %d groups", e.askedGroups)
	err := operate(e.round, pb.RecantClient.Configure, &pb.ConfigureRequest{LeastGroups: uint32(e.askedGroups), Reason: "a fault test"})
	wait.Sleep(e.ctx, e.upTo(splitLag))
	return err
}

// unsplit objects to a status with fewer groups than were asked for.
func unsplit(status *pb.StatusResponse) error {
	if least := int(status.Settings.GetLeastGroups()); len(status.Groups) < least {
		return fmt.Errorf("there are %d groups, and %d were asked for", len(status.Groups), least)
	}
	return nil
}

// groupOf returns the status of the group that holds a key.
func groupOf(status *pb.StatusResponse, key string) *pb.GroupStatus {
	shard := pb.ShardOf(key, status.Shards)
	return status.Groups[slices.IndexFunc(status.Groups, func(g *pb.GroupStatus) bool { return g.LastShard >= shard })]
}
