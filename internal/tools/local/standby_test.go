package local

import "testing"

func TestOnlyNodesThatJoinedCountAsFar(t *testing.T) {
	c := &Cluster{Nodes: []Node{{Name: "n1"}, {Name: "n5"}}, launch: launch{Far: []string{"n4", "n5"}}}
	if far := c.farNodes(); len(far) != 1 || far[0].Name != "n5" {
		t.Errorf("the far nodes are %v", far)
	}
}
