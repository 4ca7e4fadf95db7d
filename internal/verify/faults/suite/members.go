package suite

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/wait"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	zones = 3
	// The number of members stays between these, so that a zone can be lost and the rest can hold everything.
	fewestMembers, mostMembers = 5, 8
	replaceAfterSeconds        = 5
)

// errWouldWait keeps the suite from the one case that the manual leaves to an operator.
var errWouldWait = fmt.Errorf("%w: a replica that reboots waits for one that is lost, until someone vouches", errNothingToDo)

// ChangesMembers reports whether any of the named faults needs Options.Moving.
func ChangesMembers(names []string) bool {
	return slices.ContainsFunc(allFaults(), func(f fault) bool { return f.family == memberFamily && slices.Contains(names, f.name) })
}

// await calls try with each member in turn, until it succeeds or patience runs out.
func (r *round) await(what string, try func(ctx context.Context, via string) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, Patience)
	defer cancel()
	var why error
	for i := 0; ctx.Err() == nil; i++ {
		err := try(ctx, r.names[i%len(r.names)])
		if err == nil {
			return nil
		}
		if why == nil || ctx.Err() == nil {
			why = err
		}
		wait.Sleep(ctx, 50*time.Millisecond)
	}
	return fmt.Errorf("%s did not happen within %v: %w", what, Patience, why)
}

// operate sends an operator's request, which is safe to repeat.
func operate[Req, Resp any](r *round, method func(pb.RecantClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req) error {
	return r.await(fmt.Sprintf("the request {%v}", req), func(ctx context.Context, via string) error {
		_, err := ask(ctx, r.rig, via, method, req)
		return err
	})
}

func (r *round) shortenDelay() error {
	return operate(r, pb.RecantClient.Configure, &pb.ConfigureRequest{ReplaceAfterS: replaceAfterSeconds, Reason: "a fault test"})
}

func (e *episode) changeNode(name string, action pb.NodeAction) error {
	return operate(e.round, pb.RecantClient.ChangeNode, &pb.ChangeNodeRequest{Node: name, Action: action, Reason: "a fault test"})
}

// awaitEmpty waits until a node holds nothing, and is in a state.
func (e *episode) awaitEmpty(name, state string) error {
	defer e.logf("  %s is empty and %s", name, state)
	return e.await("emptying "+name, func(ctx context.Context, via string) error {
		progress, err := ask(ctx, e.rig, via, pb.RecantClient.GetNode, &pb.GetNodeRequest{Node: name})
		if err == nil && (progress.State != state || progress.ShardsHeld > 0) {
			err = fmt.Errorf("it is {%v}", progress)
		}
		return err
	})
}

func (e *episode) join(string) error {
	if len(e.names) >= mostMembers {
		return errNothingToDo
	}
	return e.addNode()
}

func (e *episode) addNode() error {
	ctx, cancel := context.WithTimeout(e.ctx, Patience)
	defer cancel()
	if err := e.Add(ctx, 1); err != nil {
		return fmt.Errorf("adding a node: %w", err)
	}
	e.names = append(e.names, e.Nodes[len(e.Nodes)-1].Name)
	e.logf("  %s has joined", e.names[len(e.names)-1])
	e.publishMembers()
	return nil
}

func (e *episode) drain(victim string) error {
	e.sequel = func() error {
		return errors.Join(e.awaitEmpty(victim, "drained"), e.changeNode(victim, pb.NodeAction_NODE_ACTION_UNDRAIN))
	}
	return e.changeNode(victim, pb.NodeAction_NODE_ACTION_DRAIN)
}

// drainBriefly calls a drain off while its first moves are under way.
func (e *episode) drainBriefly(victim string) error {
	err := e.changeNode(victim, pb.NodeAction_NODE_ACTION_DRAIN)
	time.Sleep(e.upTo(time.Second))
	return errors.Join(err, e.changeNode(victim, pb.NodeAction_NODE_ACTION_UNDRAIN))
}

// remove takes out a node that is alive, and requires that it then stops itself.
func (e *episode) remove(victim string) error {
	e.names = e.others(victim)
	e.sequel = func() error {
		if err := e.awaitEmpty(victim, "removed"); err != nil {
			return err
		}
		return errors.Join(e.await("the exit of "+victim, func(context.Context, string) error {
			if running, err := e.Running(victim); !running {
				return err
			}
			return errors.New("it still runs")
		}), e.replenish())
	}
	return e.changeNode(victim, pb.NodeAction_NODE_ACTION_REMOVE)
}

func (e *episode) loseNode(victim string) error { return e.lose(victim) }

// loseZone relies on placement to have left each group a majority in the other zones.
func (e *episode) loseZone(victim string) error {
	return e.lose(slices.DeleteFunc(slices.Clone(e.names), func(name string) bool { return e.zoneOf(name) != e.zoneOf(victim) })...)
}

// lose destroys nodes and their data. Half the time the cluster must then heal with no operator.
func (e *episode) lose(victims ...string) error {
	e.logf("  losing %v", victims)
	e.names, e.lostForGood = e.others(victims...), true
	unaided := e.IntN(2) == 0
	e.sequel = func() (err error) {
		for len(e.names) < e.layout.Replicas() && err == nil {
			err = e.addNode()
		}
		for _, name := range victims {
			if unaided && err == nil {
				err = e.awaitEmpty(name, "active")
			}
		}
		for _, name := range victims {
			if err == nil {
				err = errors.Join(e.changeNode(name, pb.NodeAction_NODE_ACTION_REMOVE), e.awaitEmpty(name, "removed"))
			}
		}
		if err != nil {
			return err
		}
		return e.replenish()
	}
	var err error
	for _, name := range victims {
		err = errors.Join(err, e.Kill(name), e.forgetMark(name))
	}
	e.heals = append(e.heals, func() (err error) {
		for _, name := range victims {
			err = errors.Join(err, os.RemoveAll(e.path(name, "data")))
		}
		return err
	})
	return err
}

// zoneOf follows the order in which a local cluster deals out its nodes.
func (r *rig) zoneOf(name string) int { return r.indexOf(name) % zones }

func (r *rig) countZones(names []string) int {
	seen := map[int]bool{}
	for _, name := range names {
		seen[r.zoneOf(name)] = true
	}
	return len(seen)
}

// replenish adds nodes until there are enough, in every zone.
func (e *episode) replenish() (err error) {
	e.publishMembers()
	for err == nil && (len(e.names) < fewestMembers || e.countZones(e.names) < zones) {
		err = e.addNode()
	}
	return err
}

// misplaced objects to a status that does not show exactly the members, or in which a group is moving,
// lacks a replica, or is not in every zone.
func (r *rig) misplaced(status *pb.StatusResponse) error {
	if s := status.Standby; s != nil && !s.Ready {
		return fmt.Errorf("the standby is not ready: %v", s)
	}
	if serving := slices.DeleteFunc(slices.Clone(status.Nodes), (*pb.NodeStatus).GetStandby); len(serving) != len(r.names) {
		return fmt.Errorf("the members are %v, and the status lists %v", r.names, status.Nodes)
	}
	for _, g := range status.Groups {
		var holders []string
		for _, replica := range g.Replicas {
			holders = append(holders, replica.Node)
		}
		if g.Moving || len(holders) != r.layout.Replicas() || r.zoned && r.countZones(holders) < zones {
			return fmt.Errorf("a group is not in place: %v", g)
		}
	}
	if control := status.Control; control.Moving || control.Leader == "" {
		return fmt.Errorf("the control group is not whole: %v", control)
	}
	return nil
}
