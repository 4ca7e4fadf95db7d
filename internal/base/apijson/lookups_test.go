package apijson

import "testing"

// The service refuses the two together, which it cannot if one is dropped.
func TestALookupKeepsEqualsNullBesideABound(t *testing.T) {
	req, err := DecodeQuery([]byte(`{"index":"i","equals":null,"from":1,"to":null}`))
	if err != nil || string(req.Equals) != "null" || string(req.From) != "1" || req.To != nil {
		t.Errorf("got %v, %v", req, err)
	}
}
