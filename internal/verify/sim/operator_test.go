package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// callPatience is longer than a node's own retries.
	callPatience = 10 * time.Second
	// healPatience is how long a cluster with no fault left may take to be whole again.
	healPatience = 30 * time.Second
	pollEvery    = 100 * time.Millisecond
)

// method is a method expression of the public service, such as recantpb.RecantClient.Get.
type method[Req, Resp any] func(recantpb.RecantClient, context.Context, Req, ...grpc.CallOption) (Resp, error)

// call makes one attempt at one node, with no causal token and no retry.
func call[Req, Resp any](m *machine, rpc method[Req, Resp], req Req) (Resp, error) {
	return callService(m, recantpb.NewRecantClient, rpc, req)
}

func callService[Client, Req, Resp any](m *machine, client func(grpc.ClientConnInterface) Client,
	rpc func(Client, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req,
) (resp Resp, err error) {
	conn, err := grpc.NewClient("passthrough:///"+m.address(),
		grpc.WithContextDialer(m.world.callers.Dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return resp, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(context.Background(), callPatience)
	defer cancel()
	return rpc(client(conn), metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+m.world.token, recantpb.AllKeysHeader, fmt.Sprint(recantpb.GrantsOfAllKeys(req)),
		recantpb.AnyHeader, "actors,keys,fields"), req)
}

func (m *machine) status() (*recantpb.StatusResponse, error) {
	return call(m, recantpb.RecantClient.Status, &recantpb.StatusRequest{})
}

// replicaOf returns what this machine reports about a machine's replica of the first group.
func (m *machine) replicaOf(subject *machine) *recantpb.ReplicaStatus {
	if status, err := m.status(); err == nil {
		for _, r := range status.Groups[0].Replicas {
			if r.Node == subject.name {
				return r
			}
		}
	}
	return &recantpb.ReplicaStatus{State: "down"}
}

// await polls until check returns nil, and ends the test if it has not within healPatience.
func (w *world) await(check func() error) {
	w.t.Helper()
	for began := time.Now(); ; time.Sleep(pollEvery) {
		err := check()
		if err == nil {
			return
		}
		if time.Since(began) > healPatience {
			w.t.Fatalf("after %v: %v", healPatience, err)
		}
	}
}

// isWhole reports whether a group has one leader, the other replicas follow, and none is healing.
func isWhole(g *recantpb.GroupStatus) bool {
	return g.Leader != "" && !slices.ContainsFunc(g.Replicas, func(r *recantpb.ReplicaStatus) bool {
		return r.State != "follower" && (r.Node != g.Leader || r.State != "leader")
	})
}

// awaitHealth waits until every group has a leader, and all other replicas follow it and have applied as much.
func (w *world) awaitHealth() {
	w.t.Helper()
	w.await(func() error {
		status, err := w.machines[0].status()
		for _, g := range status.GetGroups() {
			if !isWhole(g) || slices.ContainsFunc(g.Replicas, func(r *recantpb.ReplicaStatus) bool {
				return r.Term != g.Replicas[0].Term || r.AppliedIndex != g.Replicas[0].AppliedIndex
			}) {
				err = errors.Join(err, fmt.Errorf("a group is not whole: %v", g))
			}
		}
		return err
	})
}

// awaitState waits until a machine's replica of the first group is in a state, and waits for exactly those machines.
func (m *machine) awaitState(state string, waitingFor ...*machine) {
	m.world.t.Helper()
	m.world.await(func() error {
		r := m.replicaOf(m)
		if slices.Sort(r.WaitingFor); r.State != state || fmt.Sprint(r.WaitingFor) != fmt.Sprint(m.world.except(m.world.except(waitingFor...)...)) {
			return fmt.Errorf("%s should be %s and wait for %v, and is %v", m, state, waitingFor, r)
		}
		return nil
	})
}

// leader returns the machine that this one takes to lead the first group, or nil.
func (m *machine) leader() *machine {
	status, err := m.status()
	for _, other := range m.world.machines {
		if err == nil && other.name == status.Groups[0].Leader {
			return other
		}
	}
	return nil
}

// roles returns the first group's leader and the other machines, once leadership has come to rest.
func (w *world) roles() (leader *machine, others []*machine) {
	w.t.Helper()
	leader = w.machines[w.layout.Groups[0][0]-1]
	leader.awaitState("leader")
	w.awaitHealth()
	return leader, w.except(leader)
}
