package records

import (
	"context"
	"sync"

	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/packed"
	"github.com/harbor-mutual/recant/recantpb"
)

const scratchChunkBytes = 64 << 10

type scratchChunk [scratchChunkBytes]byte

var scratchChunks = sync.Pool{New: func() any { return new(scratchChunk) }}

// Scratch is reusable memory for the values of one reply. They would otherwise be most of a node's
// garbage. Its zero value is ready for use.
type Scratch struct {
	mu     sync.Mutex
	chunks []*scratchChunk
	free   []byte
	loans  []*store.Loans
	// packsFor is the request whose reply may have packed values.
	packsFor *recantpb.GetRequest
}

// PackReplyTo lets one request's reply have a record's PackedValue in place of its Value, where this node has just built that from history.
// It names the request, so that no other read that is made for the same call gets one. See journal/packed-reads.md.
func (s *Scratch) PackReplyTo(req *recantpb.GetRequest) { s.packsFor = req }

type packingKey struct{}

// packingFor returns a context whose reads pack values, if a request's caller takes those.
func packingFor(ctx context.Context, req *recantpb.GetRequest) context.Context {
	if s := scratchOf(ctx); s != nil && s.packsFor == req {
		return context.WithValue(ctx, packingKey{}, true)
	}
	return ctx
}

// wholeBytes returns the length of a record's value, by which all limits go, even if it is packed.
func wholeBytes(record *recantpb.Record) int {
	return len(record.GetValue()) + packed.Value(record.GetPackedValue()).Len()
}

type scratchKey struct{}

// WithScratch returns a context whose reads may put their values in s, where they last until Release.
func WithScratch(ctx context.Context, s *Scratch) context.Context {
	return context.WithValue(ctx, scratchKey{}, s)
}

func scratchOf(ctx context.Context) *Scratch {
	s, _ := ctx.Value(scratchKey{}).(*Scratch)
	return s
}

// room returns an empty slice that can take size bytes, or nil if the heap is the place for them.
func (s *Scratch) room(size int) []byte {
	if s == nil || size > scratchChunkBytes/2 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.free) < size {
		chunk := scratchChunks.Get().(*scratchChunk)
		s.chunks, s.free = append(s.chunks, chunk), chunk[:]
	}
	room := s.free[:0:size]
	s.free = s.free[size:]
	return room
}

// newLoans returns loans that last until Release. They are for one goroutine.
func (s *Scratch) newLoans() *store.Loans {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.loans = append(s.loans, new(store.Loans))
	return s.loans[len(s.loans)-1]
}

// Release gives the memory to other reads.
func (s *Scratch) Release() {
	for _, chunk := range s.chunks {
		scratchChunks.Put(chunk)
	}
	for _, loans := range s.loans {
		loans.Return()
	}
	s.chunks, s.free, s.loans = nil, nil, nil
}
