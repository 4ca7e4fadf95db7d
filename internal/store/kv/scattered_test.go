package kv

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestScatteredRowsBehaveAsOthersDo(t *testing.T) { compareWithTree(t, false) }

func TestLoggedRowsAreListedAsOthersAre(t *testing.T) { compareWithTree(t, true) }

func compareWithTree(t *testing.T, logged bool) {
	write, count := (*Layer).Scatter, 20_000
	if logged {
		write, count = (*Layer).Log, 60_000 // the last have no drop, and so fill the longest run
	}
	db, err := Open(vfs.NewMem(), "rows", Options{Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	list := func(l *Layer, prefix, from string) (rows []string) {
		c, err := db.NewCursor(0, l)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		for range 2 {
			for ok := c.SeekWithin(prefix, prefix+from); ok && strings.HasPrefix(c.Key, prefix); ok = c.Next() {
				rows = append(rows, c.Key+"="+c.Value)
			}
			prefix = ""
		}
		return rows
	}
	r, got, want := rand.New(rand.NewPCG(1, 2)), NewLayer(), NewLayer()
	gotBefore, wantBefore := got.Clone(), want.Clone()
	for n := range count {
		prefix, rest := string("asssz"[r.IntN(5)]), fmt.Sprint(r.IntN(900))
		if want.Set(prefix+rest, fmt.Sprint(n)); prefix == "s" {
			write(got, prefix+rest, fmt.Sprint(n))
		} else {
			got.Set(prefix+rest, fmt.Sprint(n))
		}
		if r.IntN(3000) == 0 && n < 20_000 {
			got.DropBelow(prefix+rest, len(prefix))
			want.DropBelow(prefix+rest, len(prefix))
		}
		key := fmt.Sprint(prefix, r.IntN(1000))
		if a, b := fmt.Sprint(got.Get(key)), fmt.Sprint(want.Get(key)); a != b && !logged {
			t.Fatalf("%s is %s, want %s", key, a, b)
		}
		if n%200 == 0 {
			if !slices.Equal(list(gotBefore, prefix, rest), list(wantBefore, prefix, rest)) {
				t.Fatalf("a clone lists other rows from %s%s", prefix, rest)
			}
			gotBefore, wantBefore = got.Clone(), want.Clone()
		}
	}
	if !maps.Equal(maps.Collect(got.all(func() {})), maps.Collect(want.all(func() {}))) {
		t.Fatal("the DB would get other rows")
	}
}
