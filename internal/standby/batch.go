package standby

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// batchBytes of entries end a reply. That is 50 MB a second for each group, over 80 ms.
const batchBytes = 4 << 20

// maxBatchBytes has room for the largest entry after those.
const maxBatchBytes = 256 << 20

// leastCompressed bytes are worth it.
const leastCompressed = 256

// codec makes its coders once they are needed, which in most clusters is never.
type codec struct {
	encoder func() *zstd.Encoder
	decoder func() *zstd.Decoder
}

func newCodec(cores int) codec {
	return codec{
		sync.OnceValue(func() *zstd.Encoder { // neither can fail, as the options are valid
			e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1+cores/4), zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false),
				zstd.WithAllLitEntropyCompression(true))
			return e
		}),
		sync.OnceValue(func() *zstd.Decoder {
			d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1+cores/4), zstd.WithDecoderMaxMemory(maxBatchBytes))
			return d
		}),
	}
}

func (c codec) encode(entries []*wire.LogEntry, far bool) *wire.Pulled {
	batch, _ := (&wire.Batch{Entries: entries}).MarshalVT() // it has no field that can fail
	if !far || len(batch) < leastCompressed {
		return &wire.Pulled{Batch: batch}
	}
	return &wire.Pulled{Batch: c.encoder().EncodeAll(batch, make([]byte, 0, len(batch)/2)), Compressed: true}
}

func (c codec) decode(reply *wire.Pulled) (_ []*wire.LogEntry, err error) {
	data := reply.Batch
	if reply.Compressed {
		if data, err = c.decoder().DecodeAll(data, nil); err != nil {
			return nil, err
		}
	}
	var batch wire.Batch
	err = strict.Unmarshal(data, &batch)
	return batch.Entries, err
}
