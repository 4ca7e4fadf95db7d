package drill

import (
	"math"
	"math/rand/v2"
)

// zipfExponent is below 1, which math/rand's Zipf does not allow.
const zipfExponent = 0.99

// zipf picks a rank from 1 to n with a chance in proportion to its weight.
type zipf struct {
	n               int
	from, to, total float64
}

func newZipf(n int) *zipf {
	z := &zipf{n: n, from: zipfArea(0.5), to: zipfArea(float64(n) + 0.5)}
	for rank := n; rank >= 1; rank-- {
		z.total += zipfWeight(rank)
	}
	return z
}

func zipfWeight(rank int) float64 { return math.Pow(float64(rank), -zipfExponent) }

// zipfArea is the integral of the weight.
func zipfArea(x float64) float64 { return math.Pow(x, 1-zipfExponent) / (1 - zipfExponent) }

func (z *zipf) chance(rank int) float64 { return zipfWeight(rank) / z.total }

// pick draws from under the weight's curve. That is convex, so the strip around a rank has a little more
// than the rank's weight, and a draw from the excess is made again.
func (z *zipf) pick(r *rand.Rand) int {
	for {
		area := z.from + r.Float64()*(z.to-z.from)
		rank := min(max(int(math.Round(math.Pow(area*(1-zipfExponent), 1/(1-zipfExponent)))), 1), z.n)
		if area >= zipfArea(float64(rank)+0.5)-zipfWeight(rank) {
			return rank
		}
	}
}
