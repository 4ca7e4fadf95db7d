package suite

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	pb "github.com/harbor-mutual/recant/recantpb"
)

// vouchLimit is how soon a vouch for all nodes must bring every shard back.
const vouchLimit = 10 * time.Second

// temptOldMachine is temptOldDisk for a node that moves to another machine and then goes back, to a
// disk and a mark that went stale together.
func (e *episode) temptOldMachine(victim string) error {
	if err := e.kill(victim); err != nil {
		return err
	}
	data, left := e.path(victim, "data"), e.path(victim, "left")
	defer os.RemoveAll(left)
	mark, err := os.ReadFile(e.markPath(victim))
	if err := errors.Join(err, os.CopyFS(left, os.DirFS(data)), e.reboot(victim), e.start(victim)); err != nil {
		return err
	}
	if _, err := e.recover(false); err != nil {
		return err
	}
	return e.tempt(victim, func() error {
		e.disks.lose(victim)
		err := errors.Join(emptyFolder(data), os.CopyFS(data, os.DirFS(left)), os.WriteFile(e.markPath(victim), mark, 0o600))
		return errors.Join(err, e.start(victim))
	})
}

// cutPowerAndVouch reboots all nodes but one, which stays down. That is the unlucky one, so every disk that is vouched for is intact.
func (e *episode) cutPowerAndVouch(string) error {
	var err error
	for _, name := range e.names {
		err = errors.Join(err, e.kill(name), e.reboot(name))
	}
	survivors := e.others(e.unlucky)
	for _, name := range survivors {
		err = errors.Join(err, e.start(name))
	}
	if err != nil {
		return err
	}
	via := pick(e.Rand, survivors...)
	if err := e.awaitStatus("the advice to vouch", via, func(s *pb.StatusResponse) bool {
		return strings.Contains(strings.Join(s.Advice, " "), "recant cluster vouch")
	}); err != nil {
		return err
	}
	e.disks.leftOut = e.unlucky
	began := time.Now()
	if _, err := askWithin(e.ctx, vouchLimit, e.rig, via, pb.RecantClient.Vouch, &pb.VouchRequest{All: true, Reason: "a fault test"}); err != nil {
		return fmt.Errorf("vouching: %w", err)
	}
	err = e.awaitStatus("the shards' return", via, allServe)
	took := time.Since(began)
	if e.logf("  every shard serves %v after the vouch", took); took > vouchLimit {
		e.incidentf("the shards came back %v after the vouch", took)
	}
	return err
}

// rebootInTurn needs five replicas. With one node dead, two others reboot, the second once the first has left doubt.
func (e *episode) rebootInTurn(string) error {
	err := e.kill(e.unlucky)
	for _, name := range e.victims(e.unlucky, 3)[1:] {
		if err = errors.Join(err, e.kill(name), e.reboot(name), e.start(name)); err != nil {
			return err
		}
		err = e.awaitStatus(name+"'s return", name, func(s *pb.StatusResponse) bool {
			return allServe(s) && !slices.ContainsFunc(s.Groups, func(g *pb.GroupStatus) bool {
				return slices.ContainsFunc(g.Replicas, func(r *pb.ReplicaStatus) bool { return r.State == "doubtful" })
			})
		})
	}
	return err
}

func allServe(s *pb.StatusResponse) bool { return s.ShardsAvailable == s.Shards }

func (r *round) awaitStatus(what, via string, reached func(*pb.StatusResponse) bool) error {
	return r.await(what, func(ctx context.Context, _ string) error {
		status, err := ask(ctx, r.rig, via, pb.RecantClient.Status, &pb.StatusRequest{})
		if err == nil && !reached(status) {
			err = fmt.Errorf("the groups are %v", status.Groups)
		}
		return err
	})
}
