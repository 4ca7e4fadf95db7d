package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/local"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	shards = 512
	// patience outlasts a restart of every node. Work that takes longer ends the drill, which would
	// otherwise wait for ever on a cluster that hangs.
	patience = 2 * time.Minute
)

// cluster is the system under test, with a client for each kind of user, so that none queues behind another.
type cluster struct {
	// processes is nil if the nodes are not on this machine.
	processes *local.Cluster
	// ownDir is the folder of a cluster that the drill started.
	ownDir string
	// lost has the nodes that went with their region.
	lost []string

	admin, staff, jobs, auditor, exporter, operator *client.Client
	dialed                                          []io.Closer
	// configs connect as each of those, by its token's subject.
	configs map[string]client.Config
	// refused counts the reads and writes that a node turned away as overloaded, each time.
	refused refusals
	dumps   rate.Sometimes
}

// open starts or finds the cluster and connects to it. The caller must call stop even if it fails.
func (c *cluster) open(ctx context.Context, o *Options) (err error) {
	var config client.Config
	if o.Existing == nil {
		config, err = c.start(ctx, o)
	} else if config = *o.Existing; o.Fault != NoFault {
		c.processes, err = local.Open(o.ExistingDir)
	}
	if err != nil {
		return err
	}
	config.RetryFor, c.dumps.Interval = patience, dumpEvery
	config.DialOptions = append(slices.Clip(config.DialOptions), c.refused.dialOption())
	if c.admin, err = c.dial(ctx, config); err != nil {
		return err
	}
	c.configs = map[string]client.Config{}
	for _, user := range []struct {
		client  **client.Client
		subject string
		roles   []string
	}{
		{&c.staff, staffVia, []string{"writer", "delegate"}},
		{&c.jobs, jobVia, []string{"writer", "delegate"}},
		{&c.auditor, "auditors", []string{"auditor"}},
		{&c.exporter, "exporter", []string{"auditor"}},
		{&c.operator, operatorName, []string{"reader", "auditor", "operator", "resolver"}},
	} {
		ttl := 4*o.Duration + 24*time.Hour
		issued, err := c.admin.Service().IssueToken(ctx, &recantpb.IssueTokenRequest{Subject: user.subject, Roles: user.roles, TtlS: uint64(ttl.Seconds())})
		if err != nil {
			return fmt.Errorf("issuing a token for %s: %w", user.subject, err)
		}
		config.Token = issued.Token
		c.configs[user.subject] = config
		if *user.client, err = c.dial(ctx, config); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) start(ctx context.Context, o *Options) (config client.Config, err error) {
	if c.ownDir, err = os.MkdirTemp("", "recant-drill-"); err != nil {
		return config, err
	}
	shape := local.Options{Dir: c.ownDir, Binary: o.Binary, Nodes: o.Nodes, Shards: shards, Groups: o.groups(), BasePort: o.BasePort, Cores: o.ServerCores}
	if o.Standby {
		shape.Standby, shape.StandbyCores, shape.NodeArgs = cmp.Or(o.Nodes, local.DefaultNodes), o.StandbyCores, []string{"--region-delay=" + regionDelay.String()}
	}
	if c.processes, err = local.Up(ctx, shape); err != nil {
		return config, fmt.Errorf("starting the cluster: %w", err)
	}
	return client.Config{Token: c.processes.Token, Addrs: c.processes.Addrs()}, nil
}

func (c *cluster) dial(ctx context.Context, config client.Config) (*client.Client, error) {
	dialed, err := client.Dial(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("connecting to the cluster: %w", err)
	}
	c.dialed = append(c.dialed, dialed)
	return dialed, nil
}

// stop disconnects. It kills the nodes of a cluster that the drill started, unless keep is set, and
// fails if one has died by itself: the others would have hidden that from the clients.
func (c *cluster) stop(keep bool) (err error) {
	for _, dialed := range c.dialed {
		err = errors.Join(err, dialed.Close())
	}
	if c.ownDir == "" || c.processes == nil {
		return err
	}
	for _, node := range c.processes.Nodes {
		if running, runningErr := c.processes.Running(node.Name); slices.Contains(c.lost, node.Name) {
			continue
		} else if !running {
			err = errors.Join(err, runningErr, fmt.Errorf("%s is no longer running; see %s", node.Name, c.processes.LogPath(node.Name)))
		} else if !keep {
			err = errors.Join(err, c.processes.Kill(node.Name))
		}
	}
	return err
}

// remove deletes a stopped cluster that the drill started: all of it, or all but the nodes' logs.
func (c *cluster) remove(keepLogs bool) (err error) {
	if !keepLogs {
		return os.RemoveAll(c.ownDir)
	}
	for _, node := range c.processes.Nodes {
		err = errors.Join(err, os.RemoveAll(node.Data))
	}
	return err
}

func (c *cluster) status(ctx context.Context) (*recantpb.StatusResponse, error) {
	ctx, cancel := c.allow(ctx, patience)
	defer cancel()
	status, err := c.admin.Service().Status(ctx, &recantpb.StatusRequest{})
	if err != nil {
		return nil, fmt.Errorf("asking for the cluster's status: %w", err)
	}
	status.Nodes = slices.DeleteFunc(status.Nodes, (*recantpb.NodeStatus).GetStandby) // the figures are the serving region's
	return status, nil
}

// storedBytes returns the size of one replica of everything and of the archive, once it has stopped changing.
func (c *cluster) storedBytes(ctx context.Context) (float64, error) {
	const pause, maxLooks = 300 * time.Millisecond, 20 // other work on the cluster may never let it rest
	var bytes, before float64
	for look := 0; look == 0 || bytes != before && look < maxLooks; look++ {
		if err := sleep(ctx, pause); err != nil {
			return 0, err
		}
		status, err := c.status(ctx)
		if err != nil {
			return 0, err
		}
		before, bytes = bytes, 0
		for _, node := range status.Nodes {
			bytes += float64(node.StoredBytes) / float64(len(status.Groups[0].Replicas))
			if newer, ok := any(node).(interface{ GetArchivedBytes() uint64 }); ok { // the drill is also built with release 0.1.0
				bytes += float64(newer.GetArchivedBytes())
			}
		}
	}
	return bytes, nil
}

// serverCPU adds up the nodes' processor time across restarts.
type serverCPU struct {
	last    map[string]float64
	seconds float64
}

// sample counts the time since the last sample. Take one just before a kill: the rest dies with the node.
func (s *serverCPU) sample(ctx context.Context, c *cluster) error {
	status, err := c.status(ctx)
	if err != nil {
		return err
	}
	if s.last == nil {
		s.last = map[string]float64{}
	}
	for _, node := range status.Nodes {
		if !node.Up {
			continue
		}
		if last, sampled := s.last[node.Name]; sampled {
			if node.CpuS < last { // someone else has restarted it
				last = 0
			}
			s.seconds += node.CpuS - last
		}
		s.last[node.Name] = node.CpuS
	}
	return nil
}

func (s *serverCPU) restarted(node string) { s.last[node] = 0 }
