package review

import (
	"bytes"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxPathBytes bounds what one conflict's paths may hold. The largest value's leaves take a third of it.
const maxPathBytes = 64 << 20

// analysis takes a conflict's links, oldest first, and fills in its findings.
type analysis struct {
	*Findings
	buffers                      *Buffers
	actors, fields, targetFields nameSet

	// noMerge is the first reason found. Until there is one, spoilt has the leaves that the targets altered, and
	// edited what the other changes did.
	noMerge   string
	edited    jsondoc.Paths
	pathBytes int
	// removed has the leaves that targets removed, and omitted says that a later change has left one of those out of
	// its own accord. clash is an overlap that no resolve makes up for.
	removed        jsondoc.Paths
	omitted, clash bool
	// held has the values that targets found or left. It is nil unless the line has a resolve.
	held map[heldValue]bool
	// unread is why omitted could not be worked out.
	unread error
}

// heldValue is a value, or the lack of one, at a place in spoilt.
type heldValue struct {
	at   *jsondoc.Paths
	hash uint64
}

const heldValueBytes = 48

func heldAt(at *jsondoc.Paths, value []byte) heldValue {
	return heldValue{at, maphash.Bytes(seeds[0], value)}
}

func newAnalysis(f *Findings, c Case, b *Buffers) *analysis {
	a := &analysis{Findings: f, buffers: b}
	if f.line.hasResolve() {
		a.held = map[heldValue]bool{}
	}
	f.MayBeLinked = !f.line.holds(c.Onset) || slices.ContainsFunc(f.line.links, func(k link) bool { return k.target && k.member.Of > 0 })
	hasTarget := c.GetState() == recantpb.ConflictState_CONFLICT_STATE_OPEN && slices.ContainsFunc(f.line.links, func(k link) bool { return k.target })
	switch {
	case !hasTarget && c.GetKind() != recantpb.ConflictKind_CONFLICT_KIND_EDITED:
		a.giveUp(notEdited)
	case !f.line.whole:
		a.giveUp(tooLong)
	case !hasTarget:
		a.giveUp(noTarget)
	}
	if !f.line.whole {
		a.actors.more, a.fields.more, a.targetFields.more = true, true, true
	}
	return a
}

func (a *analysis) giveUp(why string) {
	if a.noMerge == "" {
		a.noMerge = why
	}
}

// note takes what a link tells without its values.
func (a *analysis) note(l link) {
	switch {
	case !l.target:
		a.actors.addActor(l.actor)
	case a.Bad == 0:
		a.Bad, a.Base = l.version, l.prev
	default:
		a.Bad = l.version
	}
}

// name takes the values of a link that bears on no merge.
func (a *analysis) name(before, after []byte) {
	for leaf := range jsondoc.EachLeaf(before, after) {
		a.fields.addField(leaf)
	}
}

// compare takes the values of the link that was noted last.
func (a *analysis) compare(l link, before, after []byte) error {
	if l.target && l.prev == a.Base {
		a.buffers.base = append(a.buffers.base[:0], before...) // if it is absent, no merge needs it
		a.baseValue = a.buffers.base
	}
	if a.Bad != 0 && (!isObject(before) || !isObject(after)) {
		a.giveUp(notObjects)
	}
	for field := range jsondoc.EachField(before, after) {
		if l.target {
			a.takeSpoilt(field)
		} else {
			a.takeEdited(field, l.resolve)
		}
	}
	if l.target || !a.removed.Touches(nil) || a.noMerge != "" || a.omitted || isArchiveAway(a.unread) {
		return nil
	}
	whole, err := a.replacesWhole(l, after)
	a.omitted = whole && a.lacksRemoved(after)
	if isArchiveAway(err) {
		a.unread = err
		return nil
	}
	return err
}

// isArchiveAway reports whether a read of history failed as it does while the archive cannot be used.
func isArchiveAway(err error) bool { return recantpb.CodeOf(err) == recantpb.Code_CODE_UNAVAILABLE }

// replacesWhole reports whether a link's value owes nothing to the targets: it is an overwrite's, or that of a version
// from before them, which a resolve has brought back.
func (a *analysis) replacesWhole(l link, value []byte) (bool, error) {
	shown, err := a.line.shownAt(l.scanned)
	if err != nil && !errors.Is(err, errTooLong) { // holdsDrawn meets that again, and no merge is offered
		return false, err
	}
	for _, version := range append(shown, l.drawn...) {
		if version > a.Base {
			continue
		}
		if old, err := a.line.history.ValueIn(nil, version); err != nil || bytes.Equal(old, value) {
			return err == nil, err
		}
	}
	return l.overwrite || l.sameAs != 0 && l.sameAs <= a.Base, nil
}

// lacksRemoved reports whether a value lacks a field that a target removed, and that a merge would put back.
func (a *analysis) lacksRemoved(value []byte) bool {
	for field := range jsondoc.EachField(a.baseValue, value) {
		if field.After == nil && a.removed.Touches(field.Path) {
			return true
		}
	}
	return false
}

func (a *analysis) takeSpoilt(field jsondoc.FieldChange) {
	for leaf := range field.Leaves() {
		a.targetFields.addField(leaf)
		a.clash = a.clash || a.edited.Touches(leaf.Path)
		if leaf.After == nil {
			a.addPath(&a.removed, leaf.Path)
		}
		if at := a.addPath(&a.spoilt, leaf.Path); at != nil && a.held != nil {
			had := len(a.held)
			a.held[heldAt(at, leaf.Before)], a.held[heldAt(at, leaf.After)] = true, true
			around := a.spoilt.At(field.Path)
			for i := len(field.Path); i < len(leaf.Path); i++ { // each of these objects came or went with the leaf
				a.held[heldAt(around, nil)], around = true, around.At(leaf.Path[i:i+1])
			}
			a.pathBytes += (len(a.held) - had) * heldValueBytes
		}
	}
}

// takeEdited counts an object that comes or goes as altered in whole, unless it is the record. A resolve that puts
// back what a target found or left has made no decision of its own about that leaf, and has undone the edits of it since.
func (a *analysis) takeEdited(field jsondoc.FieldChange, resolve bool) {
	if resolve && field.After == nil && len(field.Path) > 0 && isObject(field.Before) && !a.held[heldAt(a.spoilt.At(field.Path), nil)] {
		a.addPath(&a.edited, field.Path) // the targets may have lacked each of its leaves, but never the object
	}
	for leaf := range field.Leaves() {
		a.fields.addField(leaf)
		switch held := a.held != nil && a.held[heldAt(a.spoilt.At(leaf.Path), leaf.After)]; {
		case held && resolve:
			a.edited.Remove(leaf.Path)
		case held:
			a.clash = true // a resolve that puts this value back may be putting back this edit
		case len(field.Path) == 0:
			a.addPath(&a.edited, leaf.Path)
		default:
			a.addPath(&a.edited, field.Path)
		}
	}
}

// addPath returns nil once no merge can be offered.
func (a *analysis) addPath(to *jsondoc.Paths, path []string) *jsondoc.Paths {
	if a.pathBytes > maxPathBytes {
		a.giveUp(tooMuch)
	}
	if a.noMerge != "" {
		return nil
	}
	at, grown := to.Add(path)
	a.pathBytes += grown
	return at
}

func isObject(value []byte) bool { return len(value) > 0 && value[0] == '{' }

func (a *analysis) whyNoMerge() (string, error) {
	switch {
	case a.noMerge != "":
		return a.noMerge, nil
	case a.clash || a.spoilt.Overlaps(&a.edited):
		return overlap, nil
	case a.omitted:
		return omitted, nil
	case a.unread != nil:
		return "", a.unread
	case len(a.Current)+len(a.baseValue) > recantpb.MaxValueBytes && len(a.Merged()) > recantpb.MaxValueBytes:
		return tooLarge, nil
	}
	switch holds, err := a.line.holdsDrawn(); {
	case errors.Is(err, errTooLong):
		return tooLong, nil
	case err == nil && !holds:
		return offLine, nil
	default:
		return "", err
	}
}
