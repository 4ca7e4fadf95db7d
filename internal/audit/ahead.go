package audit

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	pagesAhead   = 16
	maxRowsAhead = 4 * recantpb.MaxPageRows
)

// pageEnds are the versions at which an audit's next pages end, ascending. A match follows the last.
// They travel in the cursor, so that any node can read such a page in one round, and none keeps anything.
type pageEnds []hlc.Timestamp

// after returns the ends that follow a page, or none if that page did not end as they expect.
func (e pageEnds) after(end hlc.Timestamp) pageEnds {
	if len(e) == 0 || e[0] != end {
		return nil
	}
	return e[1:]
}

// lookAhead finds the last rows of the pages after a position, unless their matches are so far apart
// that finding them twice would cost more than it saves.
func (q inquiry) lookAhead(ctx context.Context, position cursor.Cursor, stride int) (places []cursor.Cursor, ends pageEnds) {
	// A failure costs only the look. If it lasts, the next page reports it.
	matches, _, _ := q.search(ctx, position, search{upTo: position.AsOf, limit: min(pagesAhead*stride, maxRowsAhead) + 1, denseOnly: true})
	// Callers count on equal strides, so the look ends where one would divide a transaction.
	for i := stride - 1; i < len(matches)-1 && matches[i].place != matches[i+1].place; i += stride {
		places, ends = append(places, matches[i].cursor(position.AsOf)), append(ends, hlc.Timestamp(matches[i].at))
	}
	return places, ends
}

// endsMark comes between a cursor and its ends, each of which is the gap from the version before.
const endsMark = "~"

var errDamagedCursor = recantpb.Invalidf("the cursor is damaged; send it back unchanged")

func encodeCursor(position cursor.Cursor, ends pageEnds, query []byte) string {
	text := cursor.Encode(position, query)
	if len(ends) == 0 {
		return text
	}
	var gaps []byte
	for _, end := range ends {
		gaps, position.Version = binary.AppendUvarint(gaps, uint64(end-position.Version)), end
	}
	return text + endsMark + base64.RawURLEncoding.EncodeToString(gaps)
}

func decodeCursor(text string, query []byte) (position cursor.Cursor, ends pageEnds, err error) {
	text, suffix, _ := strings.Cut(text, endsMark)
	if position, err = cursor.Decode(text, query); err != nil {
		return position, nil, err
	}
	gaps, err := base64.RawURLEncoding.DecodeString(suffix)
	r := codec.NewReader(gaps)
	for end := position.Version; r.More(); ends = append(ends, end) {
		gap := hlc.Timestamp(r.Uvarint())
		if end > position.AsOf || gap > position.AsOf-end {
			r.Fail()
		}
		end += gap
	}
	if err != nil || r.Failed() {
		return position, nil, errDamagedCursor
	}
	return position, ends, nil
}
