package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/node"
)

const (
	// DefaultNodes is the smallest cluster that survives the loss of a node.
	DefaultNodes = 3
	// MaxNodes is about what a large machine can run. Up to 33 stay within 100 ports.
	MaxNodes = 1000

	portsPerNode = 3 // HTTP, gRPC and peers, in that order
)

// Options describes a cluster. A zero number means the default, or what the folder already holds.
type Options struct {
	Dir string
	// Binary is the program that nodes run. Empty means this one.
	Binary                          string
	Nodes, Shards, Replicas, Groups int
	// Zones deals the nodes into that many zones. Zero makes each its own.
	Zones int
	// BasePort is the first of the ports that a new cluster uses. Zero means any free ones.
	BasePort int
	// Cores, such as "0-5,8", are shared by all the nodes. Empty means no limit.
	Cores string
	// Standby is how many nodes join as a standby, unless there is one. They share StandbyCores instead, if those are given.
	Standby      int
	StandbyCores string
	// NodeArgs are added to each `recant node` command.
	NodeArgs []string
	// Upgrade starts the nodes with --upgrade, this time only.
	Upgrade bool
	// Init makes the nodes' folders. Nil means node.Init.
	Init node.InitFunc
}

// Up creates the cluster if its folder holds none, starts whichever nodes are down, and returns
// once every shard takes writes. If it fails, it stops the nodes that it started, unless they wait for an operator.
func Up(ctx context.Context, o Options) (*Cluster, error) {
	if o.Nodes < 0 || o.Nodes > MaxNodes {
		return nil, fmt.Errorf("a local cluster has from 1 to %d nodes, not %d", MaxNodes, o.Nodes)
	}
	for _, cores := range []string{o.Cores, o.StandbyCores} {
		if _, err := parseCores(cores); err != nil {
			return nil, err
		}
	}
	c, err := openOrCreate(o)
	if err != nil {
		return nil, err
	}
	c.Binary, c.Upgrade = o.Binary, o.Upgrade
	defer func() { c.justMade = false }()

	started := make([]bool, len(c.Nodes))
	err = c.onEach(ctx, func(ctx context.Context, i int, name string) error {
		err := c.Start(ctx, name, 0)
		if started[i] = err == nil; errors.Is(err, ErrRunning) {
			return nil
		}
		return err
	})
	if err == nil {
		err = c.onEach(ctx, func(ctx context.Context, _ int, name string) error { return c.awaitReady(ctx, name) })
	}
	if missing := o.Standby - len(c.farNodes()); err == nil && missing > 0 {
		c.justMade = false
		started = append(started, slices.Repeat([]bool{true}, missing)...)
		err = c.AddStandby(ctx, missing)
	}
	if errors.As(err, new(stuckError)) {
		return nil, err
	} else if err != nil {
		for i, name := range c.names() {
			if started[i] {
				err = errors.Join(err, c.Kill(name))
			}
		}
		return nil, err
	}
	return c, nil
}

// onEach runs fn for every node at once, until the first fails.
func (c *Cluster) onEach(ctx context.Context, fn func(ctx context.Context, i int, name string) error) error {
	nodes, ctx := errgroup.WithContext(ctx)
	for i, name := range c.names() {
		nodes.Go(func() error { return fn(ctx, i, name) })
	}
	return nodes.Wait()
}

func openOrCreate(o Options) (c *Cluster, err error) {
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	if err := durable.MakeDir(vfs.Default, dir); err != nil {
		return nil, err
	}
	fresh := &Cluster{Dir: dir}
	err = fresh.locked(func() (err error) {
		if c, err = Open(dir); errors.Is(err, ErrNoCluster) {
			c, fresh.justMade = fresh, true
			return c.create(o)
		} else if err != nil {
			return err
		}
		return c.adjust(o)
	})
	return c, err
}

func (c *Cluster) create(o Options) error {
	addrs, err := freeAddrs(o.BasePort, portsPerNode*cmp.Or(o.Nodes, DefaultNodes))
	if err != nil {
		return err
	}
	c.launch = launch{BasePort: o.BasePort, Zones: o.Zones, Cores: o.Cores, StandbyCores: o.StandbyCores, NodeArgs: o.NodeArgs, Addrs: map[string][]string{}}
	var members []cluster.Node
	for ; len(addrs) > 0; addrs = addrs[portsPerNode:] {
		member := c.launch.nextMember(addrs)
		members, c.Nodes = append(members, member), append(c.Nodes, c.nodeOf(member))
	}
	if o.Init == nil {
		o.Init = node.Init
	}
	_, c.Token, err = o.Init(vfs.Default, node.InitOptions{Dir: c.Dir, Nodes: members, Shards: o.Shards, Replicas: o.Replicas, Groups: o.Groups})
	if err != nil {
		return err
	}
	if err := c.write(launchFile, c.launch); err != nil {
		return err
	}
	return c.write(clusterFile, c)
}

// adjust applies options to a cluster that exists. They cannot change its shape.
func (c *Cluster) adjust(o Options) error {
	if layout := c.newestLayout(); layout != nil {
		if err := c.forgetRemoved(layout); err != nil {
			return err
		}
		near := len(slices.DeleteFunc(c.names(), c.Far))
		held := []int{near, int(layout.Shards), len(layout.Ranges) - len(layout.Former), layout.Replicas(), cmp.Or(c.launch.Zones, near)}
		if !slices.EqualFunc([]int{o.Nodes, o.Shards, o.Groups, o.Replicas, o.Zones}, held, func(asked, held int) bool { return asked == 0 || asked == held }) {
			return fmt.Errorf("%s already holds a cluster of %d nodes and %d shards, in %d groups of %d replicas and %d zones; "+
				"use another folder for a different one, `recant local add` or `recant restore`", c.Dir, held[0], held[1], held[2], held[3], held[4])
		}
	}
	c.launch.Cores, c.launch.StandbyCores = cmp.Or(o.Cores, c.launch.Cores), cmp.Or(o.StandbyCores, c.launch.StandbyCores)
	if o.NodeArgs != nil {
		c.launch.NodeArgs = o.NodeArgs
	}
	return c.write(launchFile, c.launch)
}
