package client

import (
	"testing"
	"time"
)

func TestNoRetryFollowsALongSuspension(t *testing.T) {
	c := &Client{ctx: t.Context(), config: Config{RetryFor: MaxRetryFor}}
	retry := c.newRetrier()
	if !retry.wait(t.Context()) {
		t.Fatal("there is no first retry")
	}
	retry.wallDeadline = retry.wallDeadline.Add(-10 * time.Minute) // only the wall clock has moved on
	if retry.wait(t.Context()) {
		t.Error("a call is sent again when the cluster may have forgotten it")
	}
}
