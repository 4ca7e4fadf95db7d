package upkeep

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
)

// site is one group, with a keeper and a clock of its own.
type site struct {
	*testing.T
	Keeper
	store   *store.Store
	writer  *store.Writer
	rng     *rand.Rand
	now     hlc.Timestamp
	logged  bytes.Buffer
	changes []change.Change
}

var onN = fieldindex.Definition{Prefix: "r/", Field: "n", Since: 1}

func run(t *testing.T, test func(*site)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Second) // the budget's dispatcher ends
		s := &site{T: t, rng: rand.New(rand.NewPCG(1, 2)), now: hlc.FromTime(time.Now())}
		var err error
		s.store, err = store.Open(vfs.NewMem(), "store", []cluster.GroupID{0}, store.Options{CacheBytes: 1 << 20, Log: slog.New(slog.NewTextHandler(&s.logged, &slog.HandlerOptions{Level: slog.LevelWarn}))})
		s.must(err)
		defer func() { s.must(s.store.Close()) }()
		s.Keeper = Keeper{
			Ctx: t.Context(), Group: s.store.Group(0), Update: s.apply, Now: func() hlc.Timestamp { return s.now },
			Budget: budget.New(1),
		}
		s.writer = s.Group.NewWriter()
		test(s)
	})
}

func (s *site) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *site) apply(write func(*store.Writer) error) error {
	s.writer.Begin(s.now)
	if err := write(s.writer); err != nil {
		return err
	}
	fragment, _ := s.writer.Commit()
	return s.Group.Apply(s.Group.Applied().Index+1, 1, fragment)
}

func (s *site) follow(wanted ...fieldindex.Definition) {
	s.must(s.apply(func(w *store.Writer) error {
		next, emptied := w.Catalog().Following(fieldindex.Order{}, wanted, w.Tick())
		w.SetCatalog(next, emptied...)
		return nil
	}))
}

// change makes some changes of every kind to so many keys, about a second apart.
func (s *site) change(count, keys int) {
	for range count {
		if s.now = s.now.Add(time.Second); s.rng.IntN(100) == 0 {
			s.must(s.store.Checkpoint())
			s.writer = s.Group.NewWriter() // it has no value cached
		}
		c := change.Change{Key: fmt.Sprint("r/", s.rng.IntN(keys)), Op: change.Put}
		value := fmt.Appendf(nil, `{"n":%d,"note":"long enough for a delta to pay"}`, s.rng.IntN(6))
		s.must(s.apply(func(w *store.Writer) error {
			old, err := w.Record(c.Key, hlc.Max)
			s.must(err)
			switch kind := s.rng.IntN(6); {
			case kind == 0:
				c.Op, value = change.Delete, nil
			case kind <= 2 && len(s.changes) > 0:
				earlier := s.changes[s.rng.IntN(len(s.changes))]
				if c.Key, c.Op = earlier.Key, change.Resolve; kind == 1 {
					c.Op, c.Restores = change.Revert, earlier.Version
				}
				value, err = w.Value(earlier.Version)
				s.must(err)
			case kind == 3 && old.Value != nil:
				return w.AppendEdit(&c, jsondoc.Diff(nil, old.Value, value))
			}
			content := store.Content{Value: value}
			value = bytes.Clone(value)
			return w.Append(&c, content)
		}))
		if stored, err := s.Group.Value(c.Version); !bytes.Equal(stored, value) {
			s.Fatalf("%s was stored as %s: %v", value, stored, err)
		}
		s.changes = append(s.changes, c)
	}
}

func (s *site) candidates(moment hlc.Timestamp) (all []string, rowsRead int) {
	view, catalog, err := s.Group.IndexView()
	s.must(err)
	defer view.Close()
	x, most := catalog.Find(onN), []int{1, 3, 10_000}[s.rng.IntN(3)]
	if moment > s.now {
		most = 10_000
	}
	for rest := (fieldrange.Range{High: "\xff"}); rest.Low < rest.High; {
		var places []string
		places, rest, err = x.Candidates(view.IndexRows(x, func() error { rowsRead++; return nil }), rest, moment, most)
		s.must(err)
		all = append(all, places...)
	}
	return all, rowsRead
}

