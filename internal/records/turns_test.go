package records

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// queue has n editors wait for a key, in order. Each channel gets a ticket, or is closed.
func queue(ctx context.Context, ts *turns, n int) (editors []chan ticket) {
	for range n {
		granted := make(chan ticket, 1)
		go func() {
			defer close(granted)
			if t, err := ts.take(ctx, "k", editor{}); err == nil {
				granted <- t
			}
		}()
		synctest.Wait()
		editors = append(editors, granted)
	}
	return editors
}

func TestTurnsGoInOrderAndOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ts turns
		editors, began := queue(t.Context(), &ts, 4), time.Now()
		if _, free := ts.tryTake("k"); free {
			t.Error("a turn that is held was given out")
		}
		ts.end("k", <-editors[0])
		slow, third := <-editors[1], <-editors[2]
		if waited := time.Since(began); waited != turnTime {
			t.Errorf("an editor that never ends its turn held up the next for %v", waited)
		}
		ts.end("k", slow)
		if synctest.Wait(); len(editors[3]) > 0 {
			t.Error("a late editor ended another's turn")
		}
		ts.end("k", third)
		<-editors[3]
		time.Sleep(turnTime)
		if synctest.Wait(); len(ts.lines) > 0 {
			t.Error("a key is remembered with nobody in line")
		}
	})
}

func TestATurnLastsAsAskedAndAPlainOneEndsAtAnyWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ts turns
		began := time.Now()
		_, _ = ts.take(t.Context(), "k", editor{lasts: time.Hour})
		if !ts.noteWrite("k") || ts.noteWrite("other") {
			t.Error("only a write to the key is out of turn")
		}
		_, _ = ts.take(t.Context(), "k", editor{lasts: time.Second, plain: true})
		if outOfTurn := ts.noteWrite("k"); !outOfTurn || time.Since(began) != longestTurn || ts.held.Load() != 0 {
			t.Errorf("after %v, %d turns are held, and the write was out of turn: %v", time.Since(began), ts.held.Load(), outOfTurn)
		}
	})
}

func TestALineIsBoundedAndLosesThoseWhoLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ts turns
		ctx, leave := context.WithCancel(t.Context())
		holder, _ := ts.tryTake("k")
		queue(ctx, &ts, maxWaiting-1)
		last, began := queue(t.Context(), &ts, 1)[0], time.Now()
		if _, err := ts.take(ctx, "k", editor{}); recantpb.CodeOf(err) != recantpb.Code_CODE_OVERLOADED {
			t.Errorf("joining a full line gave %v", err)
		}
		leave()
		ts.end("k", holder)
		if _, granted := <-last; !granted || time.Since(began) > 0 {
			t.Errorf("those who left held up the line for %v", time.Since(began))
		}
	})
}
