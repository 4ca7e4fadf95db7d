package recantpb_test

import (
	"math/rand/v2"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

// Each key is read at a moment of its own. After the second round, all are as they were at one moment.
func TestAReadingEndsAtOneMomentAndAsksOnlyForWhatIsBehind(t *testing.T) {
	const keys, changes = 6, 30
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var changed [changes + 1]int // the key of each version
		for version := range changed {
			changed[version] = rng.IntN(4 * keys)
		}
		at := func(key int, moment uint64) *recantpb.Record {
			for moment > 0 && changed[moment] != key {
				moment--
			}
			return &recantpb.Record{Version: moment}
		}
		var r recantpb.Reading
		for key := range keys {
			complete := rng.Uint64N(changes - 2)
			r.Records, r.CompleteTo = append(r.Records, at(key, complete+rng.Uint64N(3))), append(r.CompleteTo, complete)
		}
		moment, agree := r.Moment()
		if !agree {
			moment += rng.Uint64N(2) // a client may go on to its receipt's moment
			for _, key := range r.Behind(moment) {
				if r.CompleteTo[key] >= moment {
					t.Fatalf("key %d is complete to %d, and is asked for at %d", key, r.CompleteTo[key], moment)
				}
				r.Update(key, at(key, moment))
			}
		}
		for key, record := range r.Records {
			if want := at(key, moment).Version; record.Version != want {
				t.Fatalf("at %d, key %d has version %d and not %d", moment, key, record.Version, want)
			}
		}
	}
}
