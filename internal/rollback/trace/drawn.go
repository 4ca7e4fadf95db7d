package trace

import (
	"bytes"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// drawnOn returns the oldest tainted version of its own key that a resolve read, apart from the one that it replaced, or zero.
// A scan's verdict names only its first tainted key, so the resolve's own key is judged here. Its earlier events have been taken.
func (p *Part) drawnOn(s *slot, number uint32, key []byte) (source hlc.Timestamp, _ error) {
	e, c := &p.step.list[number], p.step.causes[number]
	if !e.kind.draws() || s == nil || c.version == 0 {
		return 0, nil
	}
	if c.place < firstScanPlace && c.version != e.follows && bytes.Equal(c.key, key) {
		source = c.version
	}
	for _, scan := range p.step.judged.ofOwnPast[number] {
		version, err := p.taintedVersionIn(scan, s, key)
		if err != nil {
			return 0, err
		}
		if version != 0 && version < e.follows && (source == 0 || version < source) {
			source = version
		}
	}
	return source, nil
}

// taintedVersionIn returns the version that a scan read of a key in its range, if that is tainted, or else zero.
func (p *Part) taintedVersionIn(scan change.Scan, s *slot, key []byte) (hlc.Timestamp, error) {
	moment := max(scan.AsOf, p.step.judged.shown[scan.AsOf][string(key)])
	if then, err := p.stateAt(s, key, moment); err != nil || !then.has(tainted) {
		return 0, err
	}
	if scan.IsLookup() {
		var n timeline
		for v, err := range p.History.KeyVersions(string(key), store.Range{After: s.first - 1, UpTo: moment}) {
			if err != nil {
				return 0, err
			}
			then, err := p.stateAt(s, key, v.Version)
			if err != nil {
				return 0, err
			}
			n.add(mark{v.Version, then.has(tainted)})
		}
		if read, err := n.readBy(string(key), scan, p.History, func() error { return nil }); !read {
			return 0, err
		}
	}
	return p.Source.VersionAt(string(key), moment)
}
