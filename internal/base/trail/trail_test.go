package trail

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnIDFollowsOnlyASoundTraceparent(t *testing.T) {
	const trace = "0af7651916cd43dd8448eb211c80319c"
	for header, follows := range map[string]bool{
		"00-" + trace + "-b7ad6b7169203331-01":                   true,
		"01-" + trace + "-b7ad6b7169203331-01-more":              true,
		"ff-" + trace + "-b7ad6b7169203331-01":                   false,
		"00-" + trace + "-0000000000000000-01":                   false,
		"00-" + trace + "-b7ad6b7169203331-01-more":              false,
		"00-" + trace + "-b7ad6b7169203331":                      false,
		"00-" + strings.ToUpper(trace) + "-b7ad6b7169203331-01":  false,
		"00-" + strings.Repeat("0", 32) + "-b7ad6b7169203331-01": false,
		"00-" + trace[:30] + "\r\n" + "-b7ad6b7169203331-01":     false,
	} {
		first, second := NewID([]string{header}), NewID([]string{header})
		if len(first) != 32 || (first == trace) != follows || (first == second) != follows {
			t.Errorf("%q gives %s and %s", header, first, second)
		}
	}
}

func TestATrailShowsTheLongestWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trail := Begin(t.Context(), "id", 7)
		ctx, cancel := context.WithCancel(trail)
		defer cancel()
		note := func(what string, took time.Duration) { Note(ctx, time.Now().Add(-took), func() string { return what }) }
		if note("nothing", Notable-1); trail.Waits() != "" {
			t.Error(trail.Waits())
		}
		for i := range 200 {
			note(fmt.Sprint("n", i), time.Duration(100+i)*time.Millisecond)
		}
		note("n198", time.Second)
		if got := trail.ID() + ": " + trail.Waits(); got != "id-7: 1.298s for n198, 2 times; 299ms for n199; 297ms for n197; 296ms for n196" {
			t.Error(got)
		}
	})
}

// BenchmarkAQuickRequest is all that one with a single attempt pays.
func BenchmarkAQuickRequest(b *testing.B) {
	for b.Loop() {
		Note(Begin(b.Context(), NewID(nil), 0), time.Now(), func() string { return "" })
	}
}
