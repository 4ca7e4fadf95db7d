package peer

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// slowReader takes no frame until it is opened, and notes the number that each begins with.
type slowReader struct {
	open    chan struct{}
	numbers []uint32
}

func (s *slowReader) Receive(_ cluster.NodeID, _ Kind, payload []byte) error {
	<-s.open
	s.numbers = append(s.numbers, binary.BigEndian.Uint32(payload))
	return nil
}

func (*slowReader) Silenced(cluster.NodeID) {}
func (*slowReader) Fail(error)              {}

func TestLargeFramesWaitUncopiedInOrderAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeBytes = 1 << 20
		n, reader := newNetwork(t, 2, 1), &slowReader{open: make(chan struct{})}
		sender, listener := n.transport(1), newHandoverListener(&net.TCPAddr{})
		n.listeners.Store(n.layout.Node(2).Peer, listener)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { n.transport(2).Run(ctx, listener, reader) })
		n.start(sender)
		time.Sleep(time.Second)

		var encoded atomic.Int32
		var want []uint32
		small := func(number uint32) {
			sender.Send(2, Raft, func(buf []byte) []byte { return binary.BigEndian.AppendUint32(buf, number) })
		}
		large := func(number uint32) {
			sender.SendLarge(2, Raft, largeBytes, func(buf []byte) []byte {
				encoded.Add(1)
				return append(binary.BigEndian.AppendUint32(buf, number), make([]byte, largeBytes)...)
			})
		}
		large(0) // the reader stops at this one, and the link at the next
		large(1)
		want = append(want, 0, 1)
		synctest.Wait()
		for number, queued := uint32(2), 0; queued < 2*maxQueuedBytes; number++ {
			if queued < maxQueuedBytes {
				want = append(want, number)
			}
			if number%5 < 2 {
				small(number)
			} else {
				large(number)
				queued += largeBytes
			}
		}
		if synctest.Wait(); encoded.Load() != 2 {
			t.Errorf("while the peer read nothing, %d large frames were encoded", encoded.Load())
		}
		close(reader.open)
		synctest.Wait()
		large(1000)
		small(1001)
		synctest.Wait()
		stop()
		running.Wait()
		if want = append(want, 1000, 1001); !slices.Equal(reader.numbers, want) {
			t.Errorf("the peer read %v, not %v", reader.numbers, want)
		}
	})
}
