package console_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// keepWriting overwrites the keys in batches until stop is called, which returns the versions that were acknowledged.
func (s *site) keepWriting(t *testing.T, keys []string) (stop func() []string) {
	conn, done := s.Dial(), make(chan struct{})
	var versions []string
	var writer sync.WaitGroup
	writer.Go(func() {
		for round := 0; ; round++ {
			select {
			case <-done:
				return
			default:
			}
			var writes []client.Write
			for _, key := range keys {
				writes = append(writes, client.Write{Op: client.OpPut, Key: key, Value: fmt.Append(nil, round), Overwrite: true})
			}
			for _, result := range conn.Write(t.Context(), writes) {
				if result.Err != nil {
					t.Error(result.Err)
					return
				}
				versions = append(versions, result.Version.String())
			}
		}
	})
	stop = sync.OnceValue(func() []string {
		close(done)
		writer.Wait()
		return versions
	})
	t.Cleanup(func() { stop() })
	return stop
}

func TestUnderLoadWhileANodeFails(t *testing.T) {
	slow.Test(t)
	const conflicts = 3
	b, s := open(t)
	s.contested(conflicts)
	var busy []string
	for i := range 20 {
		busy = append(busy, fmt.Sprint("busy/", i))
	}
	s.create(busy...)
	created := call[struct{ Changes []struct{ Version string } }](s, "POST", "/v1/audit", object{"prefix": "busy/"}).Changes
	r := s.signInByRelay(b)
	id := s.rollBack(b, "bad")
	stop := s.keepWriting(t, busy)

	b.open("review?state=open&id=" + id)
	for i := range conflicts {
		b.see(policyKey(i) + " edited open")
		b.press("Keep…")
		r.pressTwice(b, "Keep")
		b.see("Resolved " + policyKey(i))
	}
	b.keys("ga")
	b.paste("key", strings.Join(busy, "\n"))
	b.keys(kb.Enter)
	b.see("The list has 20 keys", "Rows 1–50")
	moment := eval[string](b, "document.querySelector('.caption time').title.slice(-16)")
	s.Kill(2)
	b.press("Export…")
	_, rows := b.exportCSV()

	want := stop()
	for _, change := range created {
		want = append(want, change.Version)
	}
	acknowledged := len(want)
	want = slices.DeleteFunc(want, func(version string) bool { return version > moment })
	slices.Sort(want)
	var got []string
	for _, row := range rows {
		got = append(got, row[1])
	}
	t.Logf("%d writes, of which %d were up to the screen's moment", acknowledged, len(want))
	if !slices.Equal(got, want) {
		t.Errorf("the export has %d changes, which are not the %d that were acknowledged up to the screen's moment", len(got), len(want))
	}
	if resolves := call[struct{ Changes []object }](s, "POST", "/v1/audit", object{"rollback": id}).Changes; len(resolves) != conflicts {
		t.Errorf("%d resolves were written, want %d", len(resolves), conflicts)
	}
}
