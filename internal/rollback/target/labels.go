package target

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Labels are hashes of the names by which a selector could pick any of some changes. They are the same on every node.
type Labels map[uint64]bool

// A label is the hash of a name, plus one of these.
const (
	actorLabel = iota
	viaLabel
	runLabel
	rollbackLabel
	keyLabel
	// LostRead is the whole label of a change that may have read what a gap has lost.
	LostRead
)

func labelOf(field uint64, name string) uint64 { return xxhash.Sum64String(name) + field }

// Add leaves out the key.
func (l Labels) Add(c *change.Change) {
	for field, name := range [...]string{actorLabel: c.Actor, viaLabel: c.Via, runLabel: c.Run, rollbackLabel: c.Rollback} {
		if name != "" {
			l[labelOf(uint64(field), name)] = true
		}
	}
}

// KeyLabel returns the label of a key's first bytes.
func KeyLabel(key []byte, length uint32) uint64 {
	return xxhash.Sum64(key[:min(uint32(len(key)), length)]) + keyLabel
}

// Concern is what some changes' labels must have for a selector to name one of them.
type Concern struct {
	// Needs has lists of labels, and takes one of each.
	Needs [][]uint64
	// KeyLength is that of the labels of keys among them, or zero.
	KeyLength uint32
	to        hlc.Timestamp
}

// NamesOf returns the concern of a selector above its cut, as far as Labels.Add can tell.
func NamesOf(sel *recantpb.Selector) Concern {
	switch {
	case len(sel.GetGaps()) > 0:
		return Concern{Needs: [][]uint64{{LostRead}}}
	case len(sel.GetChanges()) > 0:
		return Concern{Needs: [][]uint64{nil}}
	}
	c := Concern{to: hlc.Timestamp(sel.GetTo())}
	c.need(rollbackLabel, sel.GetRollback())
	c.need(runLabel, sel.GetRun())
	c.need(viaLabel, sel.GetVia())
	c.need(actorLabel, sel.GetActors()...)
	return c
}

// ConcernOf is NamesOf with the keys too. Those cost a label for each change, so a selector that soon stops matching does without.
func ConcernOf(sel *recantpb.Selector) Concern {
	c := NamesOf(sel)
	switch {
	case sel.GetRun() != "" || sel.GetTo() != 0:
	case len(sel.GetKeys()) > 0:
		c.KeyLength = recantpb.MaxKeyBytes
		c.need(keyLabel, sel.GetKeys()...)
	default:
		c.KeyLength = uint32(len(sel.GetPrefix()))
		c.need(keyLabel, sel.GetPrefix())
	}
	return c
}

// need does nothing for a field that the selector leaves open.
func (c *Concern) need(field uint64, names ...string) {
	if len(names) == 0 || slices.Contains(names, "") {
		return
	}
	labels := make([]uint64, len(names))
	for i, name := range names {
		labels[i] = labelOf(field, name)
	}
	c.Needs = append(c.Needs, labels)
}

// Meet is false only if the selector names none of the changes, which are above a time.
func (l Labels) Meet(c Concern, after hlc.Timestamp) bool {
	return (c.to == 0 || after < c.to) && !slices.ContainsFunc(c.Needs, func(anyOf []uint64) bool {
		return !slices.ContainsFunc(anyOf, func(label uint64) bool { return l[label] })
	})
}

// MayBeBy is false only if a rollback made none of the changes.
func (l Labels) MayBeBy(id string) bool { return l[labelOf(rollbackLabel, id)] }
