package replica

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A copy's rows are those of one checkpoint, so only the export that began it can go on with it. That
// export therefore outlasts its connection. It keeps the bytes that may still be on their way, and a
// receiver that comes back says how many it has.

const (
	// keptBytes is over what a connection's window and buffers hold.
	keptBytes = 12 << 20
	// An export waits longestBreak for its receiver. The receiver tries for as long as starting again would cost, within these bounds.
	shortestBreak, longestBreak = 500 * time.Millisecond, time.Minute
)

var errCopyGone = errors.New("the source no longer has that copy")

// export is a copy on its way out.
type export struct {
	cancel context.CancelFunc
	idle   *time.Timer
	// made is closed after the last chunk, once err is set.
	made chan []byte
	err  error

	// turn is the lock on the rest. A broken connection's handler may linger beside its successor.
	turn chan struct{}
	// kept has the bytes from start to end.
	kept       [][]byte
	start, end uint64
}

// exports are known by numbers that their receivers draw.
type exports struct {
	mu      sync.Mutex
	byID    map[uint64]*export
	closed  bool
	running sync.WaitGroup
}

// begin runs write, which gets no further than one chunk ahead of its readers.
func (xs *exports) begin(id uint64, write func(ctx context.Context, emit func([]byte) error) error) {
	xs.mu.Lock()
	defer xs.mu.Unlock()
	if xs.closed || xs.byID[id] != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	x := &export{cancel: cancel, idle: time.AfterFunc(longestBreak, func() { xs.end(id) }), made: make(chan []byte), turn: make(chan struct{}, 1)}
	if xs.byID == nil {
		xs.byID = map[uint64]*export{}
	}
	xs.byID[id] = x
	xs.running.Go(func() {
		defer close(x.made)
		x.err = write(ctx, func(chunk []byte) error {
			select {
			case x.made <- bytes.Clone(chunk):
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
}

func (xs *exports) find(id uint64) *export {
	xs.mu.Lock()
	defer xs.mu.Unlock()
	return xs.byID[id]
}

func (xs *exports) end(id uint64) {
	xs.mu.Lock()
	defer xs.mu.Unlock()
	if x := xs.byID[id]; x != nil {
		delete(xs.byID, id)
		x.idle.Stop()
		x.cancel()
	}
}

// close returns once no export uses the store.
func (xs *exports) close() {
	xs.mu.Lock()
	for _, x := range xs.byID {
		x.idle.Stop()
		x.cancel()
	}
	xs.byID, xs.closed = nil, true
	xs.mu.Unlock()
	xs.running.Wait()
}

// bytesAt returns some of the bytes from an offset on, or io.EOF.
func (x *export) bytesAt(offset uint64) ([]byte, error) {
	x.turn <- struct{}{}
	defer func() { <-x.turn }()
	x.idle.Stop() // the source's own work is no sign that the receiver has gone
	defer x.idle.Reset(longestBreak)
	if offset < x.start || offset > x.end {
		return nil, errCopyGone
	}
	if offset == x.end {
		chunk, more := <-x.made
		if !more && x.err == nil {
			return nil, io.EOF
		} else if !more {
			return nil, x.err
		}
		x.kept, x.end = append(x.kept, chunk), x.end+uint64(len(chunk))
		for x.end-x.start > keptBytes {
			x.start += uint64(len(x.kept[0]))
			x.kept = slices.Delete(x.kept, 0, 1)
		}
	}
	i, skip := 0, offset-x.start
	for ; skip >= uint64(len(x.kept[i])); i++ {
		skip -= uint64(len(x.kept[i]))
	}
	return x.kept[i][skip:], nil
}

// Resume implements wire.CopiesServer.
func (s copyServer) Resume(req *wire.ResumeRequest, stream grpc.ServerStreamingServer[wire.Chunk]) error {
	xs := &s.host.exports
	x := xs.find(req.Id)
	if x == nil || req.Done {
		xs.end(req.Id)
		return stream.Send(&wire.Chunk{Gone: true})
	}
	for offset := req.Offset; ; {
		data, err := x.bytesAt(offset)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			xs.end(req.Id)
			return err
		}
		if err := sendChunk(stream, data); err != nil {
			return err
		}
		offset += uint64(len(data))
	}
}

// download writes a copy to w, over as many connections as that takes.
type download struct {
	host     *Host
	replica  *Replica
	source   cluster.NodeID
	call     func(context.Context, cluster.NodeID, func(context.Context, *grpc.ClientConn) error) error
	request  *wire.FetchRequest
	received uint64
}

func (d *download) writeTo(ctx context.Context, w io.Writer) error {
	began := time.Now()
	broken := d.connect(ctx, w)
	for since, had := time.Now(), d.received; broken != nil && d.received > 0; {
		patience := min(max(since.Sub(began), shortestBreak), longestBreak)
		if errors.Is(broken, io.ErrClosedPipe) || errors.Is(broken, errSourceHangs) || time.Since(since) > patience || !wait.Sleep(ctx, tickEvery) {
			break
		}
		switch err := d.connect(ctx, w); {
		case errors.Is(err, errCopyGone):
			return broken
		case err == nil || d.received > had:
			broken, since, had = err, time.Now(), d.received
		}
	}
	return broken
}

func (d *download) connect(ctx context.Context, w io.Writer) error {
	return d.call(ctx, d.source, func(ctx context.Context, conn *grpc.ClientConn) error {
		receive, end, err := openImpatiently(ctx, d.replica, func(ctx context.Context) (chunkStream, error) {
			if d.received == 0 {
				return wire.NewCopiesClient(conn).Fetch(ctx, d.request)
			}
			return wire.NewCopiesClient(conn).Resume(ctx, &wire.ResumeRequest{Id: d.request.Id, Offset: d.received})
		})
		defer end()
		if err != nil {
			return err
		}
		n, err := io.Copy(w, &chunkReader{receive: receive})
		d.received += uint64(n)
		return err
	})
}

// release lets the source free the export at once. If the source does not hear, it does so after longestBreak.
func (d *download) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, shortestBreak)
	defer cancel()
	_ = d.host.Peers.Call(ctx, d.source, func(ctx context.Context, conn *grpc.ClientConn) error {
		stream, err := wire.NewCopiesClient(conn).Resume(ctx, &wire.ResumeRequest{Id: d.request.Id, Done: true})
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	})
}
