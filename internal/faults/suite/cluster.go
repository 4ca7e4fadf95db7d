package suite

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/faults/workload"
	"github.com/harbor-mutual/recant/internal/local"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// rig is a local cluster whose peer traffic passes through the suite's network.
type rig struct {
	*local.Cluster
	net    *network
	names  []string
	layout *cluster.Layout
}

// newRig creates a cluster and starts it. The caller must close the rig even if there is an error.
func newRig(ctx context.Context, o Options) (r *rig, err error) {
	r = &rig{net: newNetwork()}
	options := local.Options{Dir: o.Dir, Binary: o.Binary, Nodes: o.Nodes, Replicas: o.Replicas, BasePort: o.BasePort}
	if r.Cluster, err = local.Up(ctx, options); err != nil {
		return r, err
	}
	if err := r.Down(ctx); err != nil {
		return r, err
	}
	for _, n := range r.Nodes {
		r.names = append(r.names, n.Name)
		if err := r.routeThroughProxies(n.Name); err != nil {
			return r, err
		}
		if o.SmallDisks {
			if err := r.mountSmallDisk(n.Name); err != nil {
				return r, err
			}
		}
	}
	_, err = local.Up(ctx, options)
	return r, err
}

// routeThroughProxies changes a node's own view of its peers' addresses.
func (r *rig) routeThroughProxies(name string) error {
	path := r.path(name, "node.json")
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var identity cluster.Identity
	if err := json.Unmarshal(text, &identity); err != nil {
		return err
	}
	r.layout = identity.Layout
	for i, peer := range identity.Layout.Nodes {
		if peer.Name != name {
			if identity.Layout.Nodes[i].Peer, err = r.net.proxy(direction{name, peer.Name}, peer.Peer); err != nil {
				return err
			}
		}
	}
	if text, err = json.Marshal(identity); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

// close kills the nodes, and leaves their folders.
func (r *rig) close() (err error) {
	for _, name := range r.names {
		err = errors.Join(err, r.Kill(name), r.forgetMark(name))
	}
	r.net.close()
	return err
}

func (r *rig) path(name string, parts ...string) string {
	return filepath.Join(r.Dir, name, filepath.Join(parts...))
}

func (r *rig) others(names ...string) []string {
	return slices.DeleteFunc(slices.Clone(r.names), func(name string) bool { return slices.Contains(names, name) })
}

// forgetMark does to a node's mark what a reboot does.
func (r *rig) forgetMark(name string) error {
	err := os.Remove(fmt.Sprintf("/dev/shm/recant-%s-%d.mark", r.layout.ID, slices.Index(r.names, name)+1))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (r *rig) setClock(name string, offset time.Duration) error {
	return os.WriteFile(r.path(name, "clock-offset"), []byte(offset.String()), 0o600)
}

func (r *rig) workloadNodes() (nodes []workload.Node) {
	for _, n := range r.Nodes {
		nodes = append(nodes, workload.Node{Name: n.Name, HTTP: n.HTTP, GRPC: n.GRPC})
	}
	return nodes
}

// status asks one node, on a new connection.
func (r *rig) status(ctx context.Context, node int) (*pb.StatusResponse, error) {
	conn, err := grpc.NewClient(r.Nodes[node].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+r.Token), 2*time.Second)
	defer cancel()
	return pb.NewRecantClient(conn).Status(ctx, &pb.StatusRequest{})
}

// awaitWhole returns once every node in turn sees every replica taking part, and all have applied
// what any had at first. With preferred, each group must also be led by its first replica.
func (r *rig) awaitWhole(ctx context.Context, preferred bool) (status *pb.StatusResponse, err error) {
	var goal *pb.StatusResponse
	for node := 0; node < len(r.Nodes); {
		var why error
		if status, why = r.status(ctx, node); why == nil {
			why = lacking(status, goal, preferred)
		}
		switch {
		case why == nil && goal == nil:
			goal = status
		case why == nil:
			node++
		case ctx.Err() != nil:
			return nil, errors.Join(err, ctx.Err())
		default:
			err, node = why, 0
			time.Sleep(50 * time.Millisecond)
		}
	}
	return status, nil
}

func lacking(status, goal *pb.StatusResponse, preferred bool) error {
	for _, n := range status.Nodes {
		if !n.Up || n.DiskFull {
			return fmt.Errorf("a node is not sound: %v", n)
		}
	}
	for i, g := range status.Groups {
		var applied uint64
		if goal != nil {
			for _, replica := range goal.Groups[i].Replicas {
				applied = max(applied, replica.AppliedIndex)
			}
		}
		behind := func(r *pb.ReplicaStatus) bool {
			return r.State != "leader" && r.State != "follower" || r.AppliedIndex < applied
		}
		if g.Leader == "" || slices.ContainsFunc(g.Replicas, behind) || preferred && g.Leader != g.Replicas[0].Node {
			return fmt.Errorf("a group is not whole: %v", g)
		}
	}
	return nil
}
