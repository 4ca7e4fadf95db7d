package store

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestExportsRestOnlyWhileCurrentValuesAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSpareReads(nil)
		s.turns = make(chan struct{}, 1)
		twentyWaves := func() time.Duration {
			var exports sync.WaitGroup
			began := time.Now()
			for range 20 {
				exports.Go(func() { s.wave(func() { time.Sleep(time.Millisecond) }) })
			}
			exports.Wait()
			defer time.Sleep(time.Second) // for the last rest
			return time.Since(began)
		}
		same(t, "scarce at first", s.scarce(), false)
		s.noteWanted(1)
		same(t, "scarce after a read", s.scarce(), true)
		same(t, "twenty waves and the rests between them", twentyWaves(), (20+19*8)*time.Millisecond)
		same(t, "scarce later", s.scarce(), false)
		for range 10 * spareWave {
			s.noteWanted(wantedForSpare)
		}
		same(t, "the same, once current values have paid for ten", twentyWaves(), (20+9*8)*time.Millisecond)

		s.turns <- struct{}{} // as on a disk that is very slow
		for range savedWaves + 1 {
			s.noteWanted(spareWave * wantedForSpare)
		}
		var ran bool
		s.wave(func() { ran = true })
		same(t, "a wave that is owed needs no turn", ran, true)
	})
}
