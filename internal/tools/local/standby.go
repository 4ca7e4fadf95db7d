//go:build unix

package local

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// AddStandby has new nodes join the standby. If that then has enough of them, it returns once it is whole.
func (c *Cluster) AddStandby(ctx context.Context, count int) error {
	if err := c.add(ctx, count, true); err != nil {
		return err
	}
	return c.AwaitStandby(ctx, 0)
}

// AwaitStandby returns once the standby could take over with all changes up to a version, or has too few nodes for that.
// With no version, it must be whole.
func (c *Cluster) AwaitStandby(ctx context.Context, upTo uint64) error {
	conn, err := client.Dial(ctx, client.Config{Addrs: c.Addrs(), Token: c.Token})
	if err != nil {
		return err
	}
	defer conn.Close()
	return poll(ctx, startTimeout, func() (bool, error) {
		status, err := conn.Service().Status(ctx, &recantpb.StatusRequest{})
		if err != nil {
			return true, err
		}
		nodes := slices.DeleteFunc(status.Nodes, func(n *recantpb.NodeStatus) bool { return !n.Standby })
		switch s := status.Standby; {
		case s == nil:
			return false, errors.New("the cluster has no standby")
		case s.Ready && s.Cut >= upTo && (upTo > 0 || s.Incomplete == "") || len(nodes) < len(status.Groups[0].Replicas):
			return true, nil
		default:
			return false, fmt.Errorf("the standby lags by %.1f s, or is not whole: %s", s.LagS, s.Incomplete)
		}
	})
}

// Far reports whether a node is in the region that began as the standby.
func (c *Cluster) Far(name string) bool { return slices.Contains(c.launch.Far, name) }

// farNodes leaves out those that were refused, or have been removed.
func (c *Cluster) farNodes() []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n Node) bool { return !c.Far(n.Name) })
}

// joinsFar reports whether a new node is, given whether it joins the standby. The regions may have changed places.
func (c *Cluster) joinsFar(standby bool) bool {
	layout := c.newestLayout()
	return standby != (layout != nil && slices.ContainsFunc(layout.Serving(), func(n cluster.Node) bool { return c.Far(n.Name) }))
}

// coresOf returns the cores of a node's region, and how many nodes share them.
func (c *Cluster) coresOf(name string) (cores string, nodes int) {
	if c.launch.StandbyCores == "" {
		return c.launch.Cores, len(c.Nodes)
	}
	nodes = len(slices.DeleteFunc(c.names(), func(other string) bool { return c.Far(other) != c.Far(name) }))
	if c.Far(name) {
		return c.launch.StandbyCores, nodes
	}
	return c.launch.Cores, nodes
}
