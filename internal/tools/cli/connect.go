package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	defaultRetryFor = 15 * time.Second
	routesPause     = 200 * time.Millisecond
	maxRoutesBytes  = 16 << 20
)

// routesTimeout is how long one URL is waited for. A test lengthens it.
var routesTimeout = 5 * time.Second

// target holds the flags that say which cluster to call, and as whom.
type target struct {
	dir, addr, token, ca, actor string
	retryFor                    time.Duration
}

// clientFunc is the body of a command that calls a cluster.
type clientFunc func(ctx context.Context, c *client.Client, args []string) error

// calling makes cmd connect to a cluster and then run fn.
func (a *app) calling(cmd *cobra.Command, fn clientFunc) *cobra.Command {
	t, flags := &a.target, cmd.Flags()
	flags.StringVar(&t.dir, "dir", "", "a local cluster's `folder` (or RECANT_DIR)")
	flags.StringVar(&t.addr, "addr", "", "`nodes`, as HTTP base URLs or gRPC host:port, separated by commas (or RECANT_ADDR)")
	flags.StringVar(&t.token, "token", "", "your `token`; RECANT_TOKEN keeps it out of process lists")
	flags.StringVar(&t.ca, "ca", "", "the cluster's ca.pem `file`, for TLS (or RECANT_CA)")
	flags.StringVar(&t.actor, "as", "", "act for this `actor`; needs the role delegate")
	flags.DurationVar(&t.retryFor, "retry-for", defaultRetryFor, "how long to retry a call that finds no leader")
	cmd.MarkFlagsMutuallyExclusive("dir", "addr")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		defer a.noteGaps()
		return t.call(client.OnGap(cmd.Context(), a.gaps.add), fn, args)
	}
	return cmd
}

func (t target) call(ctx context.Context, fn clientFunc, args []string) error {
	c, err := t.dial(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	return fn(client.ActingFor(ctx, t.actor), c, args)
}

func (t target) dial(ctx context.Context) (*client.Client, error) {
	config, err := t.config(ctx)
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, config)
}

// addrList returns the addresses that were given, with commas between them.
func (t target) addrList() string { return cmp.Or(t.addr, os.Getenv("RECANT_ADDR")) }

// config finds the cluster. A flag beats the environment, and RECANT_ADDR beats RECANT_DIR.
func (t target) config(ctx context.Context) (config client.Config, err error) {
	config.Token = strings.TrimSpace(cmp.Or(t.token, os.Getenv("RECANT_TOKEN")))
	config.RetryFor = cmp.Or(t.retryFor, -1)
	addr, dir := t.addrList(), cmp.Or(t.dir, os.Getenv("RECANT_DIR"))
	switch {
	case t.dir == "" && addr != "":
		if config.Token == "" {
			return config, recantpb.Invalidf("set RECANT_TOKEN, or pass --token, to call %s", addr)
		}
		err = remoteConfig(ctx, &config, strings.Split(addr, ","), cmp.Or(t.ca, os.Getenv("RECANT_CA")))
	case dir != "":
		err = localConfig(&config, dir)
	default:
		err = recantpb.Invalidf("no cluster given: pass --dir or set RECANT_DIR, or set RECANT_ADDR and RECANT_TOKEN")
	}
	return config, err
}

// remoteConfig fills in the gRPC addresses, and uses TLS unless every address is plain loopback.
func remoteConfig(ctx context.Context, config *client.Config, addrs []string, caFile string) error {
	var urls []*url.URL
	secure := caFile != ""
	for _, addr := range addrs {
		addr = strings.TrimSpace(addr)
		if _, _, err := net.SplitHostPort(addr); err == nil && !strings.Contains(addr, "/") {
			config.Addrs, secure = append(config.Addrs, addr), secure || !cluster.Private(addr)
			continue
		}
		base, err := url.Parse(addr)
		switch {
		case err != nil || base.Host == "" || base.Scheme != "http" && base.Scheme != "https":
			return recantpb.Invalidf("the address %q is neither host:port nor a URL such as https://host:7400", addr)
		case base.Scheme == "http" && !cluster.Private(net.JoinHostPort(base.Hostname(), "0")):
			return recantpb.Invalidf("%s would get the token in the clear; beyond loopback, nodes serve https", addr)
		}
		urls, secure = append(urls, base), secure || base.Scheme == "https"
	}
	var err error
	if secure {
		if config.TLS, err = trusting(caFile); err != nil {
			return err
		}
	}
	if len(config.Addrs) == 0 {
		config.Addrs, err = grpcAddrsFromAny(ctx, urls, config, min(config.RetryFor, client.MaxRetryFor))
	} else if len(urls) > 0 {
		config.Addrs = append(config.Addrs, spareGRPCAddrs(ctx, urls, config)...)
	}
	return err
}

