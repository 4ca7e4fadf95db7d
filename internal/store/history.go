package store

import (
	"fmt"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// History returns the first stored changes in an applied range as one fragment, byte for byte as the
// leader encoded them but with each change record whole, so it is the same from every sound replica. The fragment ends after
// maxChanges, or once it has maxBytes. Its stamp, which is also returned, is its last version, or
// span.UpTo if no change is left. History calls pace before each change, and stops at its error.
func (g *Group) History(span Range, maxChanges, maxBytes int, pace func() error) (fragment []byte, reached hlc.Timestamp, err error) {
	if applied := g.Applied().Stamp; span.UpTo > applied || span.After >= span.UpTo {
		return nil, 0, fmt.Errorf("the range (%v, %v] is empty, or ends after %v", span.After, span.UpTo, applied)
	}
	fragment, reached = make([]byte, fragmentHeaderBytes), span.UpTo
	changes, last := 0, span.After
	err = g.walk(span, func(s *step, _ hlc.Timestamp) (bool, error) {
		if changes > 0 && (changes >= maxChanges || len(fragment) >= maxBytes) {
			reached = last
			return false, nil
		}
		if s.lender != 0 {
			fragment = (&step{kind: stepLender, lender: s.lender}).append(fragment)
		}
		fragment, changes, last = s.append(fragment), changes+1, s.version
		return true, pace()
	})
	if err != nil {
		return nil, 0, g.notice(err)
	}
	finishFragment(fragment, reached)
	return fragment, reached, nil
}

// Place is a point in a group's history: a stamp, and the hash chain of all changes up to it.
type Place struct {
	Stamp hlc.Timestamp
	Chain Hash
}

// Follow returns the place that fragments from History lead to. It calls each as Extend does.
func (p Place) Follow(fragments []byte, each func(version hlc.Timestamp, encoded []byte)) (Place, error) {
	changes, stamp, err := Unpack(fragments, p.Stamp)
	if err != nil {
		return Place{}, err
	}
	return Place{stamp, p.Chain.Extend(changes, each)}, nil
}
