package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/local"
	"github.com/harbor-mutual/recant/recantpb"
)

const shards = 512

// cluster is the nodes under test, in a temporary folder.
type cluster struct {
	*local.Cluster
	dir          string
	size, groups int
	cold         bool
	// admin loads and checks. Timed calls have connections of their own.
	admin *client.Client
}

// start runs the nodes. The caller must call remove even if it fails.
func (c *cluster) start(ctx context.Context, binary, cores string) (err error) {
	if binary, err = exec.LookPath(binary); err != nil {
		return err
	}
	if binary, err = filepath.Abs(binary); err != nil {
		return err
	}
	if c.dir, err = os.MkdirTemp("", "recant-bench-"); err != nil {
		return err
	}
	// Each node's log gives the address of its profiles.
	args := []string{"--pprof=127.0.0.1:0"}
	if c.cold {
		args = append(args, "--store-memory=1", "--cache=96MiB")
	}
	c.Cluster, err = local.Up(ctx, local.Options{Dir: c.dir, Binary: binary, Nodes: c.size, Groups: c.groups, Shards: shards, Cores: cores, NodeArgs: args})
	if err == nil {
		c.admin, err = c.dial(ctx)
	}
	return err
}

func (c *cluster) dial(ctx context.Context) (*client.Client, error) {
	return client.Dial(ctx, client.Config{Addrs: c.Addrs(), Token: c.Token})
}

// remove fails if a node has died, which the others would have hidden from the callers.
func (c *cluster) remove() (err error) {
	if c.admin != nil {
		err = c.admin.Close()
	}
	if c.Cluster != nil {
		for _, node := range c.Nodes {
			if running, runningErr := c.Running(node.Name); running {
				err = errors.Join(err, c.Kill(node.Name))
			} else {
				log, logErr := os.ReadFile(c.LogPath(node.Name))
				err = errors.Join(err, runningErr, logErr, errors.New(node.Name+" died:\n"+string(log)))
			}
		}
	}
	return errors.Join(err, os.RemoveAll(c.dir))
}

// cpuSeconds returns the processor time that the nodes have used. A swamped node can miss a status, so it asks again.
func (c *cluster) cpuSeconds(ctx context.Context) (seconds float64, _ error) {
	const attempts = 10
	for range attempts {
		status, err := c.admin.Service().Status(ctx, &recantpb.StatusRequest{})
		if err != nil {
			return 0, err
		}
		if !slices.ContainsFunc(status.Nodes, func(n *recantpb.NodeStatus) bool { return n.CpuS == 0 }) {
			for _, node := range status.Nodes {
				seconds += node.CpuS
			}
			return seconds, nil
		}
	}
	return 0, errors.New("a node does not report its processor time")
}

// load makes writes 0 to n-1, and returns their versions.
func (c *cluster) load(ctx context.Context, n int, write func(i int) client.Write) ([]client.Version, error) {
	const batchItems, batchesInFlight = 2000, 8
	versions := make([]client.Version, n)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchesInFlight)
	for first := 0; first < n && ctx.Err() == nil; first += batchItems {
		group.Go(func() error {
			writes := make([]client.Write, min(batchItems, n-first))
			for i := range writes {
				writes[i] = write(first + i)
			}
			for i, result := range c.admin.Write(ctx, writes) {
				if versions[first+i] = result.Version; result.Err != nil {
					return result.Err
				}
			}
			return nil
		})
	}
	return versions, group.Wait()
}
