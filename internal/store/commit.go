package store

import (
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// A version is also an address, so a transaction's changes cannot share one. They share a commit time, which is the
// first of their versions, and a moment shows every change whose commit time it has reached.

// Upcoming returns the version that the next change will get, unless the Writer is raised first.
func (w *Writer) Upcoming() hlc.Timestamp { return w.next.Lettered() }

// seekCommitted is seek by commit times. Those of one key are in the order of its versions, and lie between them.
func (r *reader) seekCommitted(key string, asOf hlc.Timestamp) (at, next hlc.Timestamp, err error) {
	if at, next, err = r.seek(key, asOf); err == nil && next != 0 && r.passedCommit != 0 && r.passedCommit <= asOf {
		return r.seek(key, next)
	}
	return at, next, err
}

// VersionShown returns the version that Record would.
func (g *Group) VersionShown(key string, asOf hlc.Timestamp) (hlc.Timestamp, error) {
	r := g.borrowReader()
	defer r.giveBack()
	version, _, err := r.seekCommitted(key, asOf)
	return version, g.notice(err)
}
