package suite

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/recovery/salvage"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// waiting returns a status in which groups wait for a vouch. Each letter is a node.
func waiting(groups ...string) *pb.StatusResponse {
	status := &pb.StatusResponse{Advice: []string{"Most disks of some shards are empty or old"}}
	for _, nodes := range groups {
		g := new(pb.GroupStatus)
		for _, name := range nodes {
			g.Replicas = append(g.Replicas, &pb.ReplicaStatus{Node: string(name), NeedsVouch: true})
		}
		status.Groups = append(status.Groups, g)
	}
	return status
}

func TestTheOperatorVouchesOnlyForAMajorityOfLostAndRebootedDisks(t *testing.T) {
	for _, c := range []struct {
		lost, rebooted, groups string
		want                   bool
	}{
		{"a", "b", "abc", true},
		{"a", "bc", "abcde", true},
		{"a", "", "abc", false},
		{"a", "a", "abc", false},
		{"a", "d", "abc", false},
		{"a", "b", "abcde", false},
		{"", "abc", "abc", false},
		{"a", "abcd", "abc bcd", false},
	} {
		d := suspectDisks{lost: strings.Split(c.lost, ""), rebooted: strings.Split(c.rebooted, "")}
		if got := d.explains(waiting(strings.Fields(c.groups)...)); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}

func TestADamagedLogExcusesAWaitOnlyUntilItsNodeHasRecovered(t *testing.T) {
	d := suspectDisks{damagedLogs: []string{"a"}}
	for _, started := range []string{"b", "a"} {
		d.noteStart(started)
		if d.rebooted = []string{"b"}; !d.explains(waiting("abc")) {
			t.Errorf("no vouch after a start of %s", started)
		}
		d.noteWhole()
	}
	if d.rebooted = []string{"a", "b", "c"}; d.explains(waiting("abc")) {
		t.Error("a later power cut gets a vouch")
	}
}

func TestTheOperatorEmptiesAFencedNodeOnlyForAnUncommittedOrder(t *testing.T) {
	const (
		keeps  = "its disk is not one of those that began epoch 1, and it keeps its data, as "
		unsure = keeps + "it holds writes that may have been acknowledged, and that the cluster lacks, which are in a file"
	)
	orders := salvage.Orders([]string{"_resolution/rb-1/rs-1"})
	for _, c := range []struct {
		node, says, other string
		want              bool
	}{
		{"a", unsure + orders, "follower", true},
		{"a", unsure + orders, "healing", false},
		{"b", unsure + orders, "follower", false},
		{"a", unsure, "follower", false},
		{"a", keeps + "it holds committed writes that the cluster lacks, which are in a file" + orders, "follower", false},
		{"a", keeps + "that could not be salvaged", "follower", false},
		{"a", "", "follower", false},
	} {
		status := &pb.StatusResponse{
			Nodes:  []*pb.NodeStatus{{Name: c.node, Fenced: c.says}},
			Groups: []*pb.GroupStatus{{Replicas: []*pb.ReplicaStatus{{Node: "a"}, {Node: "b", State: "leader"}, {Node: "c", State: c.other}}}},
		}
		if got := keptForOrders(status, "a"); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}
