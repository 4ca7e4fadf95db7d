package trace

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// someRuns returns so many encoded runs of up to so many mentions, each with a hash that follows from its version.
func someRuns(runs, most int) (encoded [][]byte, all []hlc.Timestamp) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range runs {
		var m mentions
		var version hlc.Timestamp
		for range rng.IntN(most + 1) {
			version += hlc.Timestamp(rng.IntN(1 << rng.IntN(24)))
			m.add(version, scatter(version))
		}
		all = append(all, m.versions...)
		encoded = append(encoded, m.take(m.len()))
	}
	slices.Sort(all)
	return encoded, all
}

func TestMergedMentionsComeInOrderWithTheirHashes(t *testing.T) {
	runs, want := someRuns(40, 30)
	for cut := range uint32(hashBytes + 1) {
		var whole, short merger
		for _, run := range runs {
			whole.add(run, 0)
		}
		for left := len(want); left > 0; left -= 100 {
			short.add(whole.take(min(left, 100), cut, func() {}), cut)
		}
		var got mentions
		if short.fill(&got, plenty, func() {}); !slices.Equal(got.versions, want) || whole.more() || short.err != nil {
			t.Fatalf("with a cut of %d, got %v: %v", cut, got.versions, short.err)
		}
		for i, version := range got.versions {
			if got.hashes[i] != scatter(version)>>(8*cut) {
				t.Fatalf("with a cut of %d, %d has the hash %x", cut, version, got.hashes[i])
			}
		}
	}
}

func TestAMergeReportsARunThatEndsEarly(t *testing.T) {
	run := appendMention(appendMention(nil, 5, 1, 0), 5, 2, 0)
	for _, length := range []int{1, len(run) - 1} {
		var m merger
		m.add(run[:length], 0)
		if m.fill(&mentions{}, plenty, func() {}); !errors.Is(m.err, errMalformed) {
			t.Errorf("%d bytes gave %v", length, m.err)
		}
	}
}

func BenchmarkMerge(b *testing.B) {
	runs, all := someRuns(144, 10_000)
	for b.Loop() {
		var m merger
		for _, run := range runs {
			m.add(run, 0)
		}
		m.take(len(all), usualHashCut, func() {})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(all)), "ns/mention")
}

func TestTheLogIsCheckedForEachMentionOfSeveralRanges(t *testing.T) {
	const groups, versions = 5, 2 * checkedTogether
	// Three keys share each version, so that some lie on both sides of a range's end.
	n, named := news{byGroup: map[cluster.GroupID][][]byte{}, pace: func() {}}, make([]mentions, groups)
	var all mentions
	for i := range uint64(3 * versions) {
		named[i%groups].add(hlc.Timestamp(2+i/3*2), i)
		all.add(hlc.Timestamp(2+i/3*2), i)
	}
	for g := range named {
		for named[g].len() > 0 {
			n.byGroup[cluster.GroupID(g)] = append(n.byGroup[cluster.GroupID(g)], named[g].take(5000))
		}
	}
	if !n.hasAll(all) {
		t.Error("the log lacks some of its own mentions")
	}
	for _, i := range []int{0, checkedTogether - 1, checkedTogether, checkedTogether + 2, all.len() - 1} {
		all.hashes[i] = ^uint64(i)
		if n.hasAll(all) {
			t.Errorf("the log has mention %d with another hash", i)
		}
		all.hashes[i] = uint64(i)
	}
	if all.add(2*versions+1, 0); n.hasAll(all) {
		t.Error("the log has a version past its last")
	}
}
