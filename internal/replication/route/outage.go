package route

import (
	"fmt"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/peer"
)

// Outage says why a group gives no answer, as far as this node can see.
func (rt *Router) Outage(g cluster.GroupID) string {
	layout, peers := rt.Layout(), rt.host.Peers
	holders := layout.Established(g)
	var missing, causes []string
	for _, id := range holders {
		if name, pace := layout.Node(id).Name, peers.PaceOf(id); peers.Unreachable(id) {
			missing = append(missing, name)
		} else if pace.Round() > peer.SlowPace && (id == rt.host.Self || peers.Running(id)) {
			causes = append(causes, fmt.Sprintf("%s is slow (round trips %s, syncs %s)", name, pace.Trip.Round(time.Millisecond), pace.Sync.Round(time.Millisecond)))
		}
	}
	if len(missing) > 0 {
		causes = append(causes, "this node cannot reach "+strings.Join(missing, ", "))
	}
	lack := "no leader answers"
	if local := rt.host.Replica(g); len(missing) > 0 && 2*len(missing) >= len(holders) {
		lack = "no majority of the replicas answers"
	} else if local != nil && local.Leaderless() {
		lack = "no leader has been elected"
		causes = append(causes, "`recant cluster status` says what the replicas wait for")
	}
	return strings.Join(append([]string{lack}, causes...), "; ")
}
