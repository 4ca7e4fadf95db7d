package fanout

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/recantpb"
)

// madeUpList is a Source. With rng, a fetch may fail, meet a split, or stop short.
type madeUpList struct {
	keys []string
	// place returns a number by which the nth key is dealt to a group.
	place func(n int) int
	rng   *rand.Rand
	takes time.Duration

	mu            sync.Mutex
	byGroup       map[cluster.GroupID][]string
	groups        []cluster.GroupID
	fetches, sent int
}

func listOf(rows, keyBytes, groups int, place func(n int) int) *madeUpList {
	l := &madeUpList{place: place}
	for i := range rows {
		l.keys = append(l.keys, fmt.Sprintf("%06d%s", i, strings.Repeat("x", keyBytes)))
	}
	l.regroup(groups)
	return l
}

func evenly(n int) int { return int(uint32(n) * 2654435761 >> 8) }

func (l *madeUpList) regroup(groups int) {
	l.groups, l.byGroup = nil, map[cluster.GroupID][]string{}
	for i := range groups {
		l.groups = append(l.groups, cluster.GroupID(groups*groups+i))
	}
	for n, key := range l.keys {
		g := l.groups[l.place(n)%groups]
		l.byGroup[g] = append(l.byGroup[g], key)
	}
}

func (l *madeUpList) Groups() []cluster.GroupID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.groups
}

var errFetch = errors.New("a group is down")

func (l *madeUpList) Fetch(ctx context.Context, wants map[cluster.GroupID]Want) (map[cluster.GroupID]Stretch, error) {
	if l.takes > 0 && !wait.Sleep(ctx, l.takes) {
		return nil, ctx.Err()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.fetches++; l.rng != nil && l.rng.IntN(9) == 0 {
		return nil, errFetch
	} else if l.rng != nil && l.rng.IntN(9) == 0 {
		l.regroup(len(l.groups) + 1)
	}
	stretches := map[cluster.GroupID]Stretch{}
	for g, want := range wants {
		if !slices.Contains(l.groups, g) {
			return nil, route.ErrDivided
		}
		if l.rng != nil && l.rng.IntN(4) == 0 {
			want.Limit = l.rng.Uint32N(want.Limit)
		}
		s, room := Stretch{}, FetchBytes/len(l.groups)
		first, _ := slices.BinarySearch(l.byGroup[g], want.From)
		for _, key := range l.byGroup[g][first:] {
			if len(s.Rows) == int(want.Limit) || room < 0 {
				s.Next = key
				break
			}
			row, _ := (&recantpb.Conflict{Key: key, Kind: recantpb.ConflictKind_CONFLICT_KIND_EDITED}).MarshalVT()
			s.Rows, room, l.sent = append(s.Rows, row), room-len(row), l.sent+1
		}
		stretches[g] = s
	}
	return stretches, nil
}

func (*madeUpList) Decode(encoded [][]byte, rows []*recantpb.Conflict) error {
	for i, row := range encoded {
		rows[i] = &recantpb.Conflict{}
		if err := rows[i].UnmarshalVT(row); err != nil {
			return err
		}
	}
	return nil
}

// whole is the list as a Fetch.
func (l *madeUpList) whole(from string, limit uint32) (rows []*recantpb.Conflict, next string, _ error) {
	first, _ := slices.BinarySearch(l.keys, from)
	for _, key := range l.keys[first:] {
		if len(rows) == int(limit) {
			return rows, key, nil
		}
		rows = append(rows, &recantpb.Conflict{Key: key, Kind: recantpb.ConflictKind_CONFLICT_KIND_EDITED})
	}
	return rows, "", nil
}

func TestMergedPagesAreTheListsOwn(t *testing.T) {
	for seed := range uint64(24) {
		l := listOf(12_000, []int{0, 1000}[seed%2], 1+int(seed%7), []func(int) int{evenly, func(n int) int { return n / 5000 }, func(int) int { return 0 }}[seed%3])
		l.rng = rand.New(rand.NewPCG(seed, 0))
		rng, m := rand.New(rand.NewPCG(seed, 1)), NewMerge(t.Context(), l, "")
		for from, read := "", 0; read < len(l.keys); {
			limit := []uint32{1, 10, 1000, 5000}[rng.IntN(4)]
			page, next, err := m.Page(t.Context(), limit)
			if errors.Is(err, errFetch) {
				m.Close()
				m = NewMerge(t.Context(), l, from)
				continue
			}
			want, wantNext, _ := FillPage(from, limit, l.whole)
			if next != wantNext || !slices.EqualFunc(page, want, func(a, b *recantpb.Conflict) bool { return a.Key == b.Key }) {
				t.Fatalf("seed %d, after %d rows: got %d rows up to %.6s, want %d up to %.6s: %v", seed, read, len(page), next, len(want), wantNext, err)
			}
			if rng.IntN(3) > 0 {
				m.ReadAhead(limit)
			}
			for _, row := range page {
				row.Key = "changed by the caller"
			}
			from, read = next, read+len(page)
		}
		m.Close()
	}
}

func TestALongListWaitsForFewFetches(t *testing.T) {
	for name, place := range map[string]func(int) int{"even": evenly, "uneven": func(n int) int { return evenly(n) % (1 + n%144) }} {
		synctest.Test(t, func(t *testing.T) {
			const pages, rows, pageTakes = 100, 1000, time.Second / 10
			l, began := listOf(pages*rows, 0, 144, place), time.Now()
			l.takes = time.Second
			m := NewMerge(t.Context(), l, "")
			defer m.Close()
			for page := range pages {
				call, end := context.WithCancel(t.Context())
				if got, _, err := m.Page(call, rows); len(got) != rows {
					t.Fatalf("%s: page %d has %d rows: %v", name, page, len(got), err)
				}
				if end(); page == 0 && l.sent > 6*rows {
					t.Errorf("%s: the first page fetched %d rows", name, l.sent)
				}
				m.ReadAhead(rows)
				time.Sleep(pageTakes)
			}
			if waited := time.Since(began) - pages*pageTakes; waited > 4*l.takes || l.sent != pages*rows {
				t.Errorf("%s: the caller waited %v, and %d fetches brought %d rows", name, waited, l.fetches, l.sent)
			}
		})
	}
}

func TestAListThatNobodyComesForIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shelf Shelf[*Merge[*recantpb.Conflict]]
		var lists []*Merge[*recantpb.Conflict]
		l := listOf(10, 0, 1, evenly)
		l.takes = time.Hour
		for i := range mostListsAhead + 1 {
			lists = append(lists, NewMerge(t.Context(), l, ""))
			lists[i].ReadAhead(1)
			shelf.Put(fmt.Sprint(i), lists[i])
		}
		taken, _ := shelf.Take("2")
		defer taken.Close()
		check := func(want ...bool) {
			t.Helper()
			synctest.Wait()
			for i, m := range lists {
				if m.preparing.ended() != want[i] {
					t.Errorf("list %d has stopped: %v", i, !want[i])
				}
			}
		}
		check(true, false, false, false, false)
		time.Sleep(keepAheadFor)
		check(true, true, false, true, true)
	})
}
