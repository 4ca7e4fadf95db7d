package store

import (
	"maps"
	"time"

	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// sharedFor is short beside readBackLasts, to which it adds.
const sharedFor = 5 * time.Minute

// Readings lets the heirs of a split that are on one node, and so have the same files, download a bundle once to compare it.
// It is for one goroutine. A nil one shares nothing.
type Readings map[reading]madeBy

// reading is a comparison of a file with a bundle, at the place with a marker.
type reading struct {
	marker string
	bundle archive.Bundle
	size   int64
	sum    uint32
}

type madeBy struct {
	reader *Archiving
	at     time.Time
}

func (a *Archiving) readingOf(b Bundle, own column.Entry) reading {
	return reading{a.marker, b.Bundle, own.Size, own.Sum}
}

// byAnother passes over a replica's own, which it repeats only if that has become void.
func (s Readings) byAnother(a *Archiving, r reading) bool {
	made, ok := s[r]
	return ok && made.reader != a && time.Since(made.at) < sharedFor
}

func (s Readings) add(a *Archiving, r reading) {
	if s != nil {
		maps.DeleteFunc(s, func(_ reading, made madeBy) bool { return time.Since(made.at) >= sharedFor })
		s[r] = madeBy{a, time.Now()}
	}
}
