package records

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// crowdRaces has a crowd of losers read and save until each has won. It returns their tries.
func crowdRaces(t *testing.T, crowd int, roundTrip time.Duration) (tries int) {
	var ls losers
	var mu sync.Mutex
	var all sync.WaitGroup
	version := 0
	for range crowd {
		all.Go(func() {
			for won := false; !won; {
				if await := ls.join("hot"); await != nil {
					await(t.Context())
				}
				time.Sleep(roundTrip)
				mu.Lock()
				read := version
				mu.Unlock()
				time.Sleep(roundTrip / 2)
				mu.Lock()
				if tries++; read == version {
					version, won = version+1, true
					ls.noteSave("hot")
				}
				mu.Unlock()
			}
		})
	}
	all.Wait()
	if time.Sleep(losersPatience + time.Millisecond); ls.has("hot") {
		t.Error("the line has outlasted its losers")
	}
	return tries
}

func TestACrowdCostsAFewTriesForEachSaveAndSavesNoLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, roundTrip = 200, 2 * time.Millisecond
		began := time.Now()
		if tries := crowdRaces(t, crowd, roundTrip); tries > (racersAtOnce+1)*crowd { // with no line they are 20,100
			t.Errorf("%d saves took %d tries", crowd, tries)
		}
		if took := time.Since(began); took > crowd*roundTrip*3/2+2*losersPatience {
			t.Errorf("%d saves took %v", crowd, took)
		}
	})
}

func TestLosersWhoDoNotTryAgainAreSoonAllTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ls losers
		var all sync.WaitGroup
		began := time.Now()
		for i := range 1000 {
			if await := ls.join("claimed"); await != nil {
				all.Go(func() { await(t.Context()) })
			} else if i >= racersAtOnce {
				t.Fatalf("loser %d did not wait", i)
			}
		}
		if ls.join("another") != nil {
			t.Error("another key's loser waits")
		}
		if all.Wait(); time.Since(began) > 8*losersPatience {
			t.Errorf("that took %v", time.Since(began))
		}
	})
}
