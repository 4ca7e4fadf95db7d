package suite

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/local"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// rig is a local cluster whose peer traffic passes through the suite's network.
type rig struct {
	*local.Cluster
	net *network
	// names has the members that faults may strike. Cluster.Nodes also has those that have left.
	names []string
	// members has the nodes that clients call.
	members atomic.Pointer[[]workload.Node]
	layout  *cluster.Layout
	zoned   bool
	// dir is Cluster.Dir, which the proxies may need before there is a Cluster.
	dir string
}

// newRig creates a cluster and starts it. options need only say where, and from what. The caller must close
// the rig even if there is an error.
func newRig(ctx context.Context, o Options, options local.Options) (r *rig, err error) {
	r = &rig{net: newNetwork(), zoned: o.Moving}
	if r.dir, err = filepath.Abs(options.Dir); err != nil {
		return r, err
	}
	if options.Init != nil && o.sharesProxies() {
		options.Init = r.behindProxies(options.Init)
	}
	options.Binary, options.Nodes, options.Replicas, options.BasePort = o.Binary, o.Nodes, o.Replicas, o.BasePort
	if o.Moving {
		options.Zones = zones
	}
	if o.sharesProxies() {
		options.NodeArgs = append(options.NodeArgs, "--listen="+nodeHost)
	}
	if o.Region {
		options.NodeArgs = append(options.NodeArgs, "--region-delay=80ms")
	}
	if o.SmallCaches {
		options.NodeArgs = append(options.NodeArgs, "--cache=4MiB")
	}
	if o.DirectReads {
		options.NodeArgs = append(options.NodeArgs, "--store-memory=1")
	}
	if o.Archive || o.SmallSegments || o.Direct {
		options.NodeArgs = append(options.NodeArgs, fmt.Sprint("--store-segment=", archiveSegmentBytes))
	}
	if o.Mix.Flood > 0 || o.SmallNodes { // with all of a large machine's cores, no batch would wait
		options.NodeArgs = append(options.NodeArgs, "--cores=1")
	}
	if r.Cluster, err = local.Up(ctx, options); err != nil {
		return r, err
	}
	for _, n := range r.Nodes {
		r.names = append(r.names, n.Name)
	}
	r.publishMembers()
	if o.Region {
		if err := r.AddStandby(ctx, len(r.names)); err != nil {
			return r, err
		}
	}
	if o.Moving || o.Region { // nodes then pass addresses on to each other, so none can have a view of its own
		r.layout, err = node.KnownLayout(r.path(r.names[0]))
		return r, err
	}
	if err := r.Down(ctx); err != nil {
		return r, err
	}
	if err := r.useProxies(o); err != nil {
		return r, err
	}
	for _, n := range r.Nodes {
		if o.SmallDisks {
			if err := r.mountSmallDisk(n.Name); err != nil {
				return r, err
			}
		}
	}
	_, err = local.Up(ctx, options)
	return r, err
}

func (r *rig) useProxies(o Options) (err error) {
	if r.layout != nil { // behindProxies has run
		return nil
	}
	if o.sharesProxies() {
		return r.shareProxies(slices.Clone(r.names))
	}
	for _, name := range r.names {
		err = errors.Join(err, r.routeThroughProxies(name))
	}
	return err
}

