package spec

import "testing"

// TestARefusedChangeOfSignInStaysRefused has a cluster of its own, as it changes the signing keys.
func TestARefusedChangeOfSignInStaysRefused(t *testing.T) {
	t.Parallel()
	c := start(t)
	retire := func() reply { return c.on(0).once("retire").call("POST", "/v1/signin/retire", nil) }
	retire().fails("invalid") // there is nothing to retire yet
	c.on(0).call("POST", "/v1/signin/rotate", nil).ok()
	// The same subject, with a token that outlasts the old keys.
	c = c.on(0).granted(object{"subject": "admin", "roles": []string{"operator"}})
	retire().fails("invalid")
	for range 2 { // the repeat finds nothing to retire, and gets its first result all the same
		c.once("new").call("POST", "/v1/signin/retire", nil).ok()
	}
}
