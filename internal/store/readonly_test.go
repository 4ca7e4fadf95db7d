package store

import (
	"errors"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
)

func TestAReadOnlyGroupTakesOnlyWhatKeepsTheClusterRunning(t *testing.T) {
	w := openStore(t, newDisk(t), tiny).Group(testGroups[0]).NewWriter()
	w.Begin(1)
	w.SetReadOnly(true)
	flush(t, w)
	w.Begin(1)
	for key, refused := range map[string]bool{
		"policy/1": true, "_signin": true, "_suspension/job": true, "_rollback/a": true, "_token/a": true,
		"_readonly/A": false, "_cluster/node/n1": false, "_vouch/n1": false,
	} {
		err := w.Append(&change.Change{Key: key, Op: change.Put, Actor: "admin"}, Content{Value: []byte("1")})
		if refused != errors.Is(err, ErrReadOnly) || !refused && err != nil {
			t.Errorf("a change to %s: %v", key, err)
		}
	}
}
