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
