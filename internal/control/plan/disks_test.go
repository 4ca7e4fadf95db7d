package plan

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// filesystem has a tenth of its size as its reserve. Other programs take foreign bytes of it.
type filesystem struct{ size, foreign int64 }

// diskWorld has files, which are copied and deleted some steps after the plan says so, and measures that come late.
type diskWorld struct {
	t *testing.T
	*cluster.Layout
	rng *rand.Rand
	// disks, files and heard are by node, from zero.
	disks []*filesystem
	files []map[cluster.GroupID]bool
	heard []*Disk
	sizes map[cluster.GroupID]int64
	dead  cluster.NodeID
	// blind withholds the measures, as before format 3.
	blind  bool
	copies int
}

func newDiskWorld(t *testing.T, seed uint64, zones, groups int, groupBytes int64, disks ...*filesystem) *diskWorld {
	w := &diskWorld{t: t, Layout: layoutOf(t, len(disks), zones, 3, groups), rng: rand.New(rand.NewPCG(seed, 1)), sizes: map[cluster.GroupID]int64{}}
	for _, g := range w.AllGroups() {
		w.sizes[g] = groupBytes
	}
	for _, d := range disks {
		w.mount(d)
	}
	return w
}

func ownDisks(sizes ...int64) (disks []*filesystem) {
	for _, size := range sizes {
		disks = append(disks, &filesystem{size: size})
	}
	return disks
}

func (w *diskWorld) mount(d *filesystem) {
	files := map[cluster.GroupID]bool{}
	for _, g := range w.GroupsOn(cluster.NodeID(len(w.disks) + 1)) {
		files[g] = true
	}
	w.disks, w.files, w.heard = append(w.disks, d), append(w.files, files), append(w.heard, nil)
}

func (w *diskWorld) add(zone int, d *filesystem) {
	next, err := w.Amend(func(l *cluster.Layout) error {
		_, err := l.Add(node(len(l.Nodes)+1, zone, len(l.Nodes)))
		return err
	})
	if err != nil {
		w.t.Fatal(err)
	}
	w.Layout = next
	w.mount(d)
}

// free counts the copies that are still to come as made, if told to.
func (w *diskWorld) free(d *filesystem, withCopies bool) int64 {
	free := d.size - d.foreign
	for i, n := range w.Nodes {
		for g, size := range w.sizes {
			if w.disks[i] == d && (w.files[i][g] || withCopies && slices.Contains(w.Wanted(g), n.ID)) {
				free -= size
			}
		}
	}
	return max(free, 0)
}

func (w *diskWorld) measure(i int) {
	d := w.disks[i]
	free := w.free(d, false)
	w.heard[i] = &Disk{Volume: uint64(1 + slices.Index(w.disks, d)), Size: d.size, Reserve: d.size / 10, LeastFree: free, MostFree: free, Replicas: map[cluster.GroupID]int64{}}
	for g := range w.files[i] {
		w.heard[i].Replicas[g] = w.sizes[g]
	}
}

func (w *diskWorld) measureAll() {
	for i := range w.disks {
		w.measure(i)
	}
}

// work has each copy, deletion and measure happen with some chance.
func (w *diskWorld) work(chance float64) {
	for i, n := range w.Nodes {
		for _, g := range w.WithControl() {
			if w.rng.Float64() >= chance {
				continue
			}
			if slices.Contains(w.Wanted(g), n.ID) {
				w.files[i][g] = true
			} else if !slices.Contains(w.Holders(g), n.ID) {
				delete(w.files[i], g)
			}
		}
	}
	measured := map[*filesystem]bool{}
	for _, d := range w.disks {
		measured[d] = w.rng.Float64() < chance
	}
	for i, d := range w.disks {
		if measured[d] {
			w.measure(i)
		}
	}
}

