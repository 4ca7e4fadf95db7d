package auth

import (
	"testing"
	"time"
)

func TestAProvidersTokenWaitsForItsTime(t *testing.T) {
	s, idp := trusting(t, time.Now)
	from := func(lead time.Duration) string {
		return idp.Token(said{"groups": "staff", "nbf": time.Now().Add(lead).Unix()})
	}
	wantCode(t, s, "by a clock that is a little ahead", from(30*time.Second), accepted)
	wantCode(t, s, "four minutes early", from(4*time.Minute), unauthenticated)
}
