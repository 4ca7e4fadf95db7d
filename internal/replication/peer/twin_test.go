package peer

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

type failures struct {
	*network
	ended chan error
}

func (f failures) Fail(err error) { f.ended <- err }

// startCopy runs a node on another machine than the one at its address. Its name leads to that one, or with cloned, to itself.
func (n *network) startCopy(id cluster.NodeID, cloned bool) <-chan error {
	tr, listener, ended := n.transport(id), newHandoverListener(&net.TCPAddr{}), make(chan error, 1)
	n.listeners.Store("elsewhere", listener)
	tr.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if cloned && address == n.layout.Node(id).Peer {
			address = "elsewhere"
		}
		return n.dial(ctx, address)
	}
	go tr.Run(n.t.Context(), listener, failures{n, ended})
	return ended
}

func TestATwinStopsAndTheNodeKeepsItsLinks(t *testing.T) {
	for name, c := range map[string]struct {
		id            cluster.NodeID
		cloned, first bool
	}{
		"the lowest ID":             {id: 1},
		"the highest ID":            {id: 3},
		"a clone":                   {id: 1, cloned: true},
		"a clone of the highest ID": {id: 3, cloned: true},
		"a copy that starts first":  {id: 3, first: true},
		"a clone that starts first": {id: 1, cloned: true, first: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNetwork(t, 3, 3)
				var ended <-chan error
				if c.first {
					ended = n.startCopy(c.id, c.cloned)
				}
				for _, id := range cluster.Without([]cluster.NodeID{1, 2, 3}, c.id) {
					n.start(n.transport(id))
				}
				time.Sleep(3 * time.Second)
				node := n.transport(c.id)
				n.start(node)
				if time.Sleep(3 * time.Second); !c.first {
					ended = n.startCopy(c.id, c.cloned)
				}
				select {
				case err := <-ended:
					if !errors.Is(err, ErrTwin) {
						t.Errorf("the twin ended with %v", err)
					}
				case <-time.After(2 * lookAgainAfter):
					t.Error("the twin runs on")
				}
				time.Sleep(time.Second)
				if lost := n.disconnects.Load(); node.Silent(2) || lost > 0 && !c.first {
					t.Errorf("%d links were lost, and that the node has no link is %v", lost, node.Silent(2))
				}
			})
		})
	}
}
