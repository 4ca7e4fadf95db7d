package suite

import (
	"strings"
	"testing"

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
