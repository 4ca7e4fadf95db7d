package suite

import (
	"errors"
	"slices"
	"time"

	pb "github.com/harbor-mutual/recant/recantpb"
)

// healingPatience is how long an emptied node is watched for a replica that is healing.
const healingPatience = 3 * time.Second

// crashWhileHealing empties a disk, and ends its node again once that votes and still lacks history.
func (e *episode) crashWhileHealing(victim string) error {
	if err := e.emptyDisk(victim); err != nil {
		return err
	}
	seen := false
	for end := time.Now().Add(healingPatience); !seen && time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		status, _ := ask(e.ctx, e.rig, victim, pb.RecantClient.Status, &pb.StatusRequest{}) // none shows no replica
		seen = slices.ContainsFunc(status.GetGroups(), func(g *pb.GroupStatus) bool {
			return slices.ContainsFunc(g.Replicas, func(r *pb.ReplicaStatus) bool { return r.Node == victim && r.State == "healing" })
		})
	}
	e.logf("  killing %s again; seen healing: %v", victim, seen)
	return e.replaceData(victim, func() error { return nil })
}

// replaceDisksInTurn leaves no disk of a group of three as it was. It goes on to the next as soon as the status allows.
func (e *episode) replaceDisksInTurn(victim string) error {
	for _, name := range e.victims(victim, 3) {
		err := e.crashWhileHealing(name)
		if _, notWhole := e.recover(false); errors.Join(err, notWhole) != nil {
			return errors.Join(err, notWhole)
		}
	}
	return nil
}