// step plans once, checks that every new replica fits and crowds nothing, and reports whether anything changed.
func (w *diskWorld) step(chance float64) bool {
	w.t.Helper()
	w.work(chance)
	facts := Facts{Arrived: map[cluster.GroupID]bool{}}
	for i, n := range w.Nodes {
		facts.Nodes = append(facts.Nodes, NodeFacts{Up: n.ID != w.dead, Overdue: n.ID == w.dead, DiskFull: w.free(w.disks[i], false) < w.disks[i].size/10})
		if !w.blind {
			facts.Nodes[i].Disk = w.heard[i]
		}
	}
	for g, move := range w.Moves {
		if !slices.ContainsFunc(move.Joining, func(id cluster.NodeID) bool { return !w.files[id-1][g] }) {
			facts.Arrived[g] = true
		}
	}
	before := w.Layout
	w.Layout = Next(before, facts)
	for _, g := range w.AllGroups() {
		for _, id := range cluster.Without(w.Wanted(g), before.Holders(g)...) {
			w.copies++
			if d := w.disks[id-1]; !w.blind && w.free(d, true) < d.size/10 {
				w.t.Fatalf("group %d is sent to node %d, and leaves %d of %d bytes", g, id, w.free(d, true), d.size)
			}
			if !slices.Contains(before.Wanted(g), w.dead) && w.Crowding(w.Wanted(g)) > w.Crowding(before.Wanted(g)) {
				w.t.Fatalf("group %d goes from %v to the more crowded %v", g, before.Wanted(g), w.Wanted(g))
			}
		}
	}
	return w.Layout != before
}

// settle plans until nothing changes, and returns how many copies that took.
func (w *diskWorld) settle() int {
	w.t.Helper()
	w.copies = 0
	w.measureAll()
	for steps := 0; w.step(0.4) || len(w.Moves) > 0 || w.step(1); steps++ {
		if steps > 2000 {
			w.t.Fatal("the plans do not come to an end")
		}
	}
	return w.copies
}

func (w *diskWorld) grow(percent int64) {
	for g, size := range w.sizes {
		w.sizes[g] += size * percent / 100
	}
}

func (w *diskWorld) anyFull() bool {
	return slices.ContainsFunc(w.disks, func(d *filesystem) bool { return w.free(d, false) < d.size/10 })
}

