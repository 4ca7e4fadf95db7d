package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/vtcodec"
	"github.com/harbor-mutual/recant/recantpb"
)

const fakeNodes = 3 // each leads one shard at first

const lostTurn = 7

// fakeCluster is three gRPC servers over one map, on in-memory connections. Its hooks produce the
// replies that a real cluster gives only at bad moments.
type fakeCluster struct {
	nodes [fakeNodes]*fakeNode
	// bytesPerSecond, if set before the first connection, is how fast each one is read.
	bytesPerSecond int

	mu      sync.Mutex
	leaders [fakeNodes]uint32
	epoch   uint64
	// amend, if set, changes the routes that a node gives.
	amend    func(node int, routes *recantpb.RoutesResponse)
	version  uint64
	records  map[string]*recantpb.Record
	repeats  map[string]uint64 // by idempotency key
	applied  []*recantpb.Write
	requests []fakeRequest
	// judge may fail a write, before or after it is applied.
	judge func(node int, w *recantpb.Write) (apply bool, e *recantpb.Error)
	delay func(req *recantpb.StreamRequest) time.Duration
	// hangUp, if set, ends the stream that next brings a request, which is not started.
	hangUp error
	// current has streams name the protocol, as nodes after release 0.1.0 do.
	current bool
	// lostOffer, if set, is what the next read for an update gets. It was never committed.
	lostOffer *recantpb.Record
}

type fakeRequest struct {
	node, items int
	bulk        bool
	after       uint64
	at          time.Time
}

type fakeNode struct {
	recantpb.UnimplementedRecantServer
	cluster *fakeCluster
	index   int

	// Guarded by cluster.mu.
	server   *grpc.Server
	listener *bufconn.Listener
	conns    []net.Conn
	thawed   chan struct{} // open while the node is paused
}

func startFake(t testing.TB) *fakeCluster {
	f := &fakeCluster{epoch: 1, records: map[string]*recantpb.Record{}, repeats: map[string]uint64{}}
	for i := range f.nodes {
		f.leaders[i] = uint32(i)
		f.nodes[i] = &fakeNode{cluster: f, index: i}
		f.nodes[i].start()
		t.Cleanup(f.nodes[i].kill)
	}
	return f
}

func (f *fakeCluster) with(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

// seen returns the requests since the last call.
func (f *fakeCluster) seen() (requests []fakeRequest) {
	f.with(func() { requests, f.requests = f.requests, nil })
	return requests
}

func (f *fakeCluster) appliedValues() (values []string) {
	f.with(func() {
		for _, w := range f.applied {
			values = append(values, string(w.Value))
		}
	})
	return values
}

func (f *fakeCluster) config() client.Config {
	return client.Config{Addrs: []string{"node0"}, Token: "token", DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			var listener *bufconn.Listener
			f.with(func() { listener = f.nodes[addr[len(addr)-1]-'0'].listener })
			return listener.DialContext(ctx)
		}),
	}}
}

func dial(t testing.TB, config client.Config) *client.Client {
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// keyOn returns a key of the given shard.
func keyOn(shard uint32) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("policy/", i); recantpb.ShardOf(key, fakeNodes) == shard {
			return key
		}
	}
}

func (n *fakeNode) start() { n.serve(n) }

func (n *fakeNode) serve(api recantpb.RecantServer) {
	server := grpc.NewServer(grpc.ForceServerCodecV2(vtcodec.Codec{}), grpc.MaxRecvMsgSize(recantpb.MaxMessageBytes))
	recantpb.RegisterRecantServer(server, api)
	listener := bufconn.Listen(1 << 20)
	n.cluster.with(func() { n.server, n.listener = server, listener })
	go server.Serve(pausableListener{listener, n}) //nolint:errcheck // it ends when the node is killed
}

func (n *fakeNode) kill() {
	n.resume()
	n.server.Stop()
}

// pause makes the node neither read nor write, while its connections stay open.
func (n *fakeNode) pause() { n.cluster.with(func() { n.thawed = make(chan struct{}) }) }

func (n *fakeNode) resume() {
	n.cluster.with(func() {
		if n.thawed != nil {
			close(n.thawed)
			n.thawed = nil
		}
	})
}

func (n *fakeNode) waitWhilePaused() {
	var thawed chan struct{}
	n.cluster.with(func() { thawed = n.thawed })
	if thawed != nil {
		<-thawed
	}
}

type pausableListener struct {
	net.Listener
	node *fakeNode
}

func (l pausableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.node.cluster.with(func() { l.node.conns = append(l.node.conns, conn) })
	}
	return pausableConn{conn, l.node}, err
}

