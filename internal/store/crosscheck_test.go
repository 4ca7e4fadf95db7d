package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// rewriteRows changes a group's stored rows, with good checksums. An empty value deletes its row.
func rewriteRows(t *testing.T, g *Group, edit func(key, value string) string) {
	rows, batch := must(g.cursor())(t), must(g.store.db.NewBatch())(t)
	for ok := rows.Seek(stateKey); ok; ok = rows.Next() {
		if value := edit(rows.Key, rows.Value); value != "" {
			check(t, batch.Set(g.space(), rows.Key, value))
		}
	}
	check(t, rows.Err())
	rows.Close()
	check(t, errors.Join(batch.Finish(), batch.Replace(g.space()), batch.Close()))
}

func TestRowsThatDisagreeWithHistoryAreDamage(t *testing.T) {
	for name, c := range map[string]struct {
		prefix string
		wrong  func(value string, last hlc.Timestamp) string
	}{
		"a missing index row": {indexPrefix, func(string, hlc.Timestamp) string { return "" }},
		"a missing head":      {headPrefix, func(string, hlc.Timestamp) string { return "" }},
		"an older head":       {headPrefix, func(value string, _ hlc.Timestamp) string { return versionText(versionOf(value) - 1) }},
		"another key's head":  {headPrefix, func(_ string, last hlc.Timestamp) string { return versionText(last) }},
	} {
		t.Run(name, func(t *testing.T) {
			g, h := newDice(1).lead(t, newDisk(t), 40)
			check(t, g.Scrub(noStep))
			changes, altered := h.last().after.changes, false
			rewriteRows(t, g, func(key, value string) string {
				if !altered && strings.HasPrefix(key, c.prefix) {
					wrong := c.wrong(value, changes[len(changes)-1].Version)
					altered = wrong != value
					return wrong
				}
				return value
			})
			if err := g.Scrub(noStep); !errors.Is(err, ErrDamaged) || !g.Damaged() {
				t.Errorf("the scrub gave %v", err)
			}
		})
	}
}

// A turn ends only at a step, and one block has hundreds of changes.
func TestComparingRowsTakesAStepForEachChange(t *testing.T) {
	g, h := newDice(1).lead(t, newDisk(t), 40)
	steps := 0
	check(t, g.checkDerived(Range{UpTo: hlc.Max}, func() error { steps++; return nil }, func(hlc.Timestamp) error { return nil }))
	if changes := len(h.last().after.changes); steps < changes {
		t.Errorf("%d changes took %d steps", changes, steps)
	}
}

func TestAMissingIndexRowForArchivedHistoryIsDamage(t *testing.T) {
	for _, packed := range []bool{false, true} {
		a := newArchived(t, 1)
		a.grow(400)
		m := a.open(newDisk(t))
		a.prepare(m, a.log.last().stamp)
		check(t, m.work.Evict(m.Floor()))
		if packed {
			a.shrink(m)
		}
		old, altered := Range{UpTo: m.EvictedUpTo()}, false
		check(t, m.CheckStored(old, noStep))
		rewriteRows(t, m.Group, func(key, value string) string {
			if !altered && strings.HasPrefix(key, indexPrefix) && blockOfRow(key) <= old.UpTo && isPacked(key, value) == packed {
				altered = true
				return ""
			}
			return value
		})
		if err := m.CheckStored(old, noStep); !altered || !errors.Is(err, ErrDamaged) {
			t.Errorf("packed: %v, altered: %v, and the check gave %v", packed, altered, err)
		}
	}
}
