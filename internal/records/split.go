package records

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// RetrySplitter shares a group's retry rows among its heirs, the groups that its keys are divided
// into. A row does not name its key, but nearly all name a version, which one heir holds.
type RetrySplitter struct {
	heirs int
	// oldest is the first period whose rows can still be asked for.
	oldest uint32
	// recent has the changes that such rows can name, in order.
	recent []heldVersion
}

type heldVersion struct {
	version hlc.Timestamp
	heir    int
}

// NewRetrySplitter reads the end of each heir's history, which must be whole up to the cut.
func NewRetrySplitter(heirs []*store.Group, cut hlc.Timestamp) (*RetrySplitter, error) {
	s := &RetrySplitter{heirs: len(heirs), oldest: uint32(max(cut/hlc.Timestamp(retryPeriod), 1) - 1)}
	for i, g := range heirs {
		for c, err := range g.Skim(store.Range{After: hlc.Timestamp(s.oldest) * hlc.Timestamp(retryPeriod), UpTo: cut}) {
			if err != nil {
				return nil, err
			}
			if c.Request.ID != 0 {
				s.recent = append(s.recent, heldVersion{c.Version, i})
			}
		}
	}
	slices.SortFunc(s.recent, compareVersions)
	return s, nil
}

func compareVersions(a, b heldVersion) int { return cmp.Compare(a.version, b.version) }

// Split gives a row to each heir that may be asked for it.
func (s *RetrySplitter) Split(row store.Row, give func(heir int, row store.Row)) {
	if row.Key < string(binary.BigEndian.AppendUint32(nil, s.oldest)) {
		return
	}
	if len(row.Value) == 8 {
		version := hlc.Timestamp(binary.BigEndian.Uint64(row.Value))
		if i, found := slices.BinarySearchFunc(s.recent, heldVersion{version: version}, compareVersions); found {
			give(s.recent[i].heir, row)
			return
		}
	}
	for heir := range s.heirs { // a rejection or a fence, which does no harm where it is not needed
		give(heir, row)
	}
}
