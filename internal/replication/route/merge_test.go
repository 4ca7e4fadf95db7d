package route

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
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

// Here rows have any size up to a megabyte, there are up to 300 groups, and the node has no memory to spare.
func TestAPageKeepsWithinItsRoom(t *testing.T) {
	type row struct{ key, bytes int }
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		groups := make([]cluster.GroupID, 1+r.IntN(1+r.IntN(300)))
		for g := range groups {
			groups[g] = cluster.GroupID(g)
		}
		all, left, largest := make([]row, r.IntN(2000)), map[cluster.GroupID][]row{}, 1<<(5+r.IntN(16))
		for key := range all {
			g := groups[r.IntN(len(groups))]
			all[key] = row{key, 1 + r.IntN(1+r.IntN(largest))}
			left[g] = append(left[g], all[key])
		}
		limit, want := 1+r.IntN(1000), 0
		for bytes := 0; want < min(limit, len(all)) && bytes+all[want].bytes <= recantpb.MaxPageBytes; want++ {
			bytes += all[want].bytes
		}

		shares := new(admit.Shares)
		for other := true; other; {
			hog := shares.Reads.Reservation("other")
			other = hog.Try(1 << 20)
		}
		ticket, rounds := shares.Ticket("ann"), 0
		page, more, err := Merge[row]{
			Compare: func(a, b row) int { return a.key - b.key },
			Size:    func(r row) int { return r.bytes },
			Ticket:  &ticket,
			Fetch: func(_ context.Context, sources []*Source[row]) error {
				room := 0
				for _, s := range sources {
					rows, n := left[s.Group], 0
					s.NextBytes, room = 0, room+s.Room
					for bytes := 0; n < min(s.WantRows, len(rows)) && bytes <= s.WantBytes; n++ {
						if bytes += rows[n].bytes; bytes > s.Room {
							s.NextBytes = rows[n].bytes
							break
						}
					}
					if s.Rows, left[s.Group], s.Done = rows[:n], rows[n:], n == len(rows); !s.Done {
						s.Reached = &rows[n]
					}
				}
				if rounds++; room > ticket.Room(0) || rounds > 20 {
					return fmt.Errorf("round %d asks for %d bytes, with room for %d", rounds, room, ticket.Room(0))
				}
				return nil
			},
		}.Page(t.Context(), groups, limit)
		if err != nil || !slices.Equal(page, all[:want]) || more != (want < len(all)) {
			t.Fatalf("seed %d: got %d rows, more %v, %v; want %d of %d", seed, len(page), more, err, want, len(all))
		}
	}
}
