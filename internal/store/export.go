package store

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/kv"
	"github.com/harbor-mutual/recant/internal/store/live"
)

// Export takes a checkpoint, and writes a copy of the group as of it for Import. It leaves out the
// segments that the receiver's manifest lists. Apply and reads go on meanwhile.
func (g *Group) Export(w io.Writer, manifest []byte) error {
	req, err := decodeManifest(manifest)
	if err := cmp.Or(err, g.Disowned()); err != nil {
		return err
	}
	if err := g.store.Checkpoint(); err != nil {
		return err
	}
	rows, state, err := g.stateAndRows()
	if err != nil {
		return g.notice(err)
	}
	defer rows.Close()
	var filter rowFilter
	var follows uint64 // the receiver's last entry, if this is a sequel
	var extra []Row
	if rest, lacked, ok := g.sequelTo(req.sequel, state); ok {
		state, filter, follows, extra = rest, req.sequel.skip, req.sequel.index, lacked
	} else if filter, err = g.shorten(&state, req.short); err != nil {
		return g.notice(err)
	}
	out := &chunkWriter{w: w}
	header := codec.AppendUvarints([]byte{formatVersion}, uint64(g.id), follows)
	if err := out.write(append(header, state.encode()...)); err != nil {
		return err
	}
	if err := g.exportSegments(out, &state, &req.held); err != nil {
		return g.notice(err)
	}
	if err := exportRows(out, rows, filter, extra); err != nil {
		return g.notice(err)
	}
	if follows != 0 {
		return live.SendNothing(out.write)
	}
	return g.exportLive(out)
}

// stateAndRows returns the last checkpoint. The state is a row too, so one cursor gives both. It stands on that row.
func (g *Group) stateAndRows() (*kv.Cursor, groupState, error) {
	rows, err := g.cursor()
	if err != nil {
		return nil, groupState{}, err
	}
	var state groupState
	if rows.Seek(stateKey) {
		state, err = decodeState([]byte(rows.Value))
	} else {
		err = cmp.Or(rows.Err(), fmt.Errorf("group %d has nothing to copy", g.id))
	}
	if err != nil {
		rows.Close()
		return nil, state, err
	}
	return rows, state, nil
}

// shorten makes a checkpoint's state the one that a full or a short copy carries. A copy that would leave out no segment is not short.
func (g *Group) shorten(state *groupState, short *spared) (_ rowFilter, err error) {
	var from hlc.Timestamp // the receiver needs the chain's rows and all segments from then on
	if short == nil {
		if short = new(spared); state.lack != nil {
			return nil, ErrMissing
		}
	} else if from, err = g.leaveLimit(state.position.Stamp); err != nil {
		return nil, err
	}
	lacks := state.lack != nil
	for i, col := range g.columns {
		if state.columns[i].HeldFrom > short[i] {
			return nil, ErrMissing
		}
		if state.columns[i], err = col.Expand(state.columns[i], min(from, short[i])); err != nil {
			return nil, err
		}
		lacks = lacks || from != 0 && state.columns[i].Listed > 0
	}
	if !lacks {
		return allRows, nil
	}
	state.lack = &lack{copied: Place{state.position.Stamp, state.chain}}
	return shortRows(from), nil
}

// The one-byte chunk that stands for each segment in a copy.
const (
	segmentHeld    = "h"
	segmentFollows = "f"
)

func (g *Group) exportSegments(out *chunkWriter, state *groupState, held *manifest) error {
	for i, col := range g.columns {
		for place, segment := range state.columns[i].Segments {
			var err error
			if _, ok := held.find(i, segment); ok {
				err = out.write([]byte(segmentHeld))
			} else if err = out.write([]byte(segmentFollows)); err == nil {
				err = col.Send(state.columns[i].Listed+place, segment, out.write)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// rowFilter returns "" for a row that a copy carries. For any other it returns the key at which the next such row may be,
// or the row's own if it does not know.
type rowFilter func(key, value string) (skipTo string)

// each visits the rows that pass, after the current one.
func (filter rowFilter) each(rows *kv.Cursor, visit func(key, value string) error) error {
	for more := rows.Next(); more; {
		switch skipTo := filter(rows.Key, rows.Value); skipTo {
		case "":
			if err := visit(rows.Key, rows.Value); err != nil {
				return err
			}
			more = rows.Next()
		case rows.Key:
			more = rows.Next()
		default:
			more = rows.Seek(skipTo)
		}
	}
	return rows.Err()
}

func allRows(_, _ string) string { return "" }

// shortRows leaves out the index's rows, and the chain's before a time.
func shortRows(chainFrom hlc.Timestamp) rowFilter {
	firstChainRow := chainPrefix + versionText(chainFrom)
	return func(key, _ string) string {
		switch {
		case key >= chainPrefix && key < firstChainRow:
			return firstChainRow
		case strings.HasPrefix(key, indexPrefix):
			return afterIndexRows
		}
		return ""
	}
}

// exportRows writes the rows after the current one, merged with some extra ones.
func exportRows(out *chunkWriter, rows *kv.Cursor, filter rowFilter, extra []Row) error {
	w := rowWriter{out: out}
	addExtraUpTo := func(key string) (err error) {
		for ; err == nil && len(extra) > 0 && extra[0].Key <= key; extra = extra[1:] {
			if extra[0].Key != key {
				err = w.add(extra[0].Key, viewString(extra[0].Value))
			}
		}
		return err
	}
	err := filter.each(rows, func(key, value string) error { return cmp.Or(addExtraUpTo(key), w.add(key, value)) })
	if err := cmp.Or(err, addExtraUpTo(afterIndexRows)); err != nil {
		return err
	}
	return w.end()
}
