package route

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/cluster"
)

func TestAPageIsTheStartOfTheMergedRows(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		var groups []cluster.GroupID
		var all []int
		rows := map[cluster.GroupID][]int{}
		for g := range cluster.GroupID(1 + r.IntN(8)) {
			for range r.IntN(1 + r.IntN(60)) {
				rows[g] = append(rows[g], r.IntN(100<<g))
			}
			slices.Sort(rows[g])
			groups, all = append(groups, g), append(all, rows[g]...)
		}
		slices.Sort(all)

		limit := 1 + r.IntN(len(all)+2)
		page, more, err := Merge[int]{
			Compare: cmp.Compare[int],
			Size:    func(int) int { return 1 },
			Fetch: func(_ context.Context, sources []*Source[int]) error {
				for _, s := range sources {
					n := min(r.IntN(s.WantRows+1), len(rows[s.Group])) // a batch may be short, or empty
					s.Rows, s.Done, rows[s.Group] = rows[s.Group][:n], len(rows[s.Group]) == 0, rows[s.Group][n:]
				}
				return nil
			},
		}.Page(t.Context(), groups, limit)
		if want := all[:min(limit, len(all))]; err != nil || !slices.Equal(page, want) || more != (len(all) > limit) {
			t.Fatalf("seed %d: got %v, more %v, %v; want %v of %d", seed, page, more, err, want, len(all))
		}
	}
}
