package node

import (
	"net"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

type listeners struct{ http, grpc, peer net.Listener }

func listen(o Options, self cluster.Node) (l listeners, err error) {
	if l.peer, err = o.Listen(self.Peer); err == nil {
		if l.grpc, err = o.Listen(self.GRPC); err == nil {
			l.http, err = o.Listen(self.HTTP)
		}
	}
	if err != nil {
		l.close()
	}
	return l, err
}

func (l listeners) close() {
	for _, listener := range []net.Listener{l.http, l.grpc, l.peer} {
		if listener != nil {
			listener.Close()
		}
	}
}

// listenTCP binds to an interface, if one is named. Otherwise it listens on every interface for a
// public name, which may not resolve to a local address.
func listenTCP(named string) func(address string) (net.Listener, error) {
	return func(address string) (net.Listener, error) {
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		switch bound := net.JoinHostPort(named, port); {
		case named == "":
			if !cluster.Private(address) && net.ParseIP(host) == nil {
				address = net.JoinHostPort("", port)
			}
		case cluster.Private(address) && !cluster.Private(bound):
			return nil, recantpb.Invalidf("this node's address is %s, so it serves with no TLS, and may listen only on loopback, not on %s", address, named)
		default:
			address = bound
		}
		return net.Listen("tcp", address)
	}
}
