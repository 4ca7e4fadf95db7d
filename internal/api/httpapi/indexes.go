package httpapi

import (
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func createIndexRequest(in *input) (*recantpb.CreateIndexRequest, error) {
	return decodeBody(in, maxBodyBytes, func(body []byte) (*recantpb.CreateIndexRequest, error) { return apijson.DecodeCreateIndex(in.id, body) })
}

func getIndexRequest(in *input) *recantpb.GetIndexRequest {
	return &recantpb.GetIndexRequest{Name: in.id}
}

func deleteIndexRequest(in *input) (*recantpb.DeleteIndexRequest, error) {
	reason, err := decodeBody(in, maxBodyBytes, apijson.DecodeReason)
	return &recantpb.DeleteIndexRequest{Name: in.id, Reason: reason}, err
}
