package httpapi

import (
	"bytes"
	"context"
	"encoding/base64"
	"time"

	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

// keyList is a list of keys as a person gave it: typed, pasted or in a file.
type keyList struct {
	// Data is in base64, as a file need not be UTF-8.
	Data     string `json:"data"`
	Template string `json:"template"`
}

type listedKeys struct {
	Keys []string `json:"keys"`
}

// SizeVT makes the reply count, and be sent, as a message of its size is.
func (l listedKeys) SizeVT() (size int) {
	for _, key := range l.Keys {
		size += len(key)
	}
	return size
}

// keyListTime is far longer than the largest plain list takes.
const keyListTime = 30 * time.Second

func decodeKeyList(body []byte) (list keyList, err error) {
	err = apijson.Decode(body, &list)
	return list, err
}

// readKeyList lends the console the command line's reader of lists, so that one list never means two
// sets of keys. It looks at nothing but its input, so any valid token may call it.
func readKeyList(ctx context.Context, caller service.Caller, list keyList) (listedKeys, error) {
	data, err := base64.StdEncoding.DecodeString(list.Data)
	if err != nil {
		return listedKeys{}, recantpb.Invalidf("/data: expected a string in base64")
	}
	if err := caller.Ticket.HoldRows(intake.KeysMemory(len(data))); err != nil {
		return listedKeys{}, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, keyListTime, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "it takes over %v to read", keyListTime))
	defer cancel()
	keys, err := intake.Keys(bytes.NewReader(data), intake.KeyOptions{Template: list.Template, Stop: func() error { return context.Cause(ctx) }})
	if err != nil {
		failure := recantpb.AsError(err, recantpb.Code_CODE_INVALID)
		return listedKeys{}, recantpb.Errorf(failure.Code, "the list of keys: %s", failure.Message)
	}
	return listedKeys{keys}, nil
}
