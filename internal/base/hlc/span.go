package hlc

import "time"

// Span holds a value that is not known exactly: some clock, less a node's monotonic clock.
type Span struct{ Earliest, Latest time.Duration }

func exactly(d time.Duration) Span { return Span{d, d} }

func around(d, doubt time.Duration) Span { return Span{d - doubt, d + doubt} }

func (s Span) including(d time.Duration) Span { return Span{min(s.Earliest, d), max(s.Latest, d)} }

// doubt is how far the value may be from the span's middle.
func (s Span) doubt() time.Duration { return (s.Latest - s.Earliest) / 2 }

func (s Span) plus(t Span) Span { return Span{s.Earliest + t.Earliest, s.Latest + t.Latest} }

// aged widens the span by what the clocks may have moved apart in a while, at a rate in parts per million.
func (s Span) aged(while time.Duration, ppm int64) Span {
	d := share(max(while, 0), ppm)
	return Span{s.Earliest - d, s.Latest + d}
}

// within returns what both spans allow. If they contradict each other, it returns s.
func (s Span) within(t Span) Span {
	if both := (Span{max(s.Earliest, t.Earliest), min(s.Latest, t.Latest)}); both.Earliest <= both.Latest {
		return both
	}
	return s
}

func (s Span) nearest(d time.Duration) time.Duration { return min(max(d, s.Earliest), s.Latest) }

// guess returns wall if that fits. Otherwise it goes at most so far past the earliest, because lag heals and lead does not.
func (s Span) guess(wall, past time.Duration) time.Duration {
	if s.nearest(wall) == wall {
		return wall
	}
	return s.Earliest + min(s.doubt(), past)
}

func share(d time.Duration, ppm int64) time.Duration { return d / 1000 * time.Duration(ppm) / 1000 }
