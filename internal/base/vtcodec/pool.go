package vtcodec

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
)

// Pool has a tier for each power of two, and does not clear its buffers. gRPC's default pool has no
// tier between 32 KiB and 1 MiB and clears a buffer's whole capacity, so there a batch of 40 KiB
// costs a megabyte of writes. Servers and clients can pass Pool to gRPC for its frames too.
var Pool mem.BufferPool = new(pool)

// maxTier is the size, as a power of two, of the largest pooled buffer. Larger ones are rare.
const maxTier = 24

type pool struct {
	// Invariant: each buffer in tiers[i] has a capacity of at least 1<<i.
	tiers [maxTier + 1]sync.Pool
}

func (p *pool) Get(size int) *[]byte {
	// gRPC never gives a small buffer back.
	if size > 1<<maxTier || mem.IsBelowBufferPoolingThreshold(size) {
		return new(make([]byte, size))
	}
	tier := bits.Len(uint(size - 1))
	if buf, ok := p.tiers[tier].Get().(*[]byte); ok {
		*buf = (*buf)[:size]
		return buf
	}
	return new(make([]byte, size, 1<<tier))
}

func (p *pool) Put(buf *[]byte) {
	if size := cap(*buf); size <= 1<<maxTier && !mem.IsBelowBufferPoolingThreshold(size) {
		p.tiers[bits.Len(uint(size))-1].Put(buf)
	}
}
