package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// drainOnRecord drains the last of two nodes, and waits until its record has that as its newest of so many changes.
func (s *site) drainOnRecord(changes int) {
	name := s.Layout.Nodes[1].Name
	err := nodetest.Repeat(s.t, func() error {
		_, err := s.Service().ChangeNode(s.t.Context(), &recantpb.ChangeNodeRequest{Node: name, Action: recantpb.NodeAction_NODE_ACTION_DRAIN})
		return err
	})
	if err != nil {
		s.t.Fatal(err)
	}
	for end := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		history := s.history("_cluster/node/"+name, 0)
		if len(history) == changes && strings.Contains(string(history[changes-1].Value), `"draining"`) {
			return
		}
		if time.Now().After(end) {
			s.t.Fatalf("the history of %s is %v", name, history)
		}
	}
}

// Both drains make the second layout of their clusters.
func TestARestoredClusterRecordsChangesToItsNodes(t *testing.T) {
	t.Parallel()
	original := start(t, 2)
	original.drainOnRecord(1)
	b, _ := original.take(folderShelf(t.TempDir()))
	restored := restore(t, b, 2)
	restored.awaitRecord("_cluster/node/n2", `"active"`)
	restored.drainOnRecord(3)
}
