package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func brokenIf(broken bool, how string) error {
	if broken {
		return errors.New(how)
	}
	return nil
}

func TestTheOrdersThatOnlyAFencedDiskHasHoldOnceItIsBack(t *testing.T) {
	slow.Test(t)
	simulate(t, oneGroup(3), func(w *world) {
		s := &scenario{world: w}
		ann := s.issue("ann", time.Hour)
		fenced, _ := s.vouchWrongly(func() {
			s.mustRevoke(s.machines[0], "ann")
			answer(s, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job", Suspended: true})
		}, func() {})
		s.awaitKept(fenced)
		serving := s.except(fenced)[0]
		code := put(serving, &recantpb.Write{Key: "late", Value: []byte("1"), Actor: "job"})
		knownbug.Shows(s.t, "wrong-vouch-lifts-orders", brokenIf(code == recantpb.Code_CODE_UNSPECIFIED, "a suspended actor writes"))
		knownbug.Shows(s.t, "wrong-vouch-lifts-orders", brokenIf(served(serving.bearer(ann)) > 0, "a revoked token is served"))
	})
}
