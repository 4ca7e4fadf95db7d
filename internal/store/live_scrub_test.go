package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/live"
)

// scattered edits keys in no order, so that no read of one key's history serves another's.
type scattered struct {
	dice
	writer *Writer
	values [][]byte
}

func (d dice) scatter(t *testing.T, g *Group, keys, valueBytes int) *scattered {
	s := &scattered{d, g.NewWriter(), nil}
	s.writer.Begin(1)
	for k := range keys {
		s.values = append(s.values, d.text(valueBytes))
		check(t, s.writer.Append(&change.Change{Key: fmt.Sprint("k", k), Op: change.Put}, Content{Value: s.values[k]}))
	}
	flush(t, s.writer)
	return s
}

// run makes some durable changes, and returns their end.
func (s *scattered) run(t *testing.T, changes int) hlc.Timestamp {
	s.writer.Begin(1)
	for range changes {
		k := s.IntN(len(s.values))
		content := s.edit(s.values[k])
		check(t, s.writer.Append(&change.Change{Key: fmt.Sprint("k", k), Op: change.Patch, Actor: "a"}, content))
		s.values[k] = content.Value
	}
	flush(t, s.writer)
	check(t, s.writer.group.store.Checkpoint())
	return s.writer.group.Applied().Stamp
}

func TestTheScrubFindsAnyWrongByteOfAKit(t *testing.T) {
	t.Parallel()
	noClaimsFile := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, claimsFile) && op.Kind == errorfs.OpFileWrite {
			return errorfs.ErrInjected
		}
		return nil
	})
	for name, fs := range map[string]vfs.FS{"in order": newDisk(t), "with no file": errorfs.Wrap(newDisk(t), noClaimsFile)} {
		g := openStore(t, fs, untended).Group(testGroups[0])
		s := newDice(11).scatter(t, g, 8, 600)
		check(t, g.RaiseFloor(s.run(t, 8*20), noStep))
		s.run(t, 8*10)
		// This kit has records and skip pointers from both sides of the floor, and skip pointers with no record.
		r := g.borrowReader()
		heads := must(g.storedHeads(noStep))(t)
		head := slices.MaxFunc(heads, func(a, b hlc.Timestamp) int {
			return int(must(r.revision(a))(t).ordinal%32) - int(must(r.revision(b))(t).ordinal%32)
		})
		right := must(r.appendKit(nil, head, anyCopy))(t)
		isBad := func(kit []byte) bool {
			part := must(g.live.files.Build(g.Floor(), false))(t)
			check(t, errors.Join(part.Add(head, kit), part.Finish(head, g.proof), g.scrubLive(noStep)))
			return slices.ContainsFunc(g.live.files.Parts(), func(p live.Part) bool { return p.Bad })
		}
		same(t, name+": the right kit is bad", isBad(right), false)
		for i := range right {
			forged := slices.Clone(right)
			if forged[i] ^= 1 << (i % 8); !isBad(forged) || !isBad(right[:i]) {
				t.Fatalf("%s: a kit that is altered or cut at byte %d of %d passes", name, i, len(right))
			}
		}
	}
}

func TestUpkeepReadsLittleForAChange(t *testing.T) {
	t.Parallel()
	const keys, changes = 2000, 200
	d, fs := newDice(12), watch(newDisk(t))
	// Blocks are small, so that they are seldom shared.
	opts := Options{CacheBytes: 16 << 20, MemoryBytes: 1, BlockBytes: 256, SettleTime: -1}
	g := openStore(t, fs, opts).Group(testGroups[0])
	s := d.scatter(t, g, keys, 600)
	from, to := s.run(t, 7*keys), s.run(t, changes)
	s.run(t, 15*keys)
	check(t, g.RaiseFloor(from, noStep))
	sweepUpTo(t, g, hlc.Max, 0)
	s.run(t, changes)
	check(t, g.store.Close())

	readsOf := func(work func()) int64 {
		g = openStore(t, fs, opts).Group(testGroups[0]) // a follower, with empty caches
		before := fs.reads.Load()
		work()
		same(t, "the indexes that stay in memory", g.live.files.IndexBytes(), 0)
		check(t, g.store.Close())
		return fs.reads.Load() - before
	}
	// A real disk reads these ahead, but this one counts each block.
	scan := readsOf(func() {
		for _, err := range g.Skim(Range{to, hlc.Max}) {
			check(t, err)
		}
	})
	for _, work := range []struct {
		name string
		most int64
		do   func()
	}{
		{"a sweep", 2 * changes, func() { sweepUpTo(t, g, hlc.Max, 0) }},
		{"a raise", scan + 2*changes, func() { check(t, g.RaiseFloor(to, noStep)) }},
		{"a scrub", keys / 4, func() { check(t, g.scrubLive(noStep)) }},
	} {
		if reads := readsOf(work.do); reads > work.most {
			t.Errorf("%s took %d reads, where %d should do", work.name, reads, work.most)
		}
	}
}
