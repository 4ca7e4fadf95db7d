package apijson

import "github.com/harbor-mutual/recant/recantpb"

// DecodeDeclarePartition decodes a request to partition a prefix.
func DecodeDeclarePartition(body []byte) (*recantpb.DeclarePartitionRequest, error) {
	var form struct {
		Prefix string `json:"prefix"`
		Reason string `json:"reason"`
	}
	err := Decode(body, &form)
	return &recantpb.DeclarePartitionRequest{Prefix: form.Prefix, Reason: form.Reason}, err
}

func partitionsForm(r *recantpb.PartitionList) any {
	return struct {
		Prefixes []string `json:"prefixes"`
	}{r.Prefixes}
}
