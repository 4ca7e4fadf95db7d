// Package grpcserve serves gRPC over HTTP/2 to any gRPC client, with few hand-offs and no copy of a reply.
//
// Each connection has one goroutine, which reads. A call runs on a kept worker, and whoever queues output
// writes it to the socket, from where it lies. grpc-go's server passes every reply to a goroutine of the
// connection's, which copies it, and answers each of a client's pings at once. For single reads that cost
// more than all the rest: see journal/transports.md.
//
// It has what a node needs and no more: no interceptors, no compression and no proxying.
package grpcserve

import (
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"

	"github.com/harbor-mutual/recant/internal/base/workers"
)

const (
	// Fixed windows spare the pings that size them. A call's holds 16 ms of writes at 500 MB/s.
	callWindowBytes = 8 << 20
	connWindowBytes = 32 << 20
	maxCallsPerConn = 1024
	maxHeaderBytes  = 32 << 10
	// keptWorkers covers the calls that wait for one beat at a node's peak.
	keptWorkers = 1024

	acceptPause = 50 * time.Millisecond
)

// Config is how a Server treats its connections.
type Config struct {
	Codec           encoding.CodecV2
	MaxMessageBytes int
	// Credentials is nil for plain connections.
	Credentials credentials.TransportCredentials
}

// Server is a grpc.ServiceRegistrar. Register every service before Serve.
type Server struct {
	config   Config
	services map[string]grpc.ServiceInfo
	methods  map[string]func(*Call) error // by path
	workers  *workers.Pool

	mu sync.Mutex
	// Invariant: once stopping is set, nothing is added to listeners or conns.
	stopping  bool
	listeners []net.Listener
	conns     map[*conn]struct{}
	// running counts connections, each of which outlasts its calls.
	running sync.WaitGroup
}

// New returns a server with no services.
func New(config Config) *Server {
	return &Server{
		config: config, services: map[string]grpc.ServiceInfo{}, methods: map[string]func(*Call) error{},
		workers: workers.New(keptWorkers), conns: map[*conn]struct{}{},
	}
}

// RegisterService implements grpc.ServiceRegistrar. A handler's context, and its stream, is a *Call.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, impl any) {
	info := grpc.ServiceInfo{Metadata: desc.Metadata}
	for _, method := range desc.Methods {
		info.Methods = append(info.Methods, grpc.MethodInfo{Name: method.MethodName})
		s.methods["/"+desc.ServiceName+"/"+method.MethodName] = func(c *Call) error {
			reply, err := method.Handler(impl, c, c.receiveOnly, nil)
			if err != nil {
				return err
			}
			return c.queueMessage(reply)
		}
	}
	for _, stream := range desc.Streams {
		info.Methods = append(info.Methods, grpc.MethodInfo{Name: stream.StreamName, IsClientStream: stream.ClientStreams, IsServerStream: stream.ServerStreams})
		s.methods["/"+desc.ServiceName+"/"+stream.StreamName] = func(c *Call) error { return stream.Handler(impl, c) }
	}
	s.services[desc.ServiceName] = info
}

// GetServiceInfo lists the services, for reflection.
func (s *Server) GetServiceInfo() map[string]grpc.ServiceInfo { return s.services }

// Serve takes connections until the server stops, and then returns nil.
func (s *Server) Serve(l net.Listener) error {
	defer l.Close()
	if !s.unlessStopping(func() { s.listeners = append(s.listeners, l) }) {
		return nil
	}
	for {
		raw, err := l.Accept()
		var failure interface{ Temporary() bool }
		switch {
		case err == nil:
			s.start(raw)
		case !s.unlessStopping(func() {}):
			return nil
		case errors.As(err, &failure) && failure.Temporary(): // as when the process is out of files
			time.Sleep(acceptPause)
		default:
			return err
		}
	}
}

func (s *Server) start(raw net.Conn) {
	c := newConn(s, raw)
	started := s.unlessStopping(func() {
		s.conns[c] = struct{}{}
		s.running.Go(func() {
			c.serve()
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.conns, c)
		})
	})
	if !started {
		c.close()
	}
}

func (s *Server) unlessStopping(do func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.stopping {
		do()
	}
	return !s.stopping
}

// GracefulStop tells clients which calls will never start, and returns once the others have been answered.
func (s *Server) GracefulStop() { s.stop((*conn).drain) }

// Stop closes every connection, and returns once their handlers have.
func (s *Server) Stop() { s.stop((*conn).close) }

func (s *Server) stop(end func(*conn)) {
	s.mu.Lock()
	s.stopping = true
	for _, l := range s.listeners {
		_ = l.Close() // it may be closed already
	}
	for c := range s.conns {
		end(c)
	}
	s.mu.Unlock()
	s.running.Wait()
	s.workers.Close()
}
