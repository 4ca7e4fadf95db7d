package marks

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// mark is the newest news of a key in one rollback.
type mark struct {
	id   string
	asOf hlc.Timestamp
	kind Kind
}

// list is all of a key's marks. Keys that were saved together have the same, so each key holds only a number.
type list struct {
	marks []mark // in the order of their IDs
	// open has the IDs of those that are FiledOpen. Readers share it.
	open []string
	name string
	keys int
}

func (l *list) find(id string) (int, bool) {
	return slices.BinarySearchFunc(l.marks, id, func(m mark, id string) int { return strings.Compare(m.id, id) })
}

// with returns the marks after some news.
func (l *list) with(news mark) []mark {
	i, known := l.find(news.id)
	marks := slices.Clone(l.marks)
	if known {
		marks = slices.Delete(marks, i, i+1)
	}
	if news.kind == FiledClosed {
		return marks
	}
	return slices.Insert(marks, i, news)
}

// listBytes is what a list of so many marks takes at most.
func listBytes(marks int) int64 { return 192 + 128*int64(marks) }

// lists are the distinct ones that keys have. Number zero is the empty list.
type lists struct {
	byNumber   map[uint32]*list
	byName     map[string]uint32
	lastNumber uint32
	// open counts those with an open mark.
	open int
	room *share
}

func newLists(room *share) lists {
	return lists{byNumber: map[uint32]*list{0: {}}, byName: map[string]uint32{"": 0}, room: room}
}

// numberOf makes a list if need be. Some key must then be moved to it.
func (s *lists) numberOf(marks []mark) uint32 {
	l, name := &list{marks: marks}, []byte(nil)
	for _, m := range marks {
		if name = binary.LittleEndian.AppendUint64(append(append(name, m.id...), 0, byte(m.kind)), uint64(m.asOf)); m.kind != FiledOpen {
			continue
		}
		if id, _ := CutPlan(m.id); !slices.Contains(l.open, id) {
			l.open = append(l.open, id)
		}
	}
	if number, known := s.byName[string(name)]; known {
		return number
	}
	for s.lastNumber++; s.byNumber[s.lastNumber] != nil; { // so that none comes back soon
		s.lastNumber++
	}
	l.name, l.open = string(name), slices.Clip(l.open)
	s.byNumber[s.lastNumber], s.byName[l.name] = l, s.lastNumber
	s.open += min(len(l.open), 1)
	s.room.take(listBytes(len(marks)))
	return s.lastNumber
}

// move counts one key's change of list.
func (s *lists) move(from, to uint32) {
	left := s.byNumber[from]
	s.byNumber[to].keys++
	if left.keys--; left.keys == 0 && from != 0 {
		delete(s.byNumber, from)
		delete(s.byName, left.name)
		s.open -= min(len(left.open), 1)
		s.room.take(-listBytes(len(left.marks)))
	}
}
