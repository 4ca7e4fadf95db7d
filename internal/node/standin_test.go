package node

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

func TestAStandInGoesByTheNewestLayoutInTheFolder(t *testing.T) {
	fs := vfs.NewMem()
	member := func(name, host string) cluster.Node {
		return cluster.Node{Name: name, HTTP: host + ":1", GRPC: host + ":2", Peer: host + ":3"}
	}
	first, _, err := Init(fs, InitOptions{Dir: "/", Nodes: []cluster.Node{member("n1", "127.0.0.1"), member("n2", "127.0.0.2")}, Replicas: 1})
	if err != nil {
		t.Fatal(err)
	}
	later, err := first.Amend(func(draft *cluster.Layout) error {
		draft.Nodes[1].State = cluster.Removed
		_, err := draft.Add(member("joined", "127.0.0.3"))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := saveLayout(Options{FS: fs, Dir: "/n1"}, later); err != nil {
		t.Fatal(err)
	}

	if _, err := MakeStandIn(fs, "/n1", "/new", "n2"); err == nil || !strings.Contains(err.Error(), "removed") {
		t.Errorf("a stand-in for a removed node gave %v", err)
	}
	if _, err := MakeStandIn(fs, "/n1", "/new", "joined"); err != nil {
		t.Fatal(err)
	}
	if made, err := ReadIdentity(fs, "/new"); err != nil || made.Layout.Node(made.Self).Name != "joined" {
		t.Errorf("the stand-in is not the node that joined: %v", err)
	}
}
