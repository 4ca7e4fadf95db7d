package client

import "github.com/harbor-mutual/recant/recantpb"

// Intent names a function of the application's, with what it was given. History keeps it with the changes that the function made.
type Intent struct {
	Name string
	// Args is up to 4 KiB of JSON. It holds only what came from outside, and never a value that was read from a record.
	Args []byte
}

// A replay runs a function once for each write or transaction that has its intent.
var errSecondSave = recantpb.Invalidf("an edit with an intent saves only once; use a transaction for more")

func (i *Intent) proto() *recantpb.Intent {
	if i == nil {
		return nil
	}
	return &recantpb.Intent{Name: i.Name, Args: i.Args}
}