func forSeeds(t *testing.T, seeds uint64, test func(t *testing.T, seed uint64, rng *rand.Rand)) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(t, seed, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func TestPlansForAnyDisksEndAndNoiseUndoesNone(t *testing.T) {
	forSeeds(t, 100, func(t *testing.T, seed uint64, rng *rand.Rand) {
		var disks []*filesystem
		next := func() *filesystem {
			if len(disks) > 0 && rng.IntN(5) == 0 {
				return disks[rng.IntN(len(disks))]
			}
			return &filesystem{size: 1e6 << rng.IntN(4)}
		}
		for range 3 + rng.IntN(5) {
			disks = append(disks, next())
		}
		zones := 1 + rng.IntN(4)
		w := newDiskWorld(t, seed, zones, 1+rng.IntN(12), 0, disks...)
		for range 10 {
			switch d := w.disks[rng.IntN(len(w.disks))]; rng.IntN(5) {
			case 0:
				w.add(rng.IntN(zones), next())
			case 1:
				d.foreign = rng.Int64N(d.size / 2)
			case 2:
				w.dead = cluster.NodeID(rng.IntN(len(w.Nodes)))
			default:
				for _, g := range w.AllGroups() {
					w.sizes[g] += rng.Int64N(1e5)
				}
			}
			w.settle()
		}
		// Noise may tip a disk over a threshold, but no layout may come twice.
		seen := map[string]bool{fmt.Sprint(w.files): true}
		for range 10 {
			noise := map[*filesystem]int64{}
			for _, d := range w.disks {
				noise[d] = rng.Int64N(d.size / 50)
			}
			for d, bytes := range noise {
				d.foreign += bytes
			}
			if w.settle() > 0 && seen[fmt.Sprint(w.files)] {
				t.Fatalf("the groups are back on %v", w.Groups)
			}
			seen[fmt.Sprint(w.files)] = true
			for d, bytes := range noise {
				d.foreign -= bytes
			}
		}
	})
}

func TestUnequalDisksFillTogether(t *testing.T) {
	forSeeds(t, 20, func(t *testing.T, seed uint64, rng *rand.Rand) {
		small, large := int64(1e6), 2e6+rng.Int64N(8e6)
		const groups = 24
		usedWhenFull := func(blind bool) (share float64, copies int) {
			w := newDiskWorld(t, seed, 3, groups, 1e4, ownDisks(small, small, small, large, large, large)...)
			for w.blind = blind; !w.anyFull(); w.grow(3) {
				copies += w.settle()
			}
			return float64(groups*w.sizes[0]) / float64(small+large), copies
		}
		byCount, _ := usedWhenFull(true)
		byBytes, copies := usedWhenFull(false)
		t.Logf("with disks %.1f times as large, the first is full at %.2f by count, and at %.2f by bytes after %d copies", float64(large)/float64(small), byCount, byBytes, copies)
		if byBytes < 0.75 || copies > 3*groups/2 {
			t.Error("room is wasted, or more replicas have moved than the small disks had")
		}
	})
}

func TestEqualDisksMoveNothingAsTheyFill(t *testing.T) {
	forSeeds(t, 30, func(t *testing.T, seed uint64, rng *rand.Rand) {
		nodes := 3 + rng.IntN(10)
		w := newDiskWorld(t, seed, nodes, 1+rng.IntN(4*nodes), 2e4, ownDisks(slices.Repeat([]int64{1e6}, nodes)...)...)
		for _, g := range w.AllGroups() {
			w.sizes[g] += rng.Int64N(1e3)
		}
		for w.settle(); !w.anyFull(); w.grow(5) {
			if w.settle() > 0 {
				t.Fatalf("groups of about %d bytes have moved", w.sizes[0])
			}
		}
	})
}

func TestNodesOnOneFilesystemArePlacedByCountAlone(t *testing.T) {
	forSeeds(t, 30, func(t *testing.T, seed uint64, rng *rand.Rand) {
		nodes, groups := 3+rng.IntN(4), 1+rng.IntN(12)
		d := &filesystem{size: 1e6}
		var worlds []*diskWorld
		for _, blind := range []bool{true, false} {
			w := newDiskWorld(t, seed, 3, groups, 1e3, slices.Repeat([]*filesystem{d}, nodes)...)
			w.blind, worlds = blind, append(worlds, w)
		}
		for round := range 3 {
			d.foreign = 8e5 // fuller than highFill, with room for copies
			for _, w := range worlds {
				w.add(round, d)
				w.settle()
			}
			if !slices.EqualFunc(worlds[0].files, worlds[1].files, maps.Equal) {
				t.Fatalf("the groups are on %v, and by count on %v", worlds[1].Groups, worlds[0].Groups)
			}
			w := worlds[1]
			for range 50 { // each node has seen another moment
				d.foreign = rng.Int64N(d.size)
				if w.measure(rng.IntN(len(w.Nodes))); w.step(0) && len(w.Moves) > 0 {
					t.Fatalf("another program's files have caused the moves %v", w.Moves)
				}
			}
			for range 50 {
				worlds[0].step(0) // so that both worlds draw the same chances
			}
		}
	})
}

func TestARepairGoesWhereThereIsRoomOrWaits(t *testing.T) {
	for size, copies := range map[int64]int{1e5: 0, 1e6: 1} {
		w := newDiskWorld(t, 1, 3, 1, 1e5, ownDisks(1e6, 1e6, 1e6)...)
		w.add(0, &filesystem{size: 1.1e5})
		w.add(0, &filesystem{size: size})
		if w.dead = 1; w.settle() != copies || w.files[4][0] != (copies == 1) {
			t.Errorf("with a disk of %d bytes, the group is on %v", size, w.Wanted(0))
		}
	}
}

func TestASpentFollowerIsReplacedOnAnyDiskThatFits(t *testing.T) {
	for foreign, copies := range map[int64]int{8e4: 0, 12e4: 1} {
		w := newDiskWorld(t, 1, 3, 1, 85e4, ownDisks(1e6, 1e6, 1e6)...)
		w.add(0, &filesystem{size: 1e6})
		if w.disks[0].foreign = foreign; w.settle() != copies {
			t.Errorf("with %d bytes free, the group is on %v", 15e4-foreign, w.Wanted(0))
		}
	}
}