// spareGRPCAddrs asks each URL once, but waits for none after one of config's own addresses has answered.
func spareGRPCAddrs(ctx context.Context, urls []*url.URL, config *client.Config) []string {
	ctx, cancel := context.WithCancel(ctx)
	var probe sync.WaitGroup
	probe.Go(func() {
		c, err := client.Dial(ctx, *config)
		if err == nil {
			_ = c.Close() // it cannot fail
		}
		if err == nil || client.CodeOf(err) == client.CodeUnauthenticated {
			cancel()
		}
	})
	addrs, _ := grpcAddrsFromAny(ctx, urls, config, 0) // the gRPC addresses may do without them
	cancel()
	probe.Wait()
	return addrs
}

// grpcAddrsFromAny asks each URL in turn, and goes round again for up to retryFor.
func grpcAddrsFromAny(ctx context.Context, urls []*url.URL, config *client.Config, retryFor time.Duration) (addrs []string, err error) {
	for deadline := time.Now().Add(retryFor); ; {
		for _, base := range urls {
			if addrs, err = grpcAddrsFrom(ctx, base, config); err == nil {
				return addrs, nil
			}
		}
		_, untrusted := errors.AsType[untrustedError](err)
		if untrusted || !isOutage(err) || time.Until(deadline) < routesPause || !wait.Sleep(ctx, routesPause) {
			return nil, err
		}
	}
}

// isOutage reports whether a call that changes nothing may succeed later.
func isOutage(err error) bool {
	code := client.CodeOf(err)
	return code == client.CodeUnavailable || code == client.CodeOverloaded
}

// untrustedError is a failure to verify a node's certificate, which no wait will mend.
type untrustedError struct{ error }

func (e untrustedError) Unwrap() error { return e.error }

// trusting returns a TLS configuration that trusts caFile, or the system's roots if it is "".
func trusting(caFile string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if caFile == "" {
		return config, nil
	}
	pem, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(pem) {
		return nil, recantpb.Invalidf("%s holds no certificate", caFile)
	}
	return config, nil
}

// grpcAddrsFrom asks a node, over HTTP, where the cluster serves gRPC.
func grpcAddrsFrom(ctx context.Context, base *url.URL, config *client.Config) ([]string, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, base.JoinPath("v1", "routes").String(), nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+config.Token)
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: config.TLS, DisableKeepAlives: true}
	reply, err := (&http.Client{Transport: transport, Timeout: routesTimeout}).Do(req)
	if err != nil {
		failure := recantpb.Errorf(client.CodeUnavailable, "%v", err)
		if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
			return nil, untrustedError{failure}
		}
		return nil, failure
	}
	defer reply.Body.Close()
	var body struct {
		Nodes []struct{ GRPC string }
		// Standby may be all that is left, and the client needs one node that answers.
		Standby []struct{ GRPC string } `json:"standby_nodes"`
		Error   struct{ Code, Message string }
	}
	err = json.NewDecoder(io.LimitReader(reply.Body, maxRoutesBytes)).Decode(&body)
	if code := recantpb.Code_value["CODE_"+strings.ToUpper(body.Error.Code)]; code != 0 {
		return nil, recantpb.Errorf(recantpb.Code(code), "%s", body.Error.Message)
	}
	switch reply.StatusCode {
	case http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return nil, recantpb.Errorf(client.CodeUnavailable, "%s reaches no node (%s)", base, reply.Status)
	}
	if err != nil || len(body.Nodes) == 0 {
		return nil, fmt.Errorf("%s does not answer as a Recant node does (%s)", base, reply.Status)
	}
	var addrs []string
	for _, node := range append(body.Nodes, body.Standby...) {
		addrs = append(addrs, node.GRPC)
	}
	return addrs, nil
}
