package httpapi

import (
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func setGuardRequest(in *input) (*recantpb.SetGuardRequest, error) {
	return decodeBody(in, maxBodyBytes, func(body []byte) (*recantpb.SetGuardRequest, error) { return apijson.DecodeSetGuard(in.id, body) })
}

func deleteGuardRequest(in *input) (*recantpb.DeleteGuardRequest, error) {
	reason, err := decodeBody(in, maxBodyBytes, apijson.DecodeReason)
	return &recantpb.DeleteGuardRequest{Name: in.id, Reason: reason}, err
}
