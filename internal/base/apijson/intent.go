package apijson

import (
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

type intent struct {
	Name string         `json:"name"`
	Args jsontext.Value `json:"args,omitzero"`
}

func (i *intent) proto() *recantpb.Intent {
	if i == nil {
		return nil
	}
	return &recantpb.Intent{Name: i.Name, Args: i.Args}
}

func intentForm(i *recantpb.Intent) *intent {
	if i == nil {
		return nil
	}
	return &intent{i.Name, document(i.Args)}
}
