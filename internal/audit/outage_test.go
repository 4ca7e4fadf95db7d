package audit_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestAFeedFromNowMissesNothingOfAnOutage(t *testing.T) {
	nodes := nodetest.StartWith(t, 3, func(fs vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Replicas = 1
		return node.Init(fs, o)
	})
	holder := func(key string) int { return int(nodes.Layout.Wanted(nodes.Layout.GroupOf(key))[0]) - 1 }
	up := holder("_signin")
	down, key := (up+1)%3, "k"
	for i := 0; holder(key) != up; i++ {
		key = fmt.Sprint("k", i)
	}
	c := nodes.Dial()
	write(t, c, put(key, "1"))
	start, err := c.FeedPage(t.Context(), &pb.FeedRequest{FromNow: true})
	check(t, err)
	nodes.Stop(down)
	write(t, c, put(key, "2"))
	nodes.Restart(down)

	page, err := c.FeedPage(t.Context(), &pb.FeedRequest{Audit: &pb.AuditRequest{Cursor: start.Cursor}})
	check(t, err)
	if !slices.EqualFunc(page.Changes, []string{"2"}, func(c *pb.Change, value string) bool { return string(c.Value) == value }) {
		t.Errorf("the feed has %v, want only the write that followed its start", page.Changes)
	}
}
