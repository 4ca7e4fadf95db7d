package route

import (
	"iter"
	"sync/atomic"
)

const (
	// maxWaveBytes of requests fit in one message, even if they all go to one node.
	maxWaveBytes = 48 << 20
	// leastWaveBytes lets small requests go to every group at once, whatever else is in flight.
	leastWaveBytes = 1 << 20
)

// inWaves yields runs of calls that are to be sent one after another. A large request for each of hundreds
// of groups would otherwise be built all at once, and be refused as too large. Waves that run together share
// maxWaveBytes. One that finds no room shrinks and does not wait, as it may be what the others wait for.
func inWaves[Req Message, Resp any](calls []Call[Req, Resp], inFlight *atomic.Int64) iter.Seq[[]Call[Req, Resp]] {
	return func(yield func([]Call[Req, Resp]) bool) {
		for rest, more := calls, true; more && len(rest) > 0; {
			n, bytes := 0, int64(0)
			for ; n < len(rest); n++ {
				size := int64(rest[n].Request().SizeVT())
				if all := inFlight.Add(size); n > 0 && all > maxWaveBytes && bytes+size > leastWaveBytes {
					inFlight.Add(-size)
					break
				}
				bytes += size
			}
			more, rest = yield(rest[:n]), rest[n:]
			inFlight.Add(-bytes)
		}
	}
}
