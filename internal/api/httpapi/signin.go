package httpapi

import (
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func rotateKeysRequest(in *input) (*recantpb.RotateKeysRequest, error) {
	reason, err := decodeBody(in, maxBodyBytes, apijson.DecodeReason)
	return &recantpb.RotateKeysRequest{Reason: reason}, err
}

func retireKeysRequest(in *input) (*recantpb.RetireKeysRequest, error) {
	reason, err := decodeBody(in, maxBodyBytes, apijson.DecodeReason)
	return &recantpb.RetireKeysRequest{Reason: reason}, err
}

func removeProviderRequest(in *input) (*recantpb.SetProviderRequest, error) {
	reason, err := decodeBody(in, maxBodyBytes, apijson.DecodeReason)
	return &recantpb.SetProviderRequest{Reason: reason}, err
}
