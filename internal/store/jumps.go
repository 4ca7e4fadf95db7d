package store

import (
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// jumps visits scattered places in a column a batch at a time, so that their blocks wait for the disk together.
type jumps struct {
	column *column.Column
	// visit reports whether to go on.
	visit func(Range) bool
	// alone is how many are yet to be visited at once, for a caller that may want no more.
	alone   int
	waiting []Range
}

const jumpsPerBatch = 64

// add takes the next place, and reports whether to go on.
func (j *jumps) add(r Range) bool {
	if j.alone > 0 {
		j.alone--
		return j.visit(r)
	}
	j.waiting = append(j.waiting, r)
	return len(j.waiting) < jumpsPerBatch || j.flush()
}

// flush visits all that are waiting.
func (j *jumps) flush() bool {
	waiting := j.waiting
	if j.waiting = waiting[:0]; len(waiting) > 1 {
		firsts := make([]hlc.Timestamp, len(waiting))
		for i, r := range waiting {
			firsts[i] = r.After + 1
		}
		j.column.Expect(firsts)
	}
	for _, r := range waiting {
		if !j.visit(r) {
			return false
		}
	}
	return true
}
