package change

import "github.com/harbor-mutual/recant/recantpb"

// Intent names a function of the application's, and holds its arguments as compact JSON. The zero Intent is none.
type Intent struct{ Name, Args string }

// ByReplay names the intent of a replay's resolves. No caller can give it.
const ByReplay = recantpb.SystemPrefix + "replay"

// IntentOf is the inverse of Proto.
func IntentOf(i *recantpb.Intent) Intent {
	if i == nil {
		return Intent{}
	}
	return Intent{i.Name, string(i.Args)}
}

// Proto returns the intent as callers see it, or nil for none.
func (i Intent) Proto() *recantpb.Intent {
	if i.Name == "" {
		return nil
	}
	return &recantpb.Intent{Name: i.Name, Args: []byte(i.Args)}
}
