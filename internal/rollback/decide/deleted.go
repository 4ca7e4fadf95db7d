package decide

import (
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// values is a store.Group or a store.Writer.
type values interface {
	HasValue(version hlc.Timestamp) (bool, error)
}

// presence is whether one version of a key has a value. Remembering it keeps the disk out of the write lock.
// The zero presence is true of version zero.
type presence struct {
	version  hlc.Timestamp
	hasValue bool
}

// presenceBefore returns what a change tells of the version that it replaced.
func presenceBefore(c *change.Change) presence {
	if c.Op == change.Patch || c.Op == change.Delete {
		return presence{c.Prev, true}
	}
	return presence{}
}

// deletes reports whether a revert from head to an older version takes a record away.
func (p *presence) deletes(from values, head, restores hlc.Timestamp) (bool, error) {
	if p.version != restores {
		hasValue, err := from.HasValue(restores)
		if err != nil {
			return false, err
		}
		*p = presence{restores, hasValue}
	}
	if p.hasValue {
		return false, nil
	}
	return from.HasValue(head)
}
