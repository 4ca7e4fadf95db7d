package local

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

// Add has new nodes join the running cluster, and returns once they are ready. They are the last in
// c.Nodes. Shards then move to them in the background. It must not run beside c's other methods.
func (c *Cluster) Add(ctx context.Context, count int) error { return c.add(ctx, count, false) }

func (c *Cluster) add(ctx context.Context, count int, standby bool) error {
	if count < 1 || len(c.Nodes)+count > MaxNodes {
		return fmt.Errorf("a local cluster has at most %d nodes, so it cannot take %d more", MaxNodes, count)
	}
	token, err := c.joinToken(ctx)
	if err != nil {
		return err
	}
	before := len(c.Nodes)
	for i := 0; i < count && err == nil; i++ {
		err = c.join(ctx, token, standby)
	}
	var starts errgroup.Group
	for _, name := range c.names()[before:] {
		starts.Go(func() error {
			if err := c.Start(ctx, name, 0); err != nil {
				return err
			}
			return c.await(ctx, name, "/readyz")
		})
	}
	return errors.Join(err, starts.Wait())
}

func (c *Cluster) joinToken(ctx context.Context) (*recantpb.JoinToken, error) {
	conn, err := client.Dial(ctx, client.Config{Addrs: c.Addrs(), Token: c.Token})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.Service().CreateJoinToken(ctx, &recantpb.CreateJoinTokenRequest{Reason: "recant local add"})
}

func (c *Cluster) join(ctx context.Context, token *recantpb.JoinToken, standby bool) error {
	var member cluster.Node
	err := c.locked(func() error {
		if err := c.read(launchFile, &c.launch); err != nil {
			return err
		}
		base := c.launch.BasePort
		if base != 0 {
			base += portsPerNode * len(c.launch.Addrs)
		}
		addrs, err := freeAddrs(base, portsPerNode)
		if err != nil {
			return err
		}
		member = c.launch.nextMember(addrs)
		if member.Standby = standby; c.joinsFar(standby) {
			c.launch.Far = append(c.launch.Far, member.Name)
		}
		return c.write(launchFile, c.launch)
	})
	if err != nil {
		return err
	}
	err = node.Join(ctx, node.Options{Dir: filepath.Join(c.Dir, member.Name)}, node.JoinOptions{Via: token.Addresses, Token: token.Token, Node: member})
	if err != nil {
		return err
	}
	c.Nodes = append(c.Nodes, c.nodeOf(member))
	return c.locked(func() error {
		var stored Cluster
		if err := c.read(clusterFile, &stored); err != nil {
			return err
		}
		stored.Nodes = append(stored.Nodes, c.nodeOf(member))
		return c.write(clusterFile, &stored)
	})
}

// nextMember names a node, and gives it the first three addresses.
func (l *launch) nextMember(addrs []string) cluster.Node {
	member := cluster.Node{Name: fmt.Sprint("n", len(l.Addrs)+1), HTTP: addrs[0], GRPC: addrs[1], Peer: addrs[2]}
	if l.Zones > 0 {
		member.Zone = fmt.Sprint("z", len(l.Addrs)%l.Zones+1)
	}
	l.Addrs[member.Name] = addrs[:portsPerNode]
	return member
}

func (c *Cluster) nodeOf(member cluster.Node) Node {
	return Node{Name: member.Name, HTTP: "http://" + member.HTTP, GRPC: member.GRPC, Data: c.dataDir(member.Name)}
}

// newestLayout returns the newest that any node knows of, or nil if no node's folder can be read.
func (c *Cluster) newestLayout() (newest *cluster.Layout) {
	for _, n := range c.Nodes {
		// A node whose folder cannot be read says so when it starts.
		if layout, err := node.KnownLayout(filepath.Join(c.Dir, n.Name)); err == nil && (newest == nil || layout.Version > newest.Version) {
			newest = layout
		}
	}
	return newest
}

// forgetRemoved takes the removed nodes out of cluster.json. The caller holds the folder's lock.
func (c *Cluster) forgetRemoved(newest *cluster.Layout) error {
	c.Nodes = slices.DeleteFunc(c.Nodes, func(n Node) bool {
		member, _ := newest.Named(n.Name)
		return member.State == cluster.Removed
	})
	return c.write(clusterFile, c)
}
