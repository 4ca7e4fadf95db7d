package upkeep

import (
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
)

func (s *site) sometimesChange() error {
	if s.rng.IntN(4) == 0 {
		s.change(1, 12)
	}
	return nil
}

// setRows writes to the first slot.
func (s *site) setRows(rows ...fieldindex.Row) {
	s.must(s.apply(func(w *store.Writer) error {
		for _, row := range rows {
			w.SetIndexRow(&fieldindex.Index{}, []byte(row.Key), row.Value)
		}
		return nil
	}))
}

func (s *site) rows(prefix string) (all []fieldindex.Row) {
	for row, err := range s.Group.Rows(store.IndexTable(0), prefix, "") {
		s.must(err)
		all = append(all, fieldindex.Row(row))
	}
	return all
}

func TestAnotherIndexsRowsNameNoCandidate(t *testing.T) {
	run(t, func(s *site) {
		place := fieldrange.SortKey([]byte("3")) + "salary/ann"
		stale := []fieldindex.Row{new(fieldindex.Index).CurrentRow(place), fieldindex.DepartureRow(place, s.now.Add(48*time.Hour))}
		s.setRows(stale...)
		if s.follow(onN); len(s.rows("")) > 0 {
			t.Errorf("a new index begins with the rows %q", s.rows(""))
		}
		s.change(50, 12)
		s.must(s.Work())
		s.setRows(stale...)
		s.requireWhole(5)
	})
}

func TestAStaleDepartureIsNotFoldedOverALaterOne(t *testing.T) {
	run(t, func(s *site) {
		s.follow(onN)
		s.must(s.Work())
		s.change(30, 3)
		departures := s.rows("d")
		last := departures[len(departures)-1]
		s.now = s.now.Add(2 * foldAfter)
		s.must(s.Work())
		s.setRows(fieldindex.Row{Key: last.Key, Value: fieldindex.AppendMoment(nil, 2)})
		s.must(s.Work())
		s.requireWhole(200)
	})
}

func TestAReplicaMendsItsOwnRowsOfThePresentAndThePast(t *testing.T) {
	for name, mend := range map[string]func(s *site, step func() error) error{
		"scrub": func(s *site, step func() error) error { return s.Group.Scrub(step) },
		"verify": func(s *site, step func() error) error {
			return s.Group.MendLookups(store.Range{UpTo: s.Group.Applied().Stamp}, step)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(s *site) {
				s.change(40, 12)
				s.follow(onN)
				s.now = s.now.Add(2 * foldAfter)
				s.must(s.Work())
				s.change(40, 12)
				if s.must(mend(s, s.sometimesChange)); s.logged.Len() > 0 {
					t.Fatalf("a sound index was reported: %s", &s.logged)
				}
				for _, row := range s.rows("") {
					s.setRows(fieldindex.Row{Key: row.Key})
				}
				applied := s.Group.Applied()
				if s.must(mend(s, s.Ctx.Err)); !strings.Contains(s.logged.String(), "missing") || s.Group.Applied() != applied {
					t.Errorf("the log has %q, at %v", &s.logged, s.Group.Applied())
				}
				if s.requireWhole(60); len(s.places(hlc.Max)) == 0 {
					t.Error("no record exists")
				}
			})
		})
	}
}
