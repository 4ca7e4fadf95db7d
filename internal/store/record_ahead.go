package store

import (
	"bytes"

	"github.com/minio/minlz"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/delta"
)

// RecordAhead follows one record through log entries that a group has yet to apply.
type RecordAhead struct {
	// Version and Value are the record's after the last entry that was passed.
	Version hlc.Timestamp
	Value   []byte

	group *Group
	key   string
	// passed has the values from those entries, as a later one may be a delta from any of them.
	passed map[hlc.Timestamp][]byte
}

// NewRecordAhead begins with the record as the group has it.
func NewRecordAhead(g *Group, key string) (*RecordAhead, error) {
	now, err := g.Record(key, hlc.Max)
	return &RecordAhead{Version: now.Version, Value: now.Value, group: g, key: key, passed: map[hlc.Timestamp][]byte{}}, err
}

// Pass takes the next entry, which the group may have applied meanwhile.
func (a *RecordAhead) Pass(entry []byte) error {
	steps, _, err := parseEntry(entry, 0)
	for i := range steps {
		if s := &steps[i]; s.kind == stepChange && string(s.key) == a.key && s.version > a.Version {
			value, err := a.valueIn(s)
			if err != nil {
				return err
			}
			a.Version, a.Value, a.passed[s.version] = s.version, value, value
		}
	}
	return err
}

func (a *RecordAhead) valueIn(s *step) ([]byte, error) {
	l, err := decodeRevision(s.version, s.records[dataColumn])
	switch {
	case err != nil || l.form == formAbsent:
		return nil, err
	case l.form == formInline:
		return bytes.Clone(l.payload), nil
	case l.form == formCopy:
		return minlz.Decode(nil, s.records[copyColumn])
	}
	base, ahead := a.passed[l.base]
	if !ahead {
		base, err = a.group.Value(l.base)
	}
	if err != nil || len(l.payload) == 0 {
		return base, err
	}
	return delta.Apply(nil, base, l.payload)
}
