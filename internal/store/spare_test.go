package store

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestExportsRestOnlyWhileCurrentValuesAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &spareReads{turns: make(chan struct{}, 1)}
		same(t, "scarce at first", s.scarce(), false)
		s.noteWanted()
		same(t, "scarce after a read", s.scarce(), true)
		var exports sync.WaitGroup
		began := time.Now()
		for range 20 {
			exports.Go(func() { s.wave(func() { time.Sleep(time.Millisecond) }) })
		}
		exports.Wait()
		same(t, "twenty waves and the rests between them", time.Since(began), 39*time.Millisecond)
		same(t, "scarce later", s.scarce(), false)
	})
}
