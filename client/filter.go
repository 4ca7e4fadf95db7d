package client

import "github.com/harbor-mutual/recant/recantpb"

// notEmpty refuses a filter's list that is empty but not nil. A node cannot tell it from no filter,
// so a search that found no keys would otherwise select all of them.
func notEmpty[T any](field string, list []T) error {
	if list != nil && len(list) == 0 {
		return recantpb.Invalidf("%s is empty; leave it nil if it should not apply", field)
	}
	return nil
}
