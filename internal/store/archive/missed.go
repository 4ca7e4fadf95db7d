package archive

import (
	"encoding/hex"
	"maps"
	"slices"
	"strings"
	"sync"
)

// maxNotedMissed bounds the note, which is written whole at each change.
const maxNotedMissed = 1024

// Note is a small file that outlasts the process.
type Note interface {
	Read() ([]byte, error)
	Replace(text []byte) error
}

// missed has each Bundle that the present location lacked, and that a reader then found in a backup's place.
// Nothing else knows of the loss until the scrub's next pass, so a restart must not forget it.
type missed struct {
	mu      sync.Mutex
	bundles map[Bundle]bool
	note    Note
}

func (m *missed) load(note Note) {
	if m.bundles, m.note = map[Bundle]bool{}, note; note == nil {
		return
	}
	text, _ := note.Read() // there is usually none
	for line := range strings.FieldsSeq(string(text)) {
		if data, err := hex.DecodeString(line); err == nil {
			if b, err := Decode(data); err == nil {
				m.bundles[b] = true
			}
		}
	}
}

func (m *missed) set(b Bundle, isMissed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.bundles[b] == isMissed {
		return
	}
	if m.bundles[b] = true; !isMissed {
		delete(m.bundles, b)
	}
	if m.note == nil || len(m.bundles) > maxNotedMissed {
		return
	}
	var text []byte
	for b := range m.bundles {
		text = append(hex.AppendEncode(text, b.Append(nil)), '\n')
	}
	_ = m.note.Replace(text) // a disk that fails is reported by the log
}

// Missed returns the bundles that this node has had to read from the backup's place, and has not since seen at the present location.
func (a *Archive) Missed() []Bundle {
	a.missed.mu.Lock()
	defer a.missed.mu.Unlock()
	return slices.Collect(maps.Keys(a.missed.bundles))
}
