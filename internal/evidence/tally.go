package evidence

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// prime is the largest below 2⁶⁴, and so above every version.
const prime = 1<<64 - 59

// residue is a number modulo prime.
type residue uint64

func (r residue) plus(other residue) residue {
	low, carry := bits.Add64(uint64(r), uint64(other), 0)
	return residue(bits.Rem64(carry, low, prime))
}

func (r residue) minus(other residue) residue { return r.plus(prime - other) }

func (r residue) times(other residue) residue {
	high, low := bits.Mul64(uint64(r), uint64(other))
	return residue(bits.Rem64(high, low, prime))
}

// over divides, by Fermat's little theorem. Anything over zero is zero.
func (r residue) over(divisor residue) residue {
	for exponent := uint64(prime - 2); exponent > 0; exponent >>= 1 {
		if exponent&1 == 1 {
			r = r.times(divisor)
		}
		divisor = divisor.times(divisor)
	}
	return r
}

// tally is 24 bytes that can name the one change that differs among any number. Each change has a
// weight, a hash of its bytes. If the weight at version v moves by d, Sum moves by d and Moment by
// d·v, so their quotient is v. It only locates: the hash chain is what detects.
type tally struct {
	Changes uint64  `json:"changes"`
	Sum     residue `json:"sum"`
	Moment  residue `json:"moment"`
}

func (t *tally) count(version hlc.Timestamp, encoded []byte) {
	weight := residue(xxhash.Sum64(encoded) % prime)
	*t = t.plus(tally{1, weight, weight.times(residue(version))})
}

func (t tally) plus(other tally) tally {
	return tally{t.Changes + other.Changes, t.Sum.plus(other.Sum), t.Moment.plus(other.Moment)}
}

// The kinds of recantpb.Alteration.
const (
	altered   = "altered"
	removed   = "removed"
	inserted  = "inserted"
	unlocated = "unlocated"
)

// locate explains found, if it is t with one change in (after, upTo] different. When several differ the
// quotient is as good as random, and falls within a span of a whole day once in 200,000 times.
func (t tally) locate(found tally, after, upTo hlc.Timestamp) (kind string, version hlc.Timestamp) {
	version = hlc.Timestamp(found.Moment.minus(t.Moment).over(found.Sum.minus(t.Sum)))
	if version > after && version <= upTo {
		switch found.Changes {
		case t.Changes:
			return altered, version
		case t.Changes - 1:
			return removed, version
		case t.Changes + 1:
			return inserted, version
		}
	}
	return unlocated, 0
}
