package trace

import (
	"bytes"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// A SavedReader tells what a part's rows say of conflicts, one stored row at a time. The zero value is ready for use.
//
// Once a checkpoint has been written, so has every span up to it, in a run that ends no later. So a key then
// stands as the latest of those runs leaves it, whatever later ones an interrupted save has left.
type SavedReader struct {
	// Damage has it take every damaged key for open, listed or not.
	Damage bool

	run History
	key []byte
}

// Read visits the end of each run of spans in a row, with a key that lasts until it returns. For a checkpoint it returns the watermark.
func (s *SavedReader) Read(row store.Row, visit func(key []byte, from hlc.Timestamp, open bool)) (whole hlc.Timestamp, _ error) {
	c := cursor{fetched: []store.Row{row}, packed: strings.HasPrefix(row.Key, blockRows)}
	switch {
	case row.Key == checkpointRow:
		stored, err := decodeCheckpoint(row.Value)
		return stored.Through, err
	case !c.packed && !strings.HasPrefix(row.Key, spanRows):
		return 0, nil
	}
	for {
		if ok, err := c.next(); !ok || err != nil {
			return 0, err
		}
		escaped, first, err := splitName(c.name)
		if s.run.spans = s.run.spans[:0]; err == nil {
			err = s.run.addRun(first, c.value, hlc.Max)
		}
		if err != nil || !bytes.HasPrefix(c.name, []byte(spanRows)) {
			return 0, errMalformed
		}
		s.key = s.key[:0]
		for _, b := range escaped {
			s.key = append(s.key, b-1)
		}
		visit(s.key, s.run.LastChanged(), s.run.Open(hlc.Max) || s.Damage && s.run.Damaged(hlc.Max))
	}
}
