package workload

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/harbor-mutual/recant/client"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const membersPause = 50 * time.Millisecond

// doorSet is the doors that are in use at one time. It never changes.
type doorSet struct {
	all []*door
	// byNode has each node's gRPC door.
	byNode []*door
	// byRival is a second Go client, which only updates.
	byClient, byRival *door
}

// porter opens a run's doors, keeps them in step with the cluster's members, and closes them.
type porter struct {
	*run
	dial              func(ctx context.Context, address string) (net.Conn, error)
	transport         *http.Transport
	opened            []io.Closer
	byClient, byRival *door
	// ofNode has a node's gRPC door, and then its HTTP door if it has one.
	ofNode map[Node][]*door
}

func newPorter(r *run) *porter {
	p := &porter{run: r, dial: r.Dial, ofNode: map[Node][]*door{}}
	if p.dial == nil {
		p.dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	p.transport = &http.Transport{
		DialContext:         func(ctx context.Context, _, address string) (net.Conn, error) { return p.dial(ctx, address) },
		TLSClientConfig:     r.TLS.Clone(),
		MaxIdleConnsPerHost: 64,
	}
	return p
}

func (p *porter) open(ctx context.Context) error {
	var addrs []string
	for _, n := range p.Nodes {
		addrs = append(addrs, n.GRPC)
	}
	ctx, cancel := context.WithTimeout(ctx, p.Patience)
	defer cancel()
	for _, d := range []**door{&p.byClient, &p.byRival} {
		c, err := client.Dial(ctx, client.Config{
			Addrs: addrs, Token: p.Token, TLS: p.TLS, RetryFor: patientTimeout * 2 / 3,
			DialOptions: []grpc.DialOption{grpc.WithContextDialer(p.dial)},
		})
		if err != nil {
			return fmt.Errorf("dialing the cluster: %w", err)
		}
		p.opened, *d = append(p.opened, c), &door{api: clientAPI{c.Service(), c}, kind: "client", client: c}
	}
	return p.use(p.Nodes)
}

// follow uses the current members, for the last time once ctx has ended.
func (p *porter) follow(ctx context.Context) error {
	for {
		last := ctx.Err() != nil
		if err := p.use(p.Members()); err != nil || last {
			return err
		}
		time.Sleep(membersPause)
	}
}

// use sends the callers to these nodes, and to no others.
func (p *porter) use(nodes []Node) error {
	var byNode, byHTTP []*door
	for _, n := range nodes {
		if p.ofNode[n] == nil {
			if err := p.openNode(n); err != nil {
				return err
			}
		}
		byNode, byHTTP = append(byNode, p.ofNode[n][0]), append(byHTTP, p.ofNode[n][1:]...)
	}
	// The client has two doors' share of the callers, as a node has.
	p.doors.Store(&doorSet{all: slices.Concat(byNode, byHTTP, []*door{p.byClient, p.byClient}), byNode: byNode, byClient: p.byClient, byRival: p.byRival})
	for n, doors := range p.ofNode {
		for _, d := range doors {
			d.gone.Store(!slices.Contains(nodes, n))
		}
	}
	return nil
}

func (p *porter) openNode(n Node) error {
	creds := insecure.NewCredentials()
	if p.TLS != nil {
		creds = credentials.NewTLS(p.TLS)
	}
	conn, err := grpc.NewClient("passthrough:///"+n.GRPC,
		grpc.WithContextDialer(p.dial), grpc.WithTransportCredentials(creds), grpc.WithUnaryInterceptor(p.intercept),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(pb.MaxMessageBytes)),
		// A restarted node is most worth calling in its first moments.
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: 50 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}))
	if err != nil {
		return err
	}
	p.opened, p.ofNode[n] = append(p.opened, conn), []*door{{api: pb.NewRecantClient(conn), kind: "grpc", node: n.Name}}
	if n.HTTP != "" {
		p.ofNode[n] = append(p.ofNode[n], &door{api: &httpAPI{&http.Client{Transport: p.transport}, n.HTTP, p.Token}, kind: "http", node: n.Name})
	}
	return nil
}

func (p *porter) close() {
	p.transport.CloseIdleConnections()
	for _, c := range p.opened {
		_ = c.Close() // nothing is in flight
	}
}
