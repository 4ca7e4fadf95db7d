package cli

import (
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestWhatAWholeClusterLacks(t *testing.T) {
	type status = recantpb.StatusResponse
	cluster := func(leaderAt, followerAt uint64, change func(*status)) *status {
		group := func() *recantpb.GroupStatus {
			return &recantpb.GroupStatus{LastShard: 511, Leader: "n1", Replicas: []*recantpb.ReplicaStatus{
				{Node: "n1", State: "leader", AppliedIndex: leaderAt}, {Node: "n2", State: "follower", AppliedIndex: followerAt},
			}}
		}
		s := &status{Nodes: []*recantpb.NodeStatus{{Name: "n1", Up: true}, {Name: "n2", Up: true}}, Groups: []*recantpb.GroupStatus{group()}, Control: group()}
		if change != nil {
			change(s)
		}
		return s
	}
	const short, behind = "shards 0-511 lack a leader or a replica", "n2 is behind on shards 0-511"
	for name, c := range map[string]struct {
		now, earlier *status
		want         string
	}{
		"at rest":     {cluster(9, 9, nil), nil, ""},
		"under load":  {cluster(20, 18, nil), cluster(9, 8, nil), ""},
		"one look":    {cluster(9, 8, nil), nil, behind},
		"catching up": {cluster(20, 8, nil), cluster(9, 1, nil), behind},
		"down":        {cluster(9, 9, func(s *status) { s.Nodes[1].Up = false }), nil, "n2 is down"},
		"no time":     {cluster(9, 9, func(s *status) { s.Nodes[1].WaitingForTime = "clocks differ" }), nil, "n2 is waiting for the time"},
		"a late standby": {cluster(9, 9, func(s *status) {
			s.Standby = &recantpb.StandbyStatus{Ready: true, Incomplete: "it lacks the last 57 s"}
		}), nil, "the standby is not whole: it lacks the last 57 s"},
		"a late standby, by 0.5.0": {cluster(9, 9, func(s *status) { s.Standby = &recantpb.StandbyStatus{Ready: true, LagS: 12} }), nil, "the standby is not whole: it lacks the last 12 s"},
		"lacking history":          {cluster(9, 9, func(s *status) { s.Groups[0].Replicas[1].State = "healing" }), nil, short},
		"moving":                   {cluster(9, 9, func(s *status) { s.Groups[0].Moving = true }), nil, short},
		"control":                  {cluster(9, 9, func(s *status) { s.Control.Leader = "" }), nil, "the control group lacks a leader or a replica"},
	} {
		if got := lacking(c.now, c.earlier); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
