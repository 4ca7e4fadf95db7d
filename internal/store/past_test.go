package store

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/packed"
)

// checkExported reads every value as an export does, and returns how many came packed and how many bytes were gathered.
func checkExported(t testing.TB, g *Group, m model) (packedValues, gathered int) {
	t.Helper()
	past := g.Past()
	defer past.Release()
	var unpacker packed.Unpacker
	for changes := range slices.Chunk(m.changes, 50) {
		var versions []hlc.Timestamp
		for _, c := range changes {
			versions = append(versions, c.Version)
		}
		gathered += past.Gather(versions, gathered%2 == 0)
		for _, c := range changes {
			got := must(past.Value(c.Version))(t)
			if value := must(past.Packed(OnHeap, c.Version))(t); value != nil && slices.Equal(got, c.value) {
				got, packedValues = must(unpacker.Unpack(value))(t), packedValues+1
			}
			if !slices.Equal(got, c.value) {
				t.Fatalf("an export has %q at %v, want %q", got, c.Version, c.value)
			}
		}
	}
	return packedValues, gathered
}

func TestAnExportGathersItsValuesAndLeavesThemPacked(t *testing.T) {
	t.Parallel()
	g, log := newDice(1).lead(t, newDisk(t), 60)
	check(t, g.store.Checkpoint())
	if values, gathered := checkExported(t, g, log.last().after); values == 0 || gathered == 0 {
		t.Errorf("%d values came packed, and %d bytes were gathered", values, gathered)
	}
}
