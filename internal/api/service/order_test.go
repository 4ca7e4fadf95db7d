package service

import (
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestNoItemOvertakesOneThatWasPutOff(t *testing.T) {
	for code, holdsBack := range map[recantpb.Code]bool{
		recantpb.Code_CODE_UNAVAILABLE: true, recantpb.Code_CODE_OVERLOADED: true, recantpb.Code_CODE_INVALID: false,
	} {
		b := batch{writes: []*recantpb.Write{{Key: "k"}, {Key: "k"}, {Key: "other"}, {Key: "k"}, {Key: "k"}, nil}}
		b.refuseIf(4, recantpb.Errorf(code, "no"))
		b.refuseIf(1, recantpb.Errorf(code, "no"))
		b.keepOrder()
		if b.writes[0] == nil || b.writes[2] == nil || (b.writes[3] == nil) != holdsBack || holdsBack && b.refused[3].Code != code {
			t.Errorf("after %s, it refuses %v", code.Name(), b.refused)
		}
	}
}
