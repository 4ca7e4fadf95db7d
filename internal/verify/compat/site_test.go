package compat_test

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/internal/verify/sim/simnet"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// cacheBytes is enough for the store to write Bloom filters, as a real node does.
const cacheBytes = 128 << 20

// members are the nodes of every archive. No socket is opened at their addresses.
func members() (nodes []cluster.Node) {
	for i := 1; i <= 3; i++ {
		host := fmt.Sprint("127.0.0.", i)
		nodes = append(nodes, cluster.Node{Name: fmt.Sprint("n", i), HTTP: host + ":1", GRPC: host + ":2", Peer: host + ":3"})
	}
	return nodes
}

// site is a running cluster, and a client with every role.
type site struct {
	*client.Client
	t     *testing.T
	token string
	// conns has one connection to each node.
	conns  []*grpc.ClientConn
	dialer grpc.DialOption
	// crash ends every node at once.
	crash func()
	// regrouped says that the cluster has more groups than the one that gave the answers.
	regrouped bool
	// seam is that of the restore that made it, if one did.
	seam cluster.Seam
}

// start runs the folders in dir as after a reboot, and waits until every replica takes part.
func start(t *testing.T, dir, token string, sizes store.Options) *site {
	s := launch(t, token, func(i int, o *node.Options) { o.Dir, o.Store = filepath.Join(dir, members()[i].Name), sizes })
	s.awaitWhole()
	return s
}

// launch runs the nodes, with their folders as tune sets them.
func launch(t *testing.T, token string, tune func(i int, o *node.Options)) *site {
	network, crashed := simnet.New(1, time.Millisecond), make(chan struct{})
	var running sync.WaitGroup
	s := &site{t: t, token: token, crash: sync.OnceFunc(func() { close(crashed); running.Wait() })}
	t.Cleanup(s.crash)
	s.dialer = grpc.WithContextDialer(network.Boot("127.0.0.100").Dial)
	for i, member := range members() {
		stack := network.Boot(simnet.Host(fmt.Sprint("127.0.0.", i+1)))
		options := node.Options{
			MarkFS: vfs.NewMem(), MarkDir: "/", Listen: stack.Listen, Dial: stack.Dial, Crash: crashed, Upgrade: true, Fetch: backup.Fetch,
			CacheBytes: cacheBytes, LogFileBytes: 256 << 10, StopNotice: new(time.Duration(0)),
			// A node mends damage from its peers, which must not pass for having read its own files.
			Log: slog.New(slog.NewTextHandler(complaints{t}, &slog.HandlerOptions{Level: slog.LevelWarn})),
		}
		tune(i, &options)
		running.Go(func() {
			defer stack.Kill()
			if err := node.Run(context.Background(), options); err != nil {
				t.Errorf("%s: %v", member.Name, err)
			}
		})
		conn := must(grpc.NewClient("passthrough:///"+member.GRPC, s.dialer, grpc.WithTransportCredentials(insecure.NewCredentials())))
		t.Cleanup(func() { _ = conn.Close() })
		s.conns = append(s.conns, conn)
	}
	return s
}

func (s *site) awaitWhole() {
	t := s.t
	var err error
	if s.Client, err = client.Dial(t.Context(), client.Config{Addrs: []string{members()[0].GRPC}, Token: s.token, DialOptions: []grpc.DialOption{s.dialer}}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	for began := time.Now(); !s.whole(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the cluster is not whole after a minute")
		}
	}
}

func (s *site) whole() bool {
	status := must(s.Service().Status(s.t.Context(), &pb.StatusRequest{}))
	for _, g := range status.Groups {
		if g.Leader == "" || slices.ContainsFunc(g.Replicas, func(r *pb.ReplicaStatus) bool {
			return r.Format != status.Format || r.State != "leader" && r.State != "follower"
		}) {
			return false
		}
	}
	return true
}

func (s *site) as(token string) context.Context {
	return metadata.AppendToOutgoingContext(s.t.Context(), "authorization", "Bearer "+token)
}

type complaints struct{ t *testing.T }

func (c complaints) Write(line []byte) (int, error) {
	c.t.Errorf("%s", line)
	return len(line), nil
}
