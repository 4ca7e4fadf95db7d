package store

import "iter"

// collectInSteps is slices.Collect for tens of millions of values, with a step after every warmRows that it takes or copies.
//
// An append that outgrows its slice copies all of it in one move, which Go cannot interrupt. So large an allocation also
// starts a collection, which waits for that move, as all that allocate then do: up to 700 ms for a group of 14 million keys.
func collectInSteps[T any](values iter.Seq[T], step func() error) ([]T, error) {
	var full [][]T
	var last []T
	for value := range values {
		if last = append(last, value); len(last) == warmRows {
			if err := step(); err != nil {
				return nil, err
			}
			full, last = append(full, last), make([]T, 0, warmRows)
		}
	}
	all := make([]T, 0, len(full)*warmRows+len(last))
	for _, piece := range full {
		if err := step(); err != nil {
			return nil, err
		}
		all = append(all, piece...)
	}
	return append(all, last...), nil
}
