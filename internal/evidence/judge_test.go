package evidence

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/store"
)

func TestOnlyAMajorityCondemnsAReplica(t *testing.T) {
	for _, c := range []struct {
		others  string // the replica's own chain is a
		members int
		want    verdict
	}{
		{"", 1, agreed}, {"aa", 3, agreed}, {"a", 3, agreed}, {"ab", 3, agreed}, {"aabb", 5, agreed},
		{"bb", 3, diverged}, {"abbb", 5, diverged}, {"bbb", 5, diverged},
		{"b", 3, disputed}, {"bc", 3, disputed}, {"abb", 5, disputed}, {"bbcc", 5, disputed},
		{"", 3, unanswered}, {"a", 5, unanswered},
	} {
		chains := map[cluster.NodeID]store.Hash{}
		for i, chain := range []byte("a" + c.others) {
			chains[cluster.NodeID(i+1)] = store.Hash{chain}
		}
		if got := judge(1, chains, c.members); got != c.want {
			t.Errorf("a against %q of %d members: got %s, want %s", c.others, c.members, got, c.want)
		}
	}
}
