package rowfeed

import (
	"errors"
	"testing"
	"testing/synctest"
)

func all(string) bool { return true }

func TestAWaitEndsOnlyOnceEarlierRowsHaveBeenDealtWith(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Source
		s.Offer("before", nil)
		f := s.Open(func(key string) bool { return key != "unwanted" }, 1<<10)
		value := []byte("1")
		s.Offer("unwanted", nil)
		s.Offer("a", value)
		value[0] = '2'
		awaited := make(chan error, 1)
		go func() { awaited <- f.Await(t.Context()) }()
		rows, err := f.Take(t.Context(), func() { t.Error("it was level while a row waited") })
		if synctest.Wait(); err != nil || len(rows) != 1 || rows[0].Key != "a" || string(rows[0].Value) != "1" || len(awaited) > 0 {
			t.Fatalf("took %v, %v, and %d waits have ended", rows, err, len(awaited))
		}
		s.Offer("later", nil)
		if rows, err := f.Take(t.Context(), func() {}); err != nil || len(rows) != 1 {
			t.Fatalf("took %v, %v", rows, err)
		}
		if err := <-awaited; err != nil {
			t.Error(err)
		}
	})
}

func TestAFeedThatWouldMissARowBreaks(t *testing.T) {
	for want, spoil := range map[error]func(*Source, *Feed){
		ErrReplaced: func(s *Source, _ *Feed) { s.Replace() },
		ErrBehind:   func(s *Source, _ *Feed) { s.Offer("large", make([]byte, 1<<10)) },
		ErrClosed:   func(_ *Source, f *Feed) { f.Close() },
	} {
		synctest.Test(t, func(t *testing.T) {
			var s Source
			f := s.Open(all, 1<<10)
			s.Offer("a", nil)
			awaited := make(chan error)
			go func() { awaited <- f.Await(t.Context()) }()
			synctest.Wait()
			spoil(&s, f)
			_, err := f.Take(t.Context(), func() { t.Error("a broken feed was level") })
			if waited := <-awaited; !errors.Is(err, want) || !errors.Is(waited, want) {
				t.Errorf("got %v and %v, not %v", err, waited, want)
			}
		})
	}
}
