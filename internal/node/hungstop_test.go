package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStopEndsThoughNothingNoticesItsHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		stop()
		err := unlessStopHangs(ctx, func() bool { return false }, func() error { time.Sleep(time.Hour); return nil })
		if !errors.Is(err, errHungStop) {
			t.Errorf("the stop waited for the disk, and gave %v", err)
		}
		time.Sleep(time.Hour)
	})
}
