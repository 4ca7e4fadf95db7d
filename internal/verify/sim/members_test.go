package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/internal/verify/sim/simnet"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	drain   = recantpb.NodeAction_NODE_ACTION_DRAIN
	undrain = recantpb.NodeAction_NODE_ACTION_UNDRAIN
	remove  = recantpb.NodeAction_NODE_ACTION_REMOVE
)

// grow has a new machine join through the first one, and starts it. The zone may be empty.
func (w *world) grow(number int, zone string) *machine {
	w.t.Helper()
	token, err := call(w.machines[0], recantpb.RecantClient.CreateJoinToken, &recantpb.CreateJoinTokenRequest{})
	if err != nil {
		w.t.Fatal(err)
	}
	m := w.blankMachine(number)
	if err := m.join(token, zone); err != nil {
		w.t.Fatal(err)
	}
	w.machines = append(w.machines, m)
	m.start()
	return m
}

func (w *world) blankMachine(number int) *machine {
	m := &machine{world: w, name: fmt.Sprint("n", number), host: simnet.Host(fmt.Sprint("127.0.0.", number))}
	m.disk = simdisk.New(w.seed+uint64(number), vfs.NewMem(), "/")
	m.disk.SetSyncTime(w.syncTime)
	return m
}

func (m *machine) join(token *recantpb.JoinToken, zone string) error {
	stack, host := m.world.network.Boot(m.host), string(m.host)
	defer stack.Kill()
	options := node.Options{Dir: "/", Listen: stack.Listen, Dial: stack.Dial, Log: slog.New(slog.DiscardHandler)}
	options.FS, _ = m.disk.Mount()
	return node.Join(context.Background(), options, node.JoinOptions{
		Via: token.Addresses, Token: token.Token,
		Node: cluster.Node{Name: m.name, Zone: zone, Standby: m.joinsStandby, HTTP: host + ":1", GRPC: m.address(), Peer: host + ":3"},
	})
}

// destroy ends machines for good.
func (w *world) destroy(machines ...*machine) {
	for _, m := range machines {
		m.losePower(0)
	}
	for _, m := range machines {
		m.wait()
	}
	w.machines = w.except(machines...)
}

func (m *machine) ask(action recantpb.NodeAction, subject *machine) error {
	_, err := call(m, recantpb.RecantClient.ChangeNode, &recantpb.ChangeNodeRequest{Node: subject.name, Action: action})
	m.world.logf("%v %s: %v", action, subject, err)
	return err
}

// change asks the first machine for a change until it agrees, and waits for the state that follows.
func (w *world) change(action recantpb.NodeAction, subject *machine) {
	w.t.Helper()
	w.await(func() error { return w.machines[0].ask(action, subject) })
	want := map[recantpb.NodeAction]string{drain: "drained", undrain: "active", remove: "removed"}[action]
	w.await(func() error {
		progress, err := call(w.machines[0], recantpb.RecantClient.GetNode, &recantpb.GetNodeRequest{Node: subject.name})
		if err == nil && progress.State != want {
			err = fmt.Errorf("%s should be %s, and is %v", subject, want, progress)
		}
		return err
	})
}

func (w *world) replaceAfter(seconds uint64) {
	w.t.Helper()
	if _, err := call(w.machines[0], recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{ReplaceAfterS: seconds}); err != nil {
		w.t.Fatal(err)
	}
}

// awaitRest waits until nothing has moved for a while and every group, the control group too, is whole.
func (w *world) awaitRest() (status *recantpb.StatusResponse) {
	w.t.Helper()
	changed := time.Now()
	w.await(func() (err error) {
		last := status.GetLayoutVersion()
		if status, err = w.machines[0].status(); err != nil {
			return err
		}
		if status.LayoutVersion != last {
			changed = time.Now()
		}
		for _, g := range append(slices.Clip(status.Groups), status.Control) {
			if g.Moving || !isWhole(g) {
				err = errors.Join(err, fmt.Errorf("a group is not at rest: %v", g))
			}
		}
		if err == nil && time.Since(changed) < 2*time.Second {
			return errors.New("the layout is still changing")
		}
		return err
	})
	return status
}

// holders returns the machines that hold a group, among those given.
func holders(g *recantpb.GroupStatus, among []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(among), func(m *machine) bool {
		return !slices.ContainsFunc(g.Replicas, func(r *recantpb.ReplicaStatus) bool { return r.Node == m.name })
	})
}
