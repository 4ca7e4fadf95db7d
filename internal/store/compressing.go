package store

import (
	"github.com/minio/minlz"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Among many groups a job's part is a few changes, which fill no block and so are not packed. They would be sent twice and logged
// three times as they are, with the same actor and most of a key in each. So a leader whose store has outgrown its memory,
// and whose disk is therefore in demand, compresses such a fragment's steps as one. journal/compressed-fragments.md has the figures.
const (
	// A person's save is shorter than leastCompressed, and has little to gain.
	leastCompressed = 768
	// A fragment of over mostCompressed has blocks to pack, or is mostly copies, which are compressed already.
	mostCompressed = 16 << 10
)

// fragmentCompressor has buffers that it reuses.
type fragmentCompressor struct{ block, out []byte }

// compress returns a fragment with one stepCompressed, or nil if that saves too little. The header is left for finishFragment. The
// result lasts until the next call.
func (c *fragmentCompressor) compress(plain []byte) []byte {
	steps := plain[fragmentHeaderBytes:]
	if len(steps) < leastCompressed || len(steps) > mostCompressed {
		return nil
	}
	var err error
	c.block, err = minlz.Encode(c.block[:cap(c.block)], steps, minlz.LevelFastest)
	if err != nil || len(c.block) > len(steps)-len(steps)/8 || len(steps) > maxPacking*len(c.block) {
		return nil
	}
	c.out = codec.AppendBytes(append(append(c.out[:0], plain[:fragmentHeaderBytes]...), stepCompressed), c.block)
	return c.out
}

// stepsIn returns a reader of the steps in a fragment's body, which has failed if they cannot be had. Steps that were compressed
// get memory of their own, so they last as an entry's do.
func stepsIn(body []byte) codec.Reader {
	r := codec.NewReader(body)
	if !isCompressed(body) {
		return r
	}
	r.Byte()
	block := r.Bytes()
	if size, err := minlz.DecodedLen(block); r.Done() && err == nil && size <= mostCompressed {
		if steps, err := minlz.Decode(nil, block); err == nil {
			return codec.NewReader(steps)
		}
	}
	r.Fail()
	return r
}

func isCompressed(body []byte) bool { return len(body) > 0 && body[0] == stepCompressed }
