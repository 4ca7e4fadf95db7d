package room

import (
	"math/rand/v2"
	"testing"
)

func TestTheHighestStepThatFitsAndPaysIsChosen(t *testing.T) {
	const none = -1
	for name, c := range map[string]struct {
		free  int64
		steps []Step
		want  int
	}{
		"a roomy disk goes all the way":         {9000, []Step{{10, -5, false}, {900, -50, true}}, 1},
		"even at a loss":                        {9000, []Step{{10, 5, false}, {900, 500, true}}, 1},
		"a short one lends little in advance":   {1400, []Step{{10, -5, false}, {290, -9, false}, {290, -50, true}}, 1},
		"and leaves writes their share":         {1400, []Step{{10, -5, false}, {310, -9, false}}, 0},
		"a loss on the way to a gain":           {1400, []Step{{10, 5, false}, {800, 290, true}, {900, -50, true}}, 0},
		"one too deep to get through":           {1400, []Step{{10, 5, false}, {800, 291, true}, {900, -50, true}}, none},
		"a gain short of a loss":                {1400, []Step{{10, -5, false}, {20, 5, false}}, 0},
		"nothing but losses":                    {1400, []Step{{10, 5, false}, {20, 9, false}}, none},
		"nothing fits above the reserve":        {1010, []Step{{10, -5, false}}, none},
		"writes have stopped anyway":            {990, []Step{{490, -5, false}}, 0},
		"but half of the reserve is for others": {990, []Step{{491, -5, false}}, none},
	} {
		got, lacking := Choose(Disk{c.free, 10_000, 1000}, c.steps)
		if lacking > 0 {
			got = none
		}
		if got != c.want {
			t.Errorf("%s: step %d, not %d", name, got, c.want)
		}
	}
}

func TestTheRoomThatIsAskedForIsEnough(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		d, steps := Disk{rng.Int64N(3_000_000), 10_000_000, 1_000_000}, make([]Step, 1+rng.IntN(4))
		for i, writes := 0, int64(0); i < len(steps); i++ {
			writes += 1 + rng.Int64N(1<<rng.IntN(21))
			steps[i] = Step{writes, writes - rng.Int64N(2*writes), i > 0 && rng.IntN(2) == 0}
		}
		chosen, lacking := Choose(d, steps)
		if lacking > 0 {
			d.Free += lacking
			chosen, lacking = Choose(d, steps)
		}
		if left := d.Free - steps[chosen].Writes; lacking != 0 || left < d.Limit() || d.Free >= d.Reserve && left < d.Reserve {
			t.Fatalf("%+v with %v gives step %d, lacking %d", d, steps, chosen, lacking)
		}
	}
}
