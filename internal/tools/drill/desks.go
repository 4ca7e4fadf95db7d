package drill

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/drill/check"
	"github.com/harbor-mutual/recant/recantpb"
)

// Interface is how people reach the cluster when there are only people.
type Interface string

// The interfaces. AllInterfaces gives each of the others a third of the connections.
const (
	GRPC          Interface = "grpc"
	HTTP          Interface = "http"
	GoClient      Interface = "client"
	AllInterfaces Interface = "all"
)

var interfaces = []Interface{GRPC, HTTP, GoClient}

const (
	badJobConnections = 16
	// openingReads for each node leave a Go client unconnected to that node about once in 3,000 times.
	openingReads = 8
)

// desk reads and saves one record at a time, on connections of its own.
type desk interface {
	Get(ctx context.Context, key string) (client.Record, error)
	Patch(ctx context.Context, w client.Write) (client.Version, error)
}

// oneByOne makes a call for each record.
type oneByOne struct{ desk }

func (d oneByOne) GetMany(ctx context.Context, keys []string) (records []client.Record, err error) {
	records = make([]client.Record, len(keys))
	for i := 0; i < len(keys) && err == nil; i++ {
		records[i], err = d.Get(ctx, keys[i])
	}
	return records, err
}

func (d oneByOne) Write(ctx context.Context, writes []client.Write) []client.Result {
	results := make([]client.Result, len(writes))
	for i, w := range writes {
		results[i].Version, results[i].Err = d.Patch(ctx, w)
	}
	return results
}

// rota hands out sessions in turn.
type rota struct {
	sessions []*session
	turn     atomic.Uint64
}

func (r *rota) next() *session { return r.sessions[r.turn.Add(1)%uint64(len(r.sessions))] }

// openDesks gives the people, and the bad job, their separate connections.
func (d *drill) openDesks(ctx context.Context) error {
	routes, err := d.cluster.admin.Service().Routes(ctx, &recantpb.RoutesRequest{})
	if err != nil {
		return fmt.Errorf("asking for the nodes' addresses: %w", err)
	}
	if d.mix.people.sessions, err = d.connectDesks(ctx, routes.Nodes, staffVia, d.Connections); err != nil {
		return err
	}
	if d.mix.badDesks.sessions, err = d.connectDesks(ctx, routes.Nodes, jobVia, badJobConnections); err != nil {
		return err
	}
	d.story.say("Opened %s connections, with --interface %s", thousands(d.report.Connections), d.Interface)
	return d.team.meet(ctx)
}

func (d *drill) connectDesks(ctx context.Context, nodes []*recantpb.NodeAddress, subject string, connections int) (sessions []*session, _ error) {
	config, kinds := d.cluster.configs[subject], []Interface{d.Interface}
	if d.Interface == AllInterfaces {
		kinds = interfaces
	}
	var reads []int // that open each session's connections
	for _, kind := range kinds {
		each, opening := 1, 1
		if kind == GoClient {
			each, opening = len(nodes), openingReads*len(nodes)
		}
		for opened := 0; opened*len(kinds) < connections; opened += each {
			desk, err := d.cluster.newDesk(ctx, kind, config, nodes, opened+d.Part)
			if err != nil {
				return nil, err
			}
			sessions, reads = append(sessions, d.newSession(oneByOne{desk})), append(reads, opening)
		}
	}
	err := d.inBulk(ctx, "connecting", len(sessions), func(ctx context.Context, i int) (err error) {
		ctx, cancel := d.cluster.allow(ctx, patience)
		defer cancel()
		r, keys := d.mix.random(), make([]check.Key, reads[i])
		for i := range keys {
			keys[i] = d.mix.anyKey(r)
		}
		_, err = sessions[i].getMany(ctx, keys)
		return err
	})
	d.mix.random().Shuffle(len(sessions), func(i, j int) { sessions[i], sessions[j] = sessions[j], sessions[i] })
	return sessions, err
}

// newDesk returns a desk that calls one node, counting round from the first, or a Go client, which calls all.
func (c *cluster) newDesk(ctx context.Context, kind Interface, config client.Config, nodes []*recantpb.NodeAddress, first int) (desk, error) {
	if kind == GoClient {
		return c.dial(ctx, config)
	}
	desk := &plainDesk{refused: &c.refused}
	for i := range min(len(nodes), nodesForDesk) {
		node := nodes[(first+i)%len(nodes)]
		var conn plainConn = newHTTPConn(node.Http, config)
		if kind == GRPC {
			var err error
			if conn, err = newGRPCConn(node.Grpc, config); err != nil {
				return nil, err
			}
		}
		desk.conns, c.dialed = append(desk.conns, conn), append(c.dialed, conn)
	}
	return desk, nil
}