type pausableConn struct {
	net.Conn
	node *fakeNode
}

func (c pausableConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if rate := c.node.cluster.bytesPerSecond; rate > 0 {
		time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
	}
	c.node.waitWhilePaused()
	return n, err
}

func (c pausableConn) Write(p []byte) (int, error) {
	c.node.waitWhilePaused()
	return c.Conn.Write(p)
}

func (n *fakeNode) Routes(ctx context.Context, _ *recantpb.RoutesRequest) (*recantpb.RoutesResponse, error) {
	if metadata.ValueFromIncomingContext(ctx, "authorization")[0] != "Bearer token" {
		return nil, recantpb.Errorf(client.CodeUnauthenticated, "bad token")
	}
	f := n.cluster
	f.mu.Lock()
	defer f.mu.Unlock()
	reply := &recantpb.RoutesResponse{Shards: fakeNodes, RoutesEpoch: f.epoch}
	for i, leader := range f.leaders {
		reply.Nodes = append(reply.Nodes, &recantpb.NodeAddress{Grpc: fmt.Sprint("node", i)})
		reply.Groups = append(reply.Groups, &recantpb.GroupRoute{
			FirstShard: uint32(i), Replicas: []uint32{leader, (leader + 1) % fakeNodes, (leader + 2) % fakeNodes},
		})
	}
	if f.amend != nil {
		f.amend(n.index, reply)
	}
	return reply, nil
}

// CreateRollback is a write of the reason, so that it meets the same hooks.
func (n *fakeNode) CreateRollback(ctx context.Context, req *recantpb.CreateRollbackRequest) (*recantpb.Rollback, error) {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	key := metadata.ValueFromIncomingContext(ctx, "idempotency-key")[0]
	result := n.write(&recantpb.Write{Key: "_rollback", Value: []byte(req.Reason), Overwrite: true, IdempotencyKey: []byte(key)})
	if result.Error != nil {
		return nil, result.Error
	}
	return &recantpb.Rollback{Cut: result.Version}, nil
}

// Resolve is a conditional write of the key.
func (n *fakeNode) Resolve(ctx context.Context, req *recantpb.ResolveRequest) (*recantpb.Ref, error) {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	key := metadata.ValueFromIncomingContext(ctx, "idempotency-key")[0]
	result := n.write(&recantpb.Write{Key: req.Key, IfVersion: req.IfVersion, IdempotencyKey: []byte(key)})
	if result.Error != nil {
		return nil, result.Error
	}
	return &recantpb.Ref{Key: req.Key, Version: result.Version}, nil
}

func (n *fakeNode) Stream(wire recantpb.Recant_StreamServer) error {
	header := metadata.MD{}
	n.cluster.with(func() {
		if n.cluster.current {
			header.Set(recantpb.ProtocolHeader, recantpb.Protocol)
		}
	})
	if err := wire.SendHeader(header); err != nil {
		return err
	}
	var replying sync.WaitGroup
	defer replying.Wait()
	turn := make(chan struct{}, 1)
	for {
		req, err := wire.Recv()
		if err == nil {
			n.cluster.with(func() { err, n.cluster.hangUp = n.cluster.hangUp, nil })
		}
		if err != nil {
			return err
		}
		reply, delay := n.answer(req)
		replying.Go(func() {
			select {
			case <-time.After(delay):
				turn <- struct{}{}
				_ = wire.Send(reply) // Recv reports a broken stream
				<-turn
			case <-wire.Context().Done():
			}
		})
	}
}

