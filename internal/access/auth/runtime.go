package auth

import "time"

// Expiry goes by the agreed time, which most of the clocks can set back. The cluster's running time then keeps a token
// expired if its lifetime has truly passed, and spares one that only seemed so while the clocks were ahead.

// RunTimeAt returns what the running time will be at an expiry, in seconds, or zero if it is not counted.
func (s *Signer) RunTimeAt(expires time.Time) int64 {
	run := s.RunTime()
	if run == 0 {
		return 0
	}
	return max(int64(run.Seconds()+expires.Sub(s.now()).Seconds())+1, 1)
}

// HasRunOut reports whether the cluster has run until what RunTimeAt gave.
func (s *Signer) HasRunOut(untilRun int64) bool {
	return untilRun != 0 && int64(s.RunTime().Seconds()) >= untilRun
}

// checkExpiry names the clock that has ended a token, as the date may still be to come by the caller's.
func (s *Signer) checkExpiry(claims *Claims, now time.Time) error {
	var why string
	switch {
	case !now.Before(claims.Expires):
	case s.HasRunOut(claims.untilRun):
		why = ", by the cluster's running time: its clocks were set back, or were ahead as its nodes started; get a new one"
	case claims.providerKeys != nil && claims.providerKeys.hasExpired(claims.Expires):
		why = ", by the Date that the identity provider sends with its keys; if new tokens fail too, check that server's clock and the cluster's"
	default:
		return nil
	}
	return unauthenticatedf("the token expired at %s%s", claims.Expires.UTC().Format(time.RFC3339), why)
}
