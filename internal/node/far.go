package node

import (
	"bytes"
	"context"
	"net"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/peer"
)

// farChunks of farChunkBytes may be on their way in each direction, as in a TCP window of some megabytes.
const farChunks, farChunkBytes = 512, 64 << 10

// dialer has the connections that this node opens to the other region take RegionDelay for a round trip.
func (n *node) dialer() peer.DialFunc {
	if n.RegionDelay <= 0 {
		return n.Dial
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		layout := n.view.Layout()
		far := slices.ContainsFunc(layout.Members(), func(m cluster.Node) bool { return m.Peer == address && m.Standby != layout.IsStandby(n.identity.Self) })
		if far && !wait.Sleep(ctx, n.RegionDelay) {
			return nil, ctx.Err()
		}
		conn, err := n.Dial(ctx, address)
		if err != nil || !far {
			return conn, err
		}
		near, relayed := net.Pipe()
		go delay(conn, relayed, n.RegionDelay/2)
		go delay(relayed, conn, n.RegionDelay/2)
		return near, nil
	}
}

// delay copies one direction, and ends both with it.
func delay(to, from net.Conn, by time.Duration) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan chunk, farChunks)
	go func() {
		defer close(underWay)
		for buf := make([]byte, farChunkBytes); ; {
			n, err := from.Read(buf)
			if underWay <- (chunk{bytes.Clone(buf[:n]), time.Now().Add(by)}); err != nil {
				return
			}
		}
	}()
	for c := range underWay {
		time.Sleep(time.Until(c.due))
		if _, err := to.Write(c.data); err != nil {
			from.Close()
		}
	}
	to.Close()
}
