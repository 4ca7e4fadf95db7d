package node_test

import (
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

func TestTheAuthorityIsReplacedUnderLoad(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c := nodetest.Start(t, 3)
	leaked, err := node.ReadIdentity(vfs.Default, c.NodeDir(1))
	check(err)
	next, err := cluster.NewAuthority("next")
	check(err)
	caller, err := client.Dial(t.Context(), client.Config{Addrs: []string{c.Layout.Nodes[0].GRPC}, Token: c.Token})
	check(err)
	defer caller.Close()

	var stop atomic.Bool
	var written atomic.Int64
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop.Store(true)
	for range 8 {
		writers.Go(func() {
			for !stop.Load() {
				if _, err := caller.Put(t.Context(), client.Write{Key: fmt.Sprint(written.Add(1)), Value: []byte("1")}); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for _, step := range []func(*cluster.Identity, cluster.Authority) error{(*cluster.Identity).Trust, (*cluster.Identity).Use, (*cluster.Identity).Forget} {
		for i := range c.Layout.Nodes {
			check(node.EditIdentity(vfs.Default, c.NodeDir(i), func(id *cluster.Identity) error { return step(id, next) }))
			c.Restart(i)
			c.AwaitReady(i)
		}
	}
	t.Logf("%d writes", written.Load())

	check(leaked.Trust(next))
	config, err := leaked.TLS()
	check(err)
	config.ServerName, config.NextProtos = c.Layout.Nodes[0].TLSName(), []string{fmt.Sprint("recant-call/", format.Newest)}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &config.Certificates[0], nil }
	conn, err := tls.Dial("tcp", c.Layout.Nodes[0].Peer, config)
	check(err)
	defer conn.Close()
	if _, err := conn.Read(make([]byte, 1)); err == nil {
		t.Error("the old certificate still gets in")
	}
}
