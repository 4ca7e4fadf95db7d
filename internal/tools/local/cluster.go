// Package local runs a cluster on this machine, each node as a process of its own.
//
// The processes outlive their caller. All that is known about them is in the cluster's folder, so
// any later process can manage them, and several may do so at once:
//
//	cluster.json   the token and the nodes, for users and scripts
//	launch.json    how the nodes are started
//	NAME/pid       the node's process ID, locked for exactly as long as that process lives
//	NAME/node.log  its output
//	NAME/data/     its data
package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/shell"
)

const (
	clusterFile = "cluster.json"
	launchFile  = "launch.json"
	pidFile     = "pid"
	logFile     = "node.log"
)

// ErrNoCluster means that a folder holds no local cluster.
var ErrNoCluster = errors.New("no local cluster")

// Node is one member of a local cluster.
type Node struct {
	Name string `json:"name"`
	// HTTP is a base URL, and GRPC is host:port.
	HTTP string `json:"http"`
	GRPC string `json:"grpc"`
	// PID is that of the node's latest process, which may have ended.
	PID  int    `json:"pid"`
	Data string `json:"data"`
}

// Cluster is a local cluster. Its JSON form is cluster.json. Its methods may be called
// concurrently for different nodes; Start changes that node's PID, and only Add changes more.
type Cluster struct {
	// Token has every role.
	Token string `json:"token"`
	Nodes []Node `json:"nodes"`

	Dir string `json:"-"`
	// Binary is the program that nodes run. Empty means this one.
	Binary string `json:"-"`
	// Upgrade starts nodes with --upgrade.
	Upgrade bool `json:"-"`

	launch launch
	// justMade holds from the cluster's creation until its nodes have first started.
	justMade bool
}

// launch is what every start of a node needs to know.
type launch struct {
	BasePort int      `json:"base_port,omitempty"`
	Zones    int      `json:"zones,omitempty"`
	Cores    string   `json:"cores,omitempty"`
	NodeArgs []string `json:"node_args,omitempty"`
	// Far has the nodes of the region that began as the standby, which run on StandbyCores if those are given.
	Far          []string `json:"far,omitempty"`
	StandbyCores string   `json:"standby_cores,omitempty"`
	// Addrs has, for each node that it ever had, every address that it listens on.
	Addrs map[string][]string `json:"addrs"`
}

// Open returns the cluster in dir, whether or not its nodes are running.
func Open(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir}
	if err := c.read(clusterFile, c); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s; create one with: recant local up --dir %s", ErrNoCluster, dir, shell.Word(dir))
	} else if err != nil {
		return nil, err
	}
	if err := c.read(launchFile, &c.launch); err != nil {
		return nil, err
	}
	return c, nil
}

// Addrs returns the nodes' gRPC addresses.
func (c *Cluster) Addrs() []string {
	addrs := make([]string, len(c.Nodes))
	for i := range c.Nodes {
		addrs[i] = c.Nodes[i].GRPC
	}
	return addrs
}

// LogPath returns the file that holds a node's output.
func (c *Cluster) LogPath(name string) string { return filepath.Join(c.Dir, name, logFile) }

func (c *Cluster) names() []string {
	names := make([]string, len(c.Nodes))
	for i := range c.Nodes {
		names[i] = c.Nodes[i].Name
	}
	return names
}

// Node returns the member with the given name.
func (c *Cluster) Node(name string) (*Node, error) {
	names := c.names()
	if i := slices.Index(names, name); i >= 0 {
		return &c.Nodes[i], nil
	}
	return nil, fmt.Errorf("the cluster has no node %q; its nodes are %s", name, strings.Join(names, ", "))
}

// ReplaceToken puts a new token in cluster.json, if that has the old one.
func (c *Cluster) ReplaceToken(old, token string) error {
	return c.locked(func() error {
		var stored Cluster
		if err := c.read(clusterFile, &stored); err != nil || stored.Token != old {
			return err
		}
		c.Token, stored.Token = token, token
		return c.write(clusterFile, &stored)
	})
}

// recordPID puts a node's new PID in cluster.json. The caller holds the folder's lock. The file is
// read afresh, since another process may have started another node.
func (c *Cluster) recordPID(name string, pid int) error {
	var stored Cluster
	if err := c.read(clusterFile, &stored); err != nil {
		return err
	}
	for _, cluster := range []*Cluster{c, &stored} {
		node, err := cluster.Node(name)
		if err != nil {
			return err
		}
		node.PID = pid
	}
	return c.write(clusterFile, &stored)
}

func (c *Cluster) dataDir(name string) string { return filepath.Join(c.Dir, name, "data") }

// locked runs fn while no other caller, in any process, is inside locked for this folder.
func (c *Cluster) locked(fn func() error) error {
	dir, err := os.Open(c.Dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", c.Dir, err)
	}
	return fn()
}

func (c *Cluster) read(file string, into any) error {
	path := filepath.Join(c.Dir, file)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// write replaces a file atomically, readable by its owner alone.
func (c *Cluster) write(file string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.ReplacePrivate(filepath.Join(c.Dir, file), append(text, '\n'))
}
