package hlc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// The node's wall clock is an hour slow, and its links are so slow that it knows the time only to within a second.
func TestANodeInDoubtCallsNoTokenInvalidThatAPeerMayHaveIssued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, agreed := NewClock(), time.Now().Add(time.Hour)
		earliest := time.Duration(agreed.UnixNano()) - time.Second
		c.set(&setting{span: Span{Earliest: earliest, Latest: earliest + time.Second}, believed: earliest})
		if err := c.Admit(t.Context(), FromTime(agreed)); recantpb.CodeOf(err) == recantpb.Code_CODE_INVALID {
			t.Errorf("a token from the true time gives %v", err)
		}
		if err := c.Admit(t.Context(), FromTime(agreed.Add(time.Minute))); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
			t.Errorf("one from the future gives %v", err)
		}
	})
}