func (n *fakeNode) answer(req *recantpb.StreamRequest) (reply *recantpb.StreamResponse, delay time.Duration) {
	f := n.cluster
	f.mu.Lock()
	defer f.mu.Unlock()
	keys, writes := req.GetGet().GetKeys(), req.GetWrite().GetWrites()
	f.requests = append(f.requests, fakeRequest{node: n.index, items: len(keys) + len(writes), bulk: req.Bulk, after: req.After, at: time.Now()})
	reply = &recantpb.StreamResponse{Id: req.Id, RoutesEpoch: f.epoch}
	switch {
	case len(keys)+len(writes) > recantpb.MaxBatchItems || req.SizeVT() > recantpb.MaxBatchBytes:
		reply.Reply = &recantpb.StreamResponse_Error{Error: recantpb.Errorf(client.CodeTooLarge, "the batch is too large")}
	case req.GetGet().GetGrouping() != 0 || req.GetGet().GetConfirmation() != 0 || req.GetGet().GetTurnMs() != 0 || req.GetGet().GetReceipt() != "":
		// Its streams name no protocol, so it stands for a node of release 0.1.0.
		reply.Reply = &recantpb.StreamResponse_Error{Error: recantpb.Errorf(client.CodeInvalid, "GetRequest has no such field")}
	case req.GetGet().GetForUpdate() && f.lostOffer != nil:
		reply.Reply = &recantpb.StreamResponse_Get{Get: &recantpb.GetResponse{Records: []*recantpb.Record{f.lostOffer}}}
		f.lostOffer = nil
	case req.GetGet().GetDeclinedTurn() == lostTurn:
		reply.Reply = &recantpb.StreamResponse_Error{Error: recantpb.Errorf(client.CodeVersionMismatch, "the leader has changed")}
	case keys != nil:
		reply.Reply = &recantpb.StreamResponse_Get{Get: f.get(keys)}
	default:
		results := &recantpb.WriteResponse{}
		for i, w := range writes {
			if w.IfPrevious {
				previous := f.repeats[string(writes[i-1].IdempotencyKey)]
				if previous == 0 { // It shares that one's failure if the node could not reach the shard.
					e := results.Results[i-1].Error
					if e.Code != client.CodeOutcomeUnknown && e.Code != client.CodeUnavailable {
						e = recantpb.Errorf(client.CodeVersionMismatch, "the write before was not applied")
					}
					results.Results = append(results.Results, &recantpb.WriteResult{Error: e})
					continue
				}
				w.IfVersion = cmp.Or(w.IfVersion, previous)
			}
			results.Results = append(results.Results, n.write(w))
		}
		reply.Reply = &recantpb.StreamResponse_Write{Write: results}
	}
	reply.After = f.version
	if f.delay != nil {
		delay = f.delay(req)
	}
	return reply, delay
}

func (f *fakeCluster) get(keys []string) *recantpb.GetResponse {
	reply, bytes := &recantpb.GetResponse{CompleteTo: f.version}, 0
	for _, key := range keys {
		record := f.records[key]
		if bytes > recantpb.MaxBatchBytes {
			record = &recantpb.Record{Key: key, Error: recantpb.Errorf(client.CodeTooLarge, "the reply is full")}
		} else if record == nil {
			record = &recantpb.Record{Key: key}
		}
		bytes += len(record.Value)
		reply.Records = append(reply.Records, record)
	}
	return reply
}

func (n *fakeNode) write(w *recantpb.Write) *recantpb.WriteResult {
	f, apply, failure := n.cluster, true, (*recantpb.Error)(nil)
	if f.judge != nil {
		apply, failure = f.judge(n.index, w)
	}
	version := f.repeats[string(w.IdempotencyKey)]
	if apply && version == 0 {
		if w.Turn == lostTurn || !w.Overwrite && w.IfVersion != f.records[w.Key].GetVersion() {
			return &recantpb.WriteResult{Error: recantpb.Errorf(client.CodeVersionMismatch, "the record has changed")}
		}
		f.version++
		version, f.repeats[string(w.IdempotencyKey)] = f.version, f.version
		f.records[w.Key] = &recantpb.Record{Key: w.Key, Version: version, Value: w.Value}
		f.applied = append(f.applied, w)
	}
	if failure != nil {
		return &recantpb.WriteResult{Error: failure}
	}
	return &recantpb.WriteResult{Version: version}
}

// step is what happens to one attempt at a write.
type step struct {
	apply bool
	code  client.Code
}

// script makes the next attempts go as steps say. The last step repeats.
func (f *fakeCluster) script(steps ...step) {
	f.with(func() {
		f.judge = func(int, *recantpb.Write) (bool, *recantpb.Error) {
			next := steps[0]
			if len(steps) > 1 {
				steps = steps[1:]
			}
			if next.code == 0 {
				return next.apply, nil
			}
			return next.apply, recantpb.Errorf(next.code, "scripted")
		}
	})
}

func overwrite(key, value string) client.Write {
	return client.Write{Op: client.OpPut, Key: key, Value: []byte(value), Overwrite: true}
}

// mustPut may also be a rival's write, amid a function's run.
func mustPut(t testing.TB, c *client.Client, key, value string) (version client.Version) {
	t.Helper()
	var err error
	meanwhile(func() { version, err = c.Put(t.Context(), overwrite(key, value)) })
	if err != nil {
		t.Fatal(err)
	}
	return version
}

func wantCode(t testing.TB, err error, want client.Code) {
	t.Helper()
	if _, ok := errors.AsType[*client.Error](err); ok != (want != 0) || client.CodeOf(err) != want {
		t.Fatalf("got %v, want the code %q", err, want.Name())
	}
}
