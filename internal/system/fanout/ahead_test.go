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

	"github.com/harbor-mutual/recant/recantpb"
)

// madeUpList makes its rows afresh for each fetch. With rng, a fetch may fail, stop short, or give too many.
type madeUpList struct {
	keys    []string
	rng     *rand.Rand
	fetches int
	// mu is for fetches that are made ahead.
	mu sync.Mutex
}

func listOf(rows, keyBytes int) *madeUpList {
	l := &madeUpList{}
	for i := range rows {
		l.keys = append(l.keys, fmt.Sprintf("%06d%s", i, strings.Repeat("x", keyBytes)))
	}
	return l
}

var errFetch = errors.New("a group is down")

func (l *madeUpList) fetchIn(_ context.Context, from string, limit uint32) ([]*recantpb.Conflict, string, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.fetch(from, limit)
}

func (l *madeUpList) fetch(from string, limit uint32) (rows []*recantpb.Conflict, next string, _ error) {
	if l.fetches++; l.rng != nil {
		if l.rng.IntN(5) == 0 {
			return nil, "", errFetch
		}
		limit = l.rng.Uint32N(limit) * l.rng.Uint32N(3)
	}
	first, _ := slices.BinarySearch(l.keys, from)
	for _, key := range l.keys[first:] {
		if len(rows) == int(limit) {
			return rows, key, nil
		}
		rows = append(rows, &recantpb.Conflict{Key: key})
	}
	return rows, "", nil
}

func TestPagesThatWereReadAheadAreTheListsOwn(t *testing.T) {
	for seed := range uint64(12) {
		var ahead ReadAhead[*recantpb.Conflict]
		l := listOf(12_000, []int{0, 1000}[seed%2])
		l.rng = rand.New(rand.NewPCG(seed, 0))
		rng := rand.New(rand.NewPCG(seed, 1))
		for from, read := "", 0; read < len(l.keys); {
			limit := []uint32{10, leastRowsAhead, leastRowsAhead, 5000}[rng.IntN(4)]
			page, next, err := ahead.FillPage(t.Context(), "list", from, limit, l.fetchIn)
			if errors.Is(err, errFetch) {
				continue
			}
			want, wantNext, _ := FillPage(from, limit, (&madeUpList{keys: l.keys}).fetch)
			if next != wantNext || !slices.EqualFunc(page, want, func(a, b *recantpb.Conflict) bool { return a.Key == b.Key }) {
				t.Fatalf("seed %d, after %d rows: got %d rows up to %.6s, want %d up to %.6s", seed, read, len(page), next, len(want), wantNext)
			}
			for _, row := range page {
				row.Key = "changed by the caller"
			}
			if replyArrives := rng.IntN(6) > 0; replyArrives {
				from, read = next, read+len(page)
			}
		}
	}
}

func TestOnlyACallerWhoComesBackIsReadAheadFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ahead ReadAhead[*recantpb.Conflict]
		l, from := listOf(40*leastRowsAhead, 0), ""
		read := func(what, list string, pages, wantFetches int) {
			t.Helper()
			for l.fetches = 0; pages > 0; pages-- {
				_, from, _ = ahead.FillPage(t.Context(), list, from, leastRowsAhead, l.fetchIn)
				synctest.Wait()
			}
			if l.fetches != wantFetches {
				t.Errorf("%s: %d fetches, want %d", what, l.fetches, wantFetches)
			}
		}
		read("one page", "list", 1, 1)
		read("fourteen more, and the next eight ahead", "list", 14, 3)
		for i := range mostListsAhead + 1 {
			read("another list from the same key", fmt.Sprint(i), 1, 1)
		}
		if len(ahead.held) != mostListsAhead {
			t.Errorf("%d lists are held", len(ahead.held))
		}
		read("three pages, and the next eight ahead", "list", 3, 3)
		time.Sleep(keepAheadFor + time.Second)
		read("after a pause", "list", 1, 1)
	})
}

func TestTheNextPagesAreFetchedWhileTheCallerReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pages, fetchTakes, pageTakes = 50, time.Second, time.Second / 4
		var ahead ReadAhead[*recantpb.Conflict]
		l, from, began, ended := listOf(2*pages*leastRowsAhead, 0), "", time.Now(), make(chan error, 1)
		fetch := func(ctx context.Context, from string, limit uint32) ([]*recantpb.Conflict, string, error) {
			if from > l.keys[pages*leastRowsAhead] { // the caller will not come for these
				<-ctx.Done()
				ended <- ctx.Err()
			}
			time.Sleep(fetchTakes)
			return l.fetchIn(ctx, from, limit)
		}
		for range pages {
			call, end := context.WithCancel(t.Context())
			_, from, _ = ahead.FillPage(call, "list", from, leastRowsAhead, fetch)
			end()
			time.Sleep(pageTakes)
		}
		if took := time.Since(began); took != 2*fetchTakes+pages*pageTakes {
			t.Errorf("it took %v, so more than the first two pages waited", took)
		}
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Errorf("the fetch that nobody came for ended with %v", err)
		}
		time.Sleep(fetchTakes)
	})
}
