package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harbor-mutual/recant/internal/tools/drill/check"
	"github.com/harbor-mutual/recant/internal/tools/local"
	"github.com/harbor-mutual/recant/recantpb"
)

// FreeAddress returns a loopback address that nothing listens on, and that no other test will take.
func FreeAddress(t *testing.T) string {
	t.Helper()
	port, err := local.FreePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint("127.0.0.1:", port)
}

// inTeam runs play in each of the parts, and returns their errors.
func inTeam(t *testing.T, parts []Options, play func(context.Context, *team) error) []error {
	errs, address := make([]error, len(parts)), FreeAddress(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var running sync.WaitGroup
	for i, o := range parts {
		running.Go(func() {
			o.Lead, o.Parts = address, len(parts)
			var member team
			defer member.hangUp()
			if errs[i] = member.form(ctx, &o); errs[i] != nil {
				cancel() // or a part that came too late would go on dialling
				return
			}
			errs[i] = play(ctx, &member)
		})
	}
	running.Wait()
	return errs
}

var threeParts = []Options{{Part: 1}, {Part: 2}, {Part: 3}}

func TestEachPartGetsWhatWasSentToIt(t *testing.T) {
	errs := inTeam(t, threeParts, func(ctx context.Context, team *team) error {
		got, err := swap(ctx, team, []int{10 * team.me, 10*team.me + 1, 10*team.me + 2})
		if want := []int{team.me, 10 + team.me, 20 + team.me}; !slices.Equal(got, want) {
			return fmt.Errorf("got %v, want %v (%w)", got, want, err)
		}
		return err
	})
	if !slices.Equal(errs, make([]error, 3)) {
		t.Error(errs)
	}
}

func TestAPartThatLeavesFailsTheOthers(t *testing.T) {
	errs := inTeam(t, threeParts, func(ctx context.Context, team *team) error {
		if team.me == 2 {
			return nil
		}
		return team.meet(ctx)
	})
	if !strings.Contains(fmt.Sprint(errs[0]), "part 3 has left") || !strings.Contains(fmt.Sprint(errs[1]), "part 1 has left") {
		t.Error(errs)
	}
}

func TestPartsThatDoNotFitAreRefused(t *testing.T) {
	for want, parts := range map[string][]Options{
		"same options":  {{Part: 1, Rate: 5}, {Part: 2, Rate: 6}},
		"started twice": {{Part: 1}, {Part: 2}, {Part: 2}},
	} {
		errs := inTeam(t, parts, func(ctx context.Context, team *team) error { return team.meet(ctx) })
		if !strings.Contains(fmt.Sprint(errs[0]), want) || slices.Contains(errs, nil) {
			t.Errorf("want %q, got %v", want, errs)
		}
	}
}

func TestPartsShareOutEveryJobAndExport(t *testing.T) {
	const parts = 7
	owners, exports := map[int]int{}, 0
	for part := 1; part <= parts; part++ {
		m := newMix(&Options{Part: part, Parts: parts, Records: minRecords})
		exports += m.portion(20)
		for r, n := m.random(), 0; n < 10*jobCount; n++ {
			job := m.anyJob(r)
			if other, taken := owners[job]; taken && other != part || job >= jobCount {
				t.Fatalf("part %d picked job %d", part, job)
			}
			owners[job] = part
		}
	}
	if len(owners) != jobCount || exports != 20 {
		t.Errorf("the parts ran %d jobs and %d exports", len(owners), exports)
	}
}

func TestKeysAreFoundInTheirParts(t *testing.T) {
	n := newNames("run/", &Options{Part: 2, Parts: 3, Records: 10})
	if part, k, err := n.locate("run/03/tariff/00000012"); part != 2 || k != check.Key(12) || err != nil {
		t.Errorf("got part %d, key %d, %v", part, k, err)
	}
	for _, key := range []string{"run/04/policy/00000001", "run/00/policy/00000001", "run/001policy/00000001", "run/+1/policy/00000001",
		"run/01/policy/00000012", "run/01/tariff/00000074", "ran/01/policy/00000001", "run/"} {
		if _, _, err := n.locate(key); err == nil {
			t.Errorf("%s passed for a key of the drill", key)
		}
	}
	if _, err := n.ref(0, &recantpb.Ref{Key: "run/02/policy/00000001"}); err == nil {
		t.Error("a change in one part may be built on another's record")
	}
}