func (s *site) places(moment hlc.Timestamp) (places []string) {
	for key, err := range s.Group.Keys("", "") {
		s.must(err)
		record, err := s.Group.Record(key, moment)
		if s.must(err); record.Value != nil {
			places = append(places, fieldrange.SortKey(record.Value[5:6])+key)
		}
	}
	slices.Sort(places)
	return places
}

// requireWhole checks that the index has just the present, and at least the past.
func (s *site) requireWhole(moments int) {
	s.Helper()
	if got, _ := s.candidates(s.now.Add(time.Hour)); !slices.Equal(got, s.places(hlc.Max)) {
		s.Fatalf("the index has %d records, not %d", len(got), len(s.places(hlc.Max)))
	}
	for range moments {
		moment := s.changes[s.rng.IntN(len(s.changes))].Version - hlc.Timestamp(s.rng.IntN(2))
		got, _ := s.candidates(moment)
		want := s.places(moment)
		if got = slices.DeleteFunc(got, func(place string) bool { return !slices.Contains(want, place) }); !slices.Equal(got, want) {
			s.Fatalf("at %v the index has %q of %q", moment, got, want)
		}
	}
}

func TestThePastOutlastsFolding(t *testing.T) {
	slow.Test(t)
	run(t, func(s *site) {
		s.change(200, 12)
		s.follow(onN)
		for range 4 {
			s.change(200, 12)
			s.must(s.Work())
			s.requireWhole(40)
			s.now = s.now.Add(foldAfter - 5*time.Minute)
		}
		s.now = s.now.Add(foldAfter)
		s.must(s.Work())
		s.requireWhole(40)
		rows := 0
		for _, err := range s.Group.Rows(store.IndexTable(0), "", "") {
			s.must(err)
			rows++
		}
		if present, read := s.candidates(s.now + 1); read != len(present) || rows > 12*7 {
			t.Errorf("the index keeps %d rows, and reads %d for %d present records", rows, read, len(present))
		}
	})
}

func TestABuildGoesOnThroughWritesFailuresAndADeletion(t *testing.T) {
	run(t, func(s *site) {
		const keys = 3 * rowsPerStep
		s.change(keys, keys)
		s.follow(onN)
		steps := 0
		s.Update = func(write func(*store.Writer) error) error {
			if !s.Group.Catalog().Find(onN).Ready() {
				s.change(100, keys)
			}
			switch steps++; steps {
			case 1:
				s.follow()
				s.change(100, keys)
				s.follow(onN)
			case 3:
				return errors.New("lost")
			case 5:
				return errors.Join(s.apply(write), errors.New("applied unseen"))
			}
			return s.apply(write)
		}
		for s.Work() != nil {
			s.writer = s.Group.NewWriter()
		}
		s.now, s.Update = s.now.Add(2*foldAfter), s.apply
		s.must(s.Work())
		s.requireWhole(3)
		s.follow()
		for row, err := range s.Group.Rows(store.IndexTable(0), "", "") {
			t.Fatalf("a deleted index has left %q: %v", row.Key, err)
		}
	})
}

func TestTheScrubFindsAndAddsAMissingRow(t *testing.T) {
	run(t, func(s *site) {
		s.change(50, 30)
		s.follow(onN, fieldindex.Definition{Prefix: "r/", Field: "note", Since: s.now})
		s.must(s.Work())
		s.change(50, 12)
		s.now = s.now.Add(24 * time.Hour)
		s.must(s.Work())
		steps := 0 // the scrub takes one for each version that it reads
		meanwhile := func() error {
			if steps++; steps%40 == 1 {
				s.change(20, 12)
			}
			return s.sometimesChange()
		}
		if s.must(s.Group.Scrub(meanwhile)); s.logged.Len() > 0 {
			t.Fatalf("a sound index was reported: %s", &s.logged)
		}
		s.must(s.apply(func(w *store.Writer) error {
			w.SetIndexRow(w.Catalog().Find(onN), append(fieldindex.AppendCurrent(nil), s.places(hlc.Max)[0]...), nil)
			return nil
		}))
		if s.must(s.Group.ScrubOn(s.Ctx.Err, func() time.Duration { return 0 })); !strings.Contains(s.logged.String(), "records=1") {
			t.Errorf("the log has %q", &s.logged)
		}
		s.requireWhole(10)
	})
}