// routeThroughProxies changes a node's own view of its peers' addresses.
func (r *rig) routeThroughProxies(name string) error {
	return node.EditIdentity(vfs.Default, r.path(name), func(identity *cluster.Identity) (err error) {
		r.layout = identity.Layout
		for i, peer := range identity.Layout.Nodes {
			if peer.Name != name {
				if identity.Layout.Nodes[i].Peer, err = r.net.proxy(direction{name, peer.Name}, peer.Peer); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// close kills the nodes, and leaves their folders.
func (r *rig) close() (err error) {
	defer r.net.close()
	if r.layout == nil || r.Cluster == nil {
		return nil
	}
	for _, n := range r.Nodes {
		err = errors.Join(err, r.Kill(n.Name), r.forgetMark(n.Name))
	}
	return err
}

func (r *rig) path(name string, parts ...string) string {
	return filepath.Join(r.dir, name, filepath.Join(parts...))
}

func (r *rig) others(names ...string) []string {
	return slices.DeleteFunc(slices.Clone(r.names), func(name string) bool { return slices.Contains(names, name) })
}

// indexOf returns a node's place in the order of joining.
func (r *rig) indexOf(name string) int {
	return slices.IndexFunc(r.Nodes, func(n local.Node) bool { return n.Name == name })
}

func (r *rig) markPath(name string) string {
	return fmt.Sprintf("/dev/shm/recant-%s-%d.mark", r.layout.ID, r.indexOf(name)+1)
}

// forgetMark does to a node's marks what a reboot does.
func (r *rig) forgetMark(name string) error {
	return errors.Join(os.RemoveAll(r.markPath(name)), os.RemoveAll(strings.TrimSuffix(r.markPath(name), ".mark")+"-signin.mark"))
}

func (r *rig) setClock(name string, offset time.Duration) error {
	return os.WriteFile(r.path(name, "clock-offset"), []byte(offset.String()), 0o600)
}

// publishMembers sends the clients to the nodes in r.names.
func (r *rig) publishMembers() {
	var nodes []workload.Node
	for _, n := range r.Nodes {
		if slices.Contains(r.names, n.Name) {
			nodes = append(nodes, workload.Node{Name: n.Name, HTTP: n.HTTP, GRPC: n.GRPC})
		}
	}
	r.members.Store(&nodes)
}

func (r *rig) workloadNodes() []workload.Node { return *r.members.Load() }

// ask calls one node, on a new connection.
func ask[Req, Resp any](ctx context.Context, r *rig, name string, method func(pb.RecantClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req) (Resp, error) {
	return askWithin(ctx, 2*time.Second, r, name, method, req)
}

func askWithin[Req, Resp any](ctx context.Context, limit time.Duration, r *rig, name string, method func(pb.RecantClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req) (resp Resp, err error) {
	n, err := r.Node(name)
	if err != nil {
		return resp, err
	}
	conn, err := grpc.NewClient(n.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return resp, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+r.Token), limit)
	defer cancel()
	return method(pb.NewRecantClient(conn), ctx, req)
}

// awaitWhole returns once every node in turn sees every replica taking part, and all have applied
// what any had at first. With preferred, each group must also be led by its first replica.
func (r *rig) awaitWhole(ctx context.Context, preferred bool) (status *pb.StatusResponse, err error) {
	var goal *pb.StatusResponse
	for i := 0; i < len(r.names); {
		var why error
		if status, why = ask(ctx, r, r.names[i], pb.RecantClient.Status, &pb.StatusRequest{}); why == nil {
			why = errors.Join(lacking(status, goal, preferred), r.misplaced(status), unsplit(status))
		}
		switch {
		case why == nil && goal == nil:
			goal = status
		case why == nil:
			i++
		case ctx.Err() != nil:
			return nil, errors.Join(err, ctx.Err())
		default:
			err, i = why, 0
			time.Sleep(50 * time.Millisecond)
		}
	}
	return status, nil
}

func takesPart(r *pb.ReplicaStatus) bool { return r.State == "leader" || r.State == "follower" }

func lacking(status, goal *pb.StatusResponse, preferred bool) error {
	for _, n := range status.Nodes {
		if !n.Up || n.DiskFull {
			return fmt.Errorf("a node is not sound: %v", n)
		}
	}
	for _, g := range status.Groups {
		var applied uint64
		for _, was := range goal.GetGroups() {
			for _, replica := range was.Replicas {
				if was.FirstShard == g.FirstShard && was.LastShard == g.LastShard {
					applied = max(applied, replica.AppliedIndex)
				}
			}
		}
		behind := func(r *pb.ReplicaStatus) bool {
			return !takesPart(r) || r.AppliedIndex < applied
		}
		if g.Leader == "" || slices.ContainsFunc(g.Replicas, behind) || preferred && g.Leader != g.Replicas[0].Node {
			return fmt.Errorf("a group is not whole: %v", g)
		}
	}
	return nil
}
