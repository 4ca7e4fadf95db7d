package node_test

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

// After `recant init`, nothing tells the nodes that their cluster is new.
func TestNewFoldersThatAnOperatorStartsTakeWrites(t *testing.T) {
	slow.Test(t)
	for _, nodes := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			db := nodetest.StartWith(t, nodes, node.Init, func(o *node.Options) { o.JustMade = false }).Dial()
			for i := range 50 {
				_, err := db.Put(t.Context(), client.Write{Key: fmt.Sprint("policy/", i), Value: []byte("1")})
				succeed(t, err)
			}
		})
	}
}
