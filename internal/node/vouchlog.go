package node

import (
	"errors"
	"io/fs"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// vouchLog keeps a vouch that was held up from ending a doubt that the operator never saw. It is a
// file, as the shards that could remember the request are the ones that are down.
type vouchLog struct {
	fs    vfs.FS
	path  string
	clock *hlc.Clock

	mu sync.Mutex
	// granted is by request. It is nil until the file has been read.
	granted map[uint64]grantedVouch
}

type grantedVouch struct {
	At     time.Time `json:"at"`
	Shards uint32    `json:"shards"`
	// sinceStart says that this process granted it, and so for the disk that it runs on now.
	sinceStart bool
}

// once calls vouch unless the request has been granted, and returns how many shards that freed. A vouch
// for all nodes asks each several times, so it may act again until the node restarts.
func (l *vouchLog) once(request uint64, all bool, vouch func() (shards uint32, err error)) (uint32, error) {
	if request == 0 {
		return vouch()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.load(); err != nil {
		return 0, err
	}
	maps.DeleteFunc(l.granted, func(_ uint64, v grantedVouch) bool { return v.At.Add(hlc.RetryWindow).Before(l.clock.Horizon().Time()) })
	if first, found := l.granted[request]; found && all && first.sinceStart {
		return vouch()
	} else if found {
		return first.Shards, nil
	}
	shards, err := vouch()
	if err != nil {
		return shards, err
	}
	l.granted[request] = grantedVouch{l.clock.Now().Time(), shards, true}
	text, err := json.Marshal(l.granted, json.Deterministic(true))
	if err == nil {
		err = durable.Replace(l.fs, l.path, text)
	}
	return shards, err
}

func (l *vouchLog) load() error {
	if l.granted != nil {
		return nil
	}
	text, err := readFile(l.fs, l.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A damaged file must not stand between an operator and the cluster's return.
	if json.Unmarshal(text, &l.granted) != nil || l.granted == nil {
		l.granted = map[uint64]grantedVouch{}
	}
	return nil
}
