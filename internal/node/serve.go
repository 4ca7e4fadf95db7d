package node

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc/credentials"

	"github.com/harbor-mutual/recant/internal/api/grpcapi"
	"github.com/harbor-mutual/recant/internal/api/httpapi"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/cork"
	"github.com/harbor-mutual/recant/internal/base/quickhttp"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/node/callertls"
)

// clockPatience is how long a starting node keeps callers waiting while it learns the time.
const clockPatience = 1500 * time.Millisecond

// serveCallers serves HTTP and gRPC until the node is asked to stop, or ctx ends because it has failed.
func (n *node) serveCallers(ctx context.Context, stop <-chan struct{}, ports listeners) error {
	self := n.identity.Layout.Node(n.identity.Self)
	own, err := n.identity.TLS()
	if err != nil {
		return err
	}
	config := callertls.Config(own, n.Certificate)
	if n.Certificate != nil {
		if cluster.Private(self.HTTP) {
			return errors.New("a node whose address is loopback serves with no TLS, so it has no use for --tls-cert")
		}
		n.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: callertls.ExpiryMetric, Help: "When the certificate of --tls-cert expires.",
		}, func() float64 { return float64(n.Certificate.Expires().Unix()) }))
	}
	n.guard(&ports)
	var security credentials.TransportCredentials
	if !cluster.Private(self.GRPC) {
		security = cork.Credentials(config)
	}
	if !cluster.Private(self.HTTP) {
		ports.http = tls.NewListener(ports.http, config)
	}
	grpcServer := grpcapi.NewServer(n.service, security)
	httpServer := quickhttp.New(&http.Server{
		Handler:           httpapi.New(n.service, promhttp.HandlerFor(n.metrics, promhttp.HandlerOpts{}), httpapi.RequireKeys(n.RequireIdempotencyKeys)),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          slog.NewLogLogger(n.Log.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 2 * time.Minute, WriteTimeout: 10 * time.Minute, IdleTimeout: 2 * time.Minute,
		MaxHeaderBytes: 32 << 10,
	}, httpapi.RecordsPath)
	learning, giveUp := wait.WithPatience(ctx, clockPatience)
	for !n.host.Clock.Known() && learning.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	giveUp()

	failed := make(chan error, 2)
	var servers sync.WaitGroup
	defer servers.Wait()
	servers.Go(func() { failed <- grpcServer.Serve(ports.grpc) })
	servers.Go(func() { failed <- httpServer.Serve(ports.http) })
	n.Log.Info("serving", "http", self.URL(), "grpc", self.GRPC)
	select {
	case err = <-failed:
	case <-ctx.Done():
	case <-stop:
		n.Log.Info("stopping")
		n.service.GiveNotice()
		wait.Sleep(ctx, n.stopNotice(self))
		handover, cancel := context.WithTimeout(ctx, handoverTime)
		defer cancel()
		n.host.Resign(handover)
	}

	drain, cancel := context.WithTimeout(ctx, drainTime)
	defer cancel()
	servers.Go(func() { grpcServer.Shutdown(drain) })
	if httpServer.Shutdown(drain) != nil {
		err = errors.Join(err, httpServer.Close())
	}
	servers.Wait()
	// One slow caller can have used up that time, and a peer's write that is cut off has an unknown outcome.
	peers, cancelPeers := context.WithTimeout(ctx, drainTime)
	defer cancelPeers()
	n.host.Peers.Drain(peers)
	return err
}

// usualStopNotice covers a balancer that checks every 2 s, and acts on the second failure.
const usualStopNotice = 5 * time.Second

func (n *node) stopNotice(self cluster.Node) time.Duration {
	switch {
	case n.StopNotice != nil:
		return *n.StopNotice
	case cluster.Private(self.HTTP):
		return 0
	}
	return usualStopNotice
}
