package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// The first byte of a healing replica's request. docs/storage.md has the rest, and the replies.
const (
	wantsKits     = 'k'
	wantsSegments = 's'
	wantsOldRows  = 'r'
)

const (
	// A reply ends after so many segments, so that the columns go back together.
	suppliedSegments = 4
	// The rows of one reply become one table, of about a segment's size at suppliedRowBytes each.
	suppliedRowBytes = 16
)

var errBadRequest = errors.New("the request for history is malformed")

func kitsRequest(at Place, versions []hlc.Timestamp) []byte {
	request, last := at.append([]byte{wantsKits}), hlc.Timestamp(0)
	for _, version := range versions {
		request, last = codec.AppendUvarints(request, uint64(version-last)), version
	}
	return request
}

func segmentsRequest(col, newest, count int) []byte {
	return codec.AppendUvarints([]byte{wantsSegments, byte(col)}, uint64(newest), uint64(count))
}

func oldRowsRequest(upTo Place, from string) []byte {
	return append(upTo.append([]byte{wantsOldRows}), from...)
}

// Supply answers a request from another replica's Heal. It need not be Whole, or even sound, to give the segments that it has.
func (g *Group) Supply(w io.Writer, request []byte) error {
	if g.disowned.Load() { // one that is only disputed may share its older history
		return errDisowned
	}
	r, out := codec.NewReader(request), &chunkWriter{w: w}
	switch r.Byte() {
	case wantsKits:
		return g.notice(g.supplyKits(out, &r))
	case wantsSegments:
		return g.notice(g.supplySegments(out, &r))
	case wantsOldRows:
		return g.notice(g.supplyOldRows(out, &r))
	}
	return errBadRequest
}

// checkShares returns an error unless this replica's history passes through a place.
func (g *Group) checkShares(at Place) error {
	if g.Applied().Stamp < at.Stamp {
		return errors.New("this replica is behind the caller's")
	}
	chain, err := g.Chain(at.Stamp)
	if err == nil && chain != at.Chain {
		return errors.New("this replica's history differs from the caller's")
	}
	return err
}

func (g *Group) supplyKits(out *chunkWriter, request *codec.Reader) error {
	at := readPlace(request)
	var versions []hlc.Timestamp
	for last := hlc.Timestamp(0); request.More(); versions = append(versions, last) {
		gap := hlc.Timestamp(request.Uvarint())
		if gap == 0 || gap > at.Stamp-last {
			return errBadRequest
		}
		last += gap
	}
	if request.Failed() {
		return errBadRequest
	}
	if err := g.checkShares(at); err != nil {
		return err
	}
	for found := new(kitBatch); len(versions) > 0; versions = versions[len(found.versions):] {
		if err := collectNextKits(g, versions, found); err != nil {
			// The versions are the caller's word, so the absence of one is not this replica's damage.
			return fmt.Errorf("building kits: %s", err.Error())
		}
		if err := found.each(func(_ hlc.Timestamp, kit []byte) error { return out.write(kit) }); err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) supplySegments(out *chunkWriter, request *codec.Reader) error {
	i, number, count := request.Byte(), int(request.Uvarint()), min(request.Uvarint(), suppliedSegments)
	if !request.Done() || i >= columnCount {
		return errBadRequest
	}
	for col := g.columns[i]; count > 0; number, count = number-1, count-1 {
		e, err := col.Entry(number)
		if errors.Is(err, column.ErrUnsynced) {
			err = g.store.Checkpoint()
		}
		if errors.Is(err, column.ErrNotLocal) {
			break
		}
		if err == nil {
			err = out.write(e.Append(nil))
		}
		if err == nil {
			err = col.Send(number, e.Segment, out.write)
		}
		if err != nil {
			return err
		}
	}
	return out.write(nil)
}

// isOldRow reports whether a row is of the chain or the index, for a block that starts at or below a time.
func isOldRow(key string, upTo hlc.Timestamp) bool {
	return (strings.HasPrefix(key, chainPrefix) || strings.HasPrefix(key, indexPrefix)) && len(key) > versionBytes && versionOf(key[len(key)-versionBytes:]) <= upTo
}

// supplyOldRows ends with the key from which to go on, which is empty after the last row.
func (g *Group) supplyOldRows(out *chunkWriter, request *codec.Reader) error {
	at, from := readPlace(request), string(request.Rest())
	if request.Failed() {
		return errBadRequest
	}
	err := cmp.Or(g.checkOldRows(0), g.checkShares(at))
	if err == nil && g.Durable().Stamp < at.Stamp {
		err = g.store.Checkpoint()
	}
	if err != nil {
		return err
	}
	rows, err := g.cursor()
	if err != nil {
		return err
	}
	defer rows.Close()
	if err := g.checkOldRows(0); err != nil {
		return err
	}
	last, err := g.columns[metaColumn].BlockOf(at.Stamp)
	if err != nil {
		return err
	}
	// Another peer may have rows that this one has packed, so the caller goes on just after the last that was seen.
	w, unpack, next := rowWriter{out: out}, unpacker{group: g}, ""
	for left, ok := max(g.store.opts.SegmentBytes, 4*int64(g.store.opts.BlockBytes))/suppliedRowBytes, rows.Seek(max(from, chainPrefix)); ok && rows.Key < afterIndexRows; left-- {
		switch {
		case left == 0:
			next, ok = from, false
		case rows.Key >= afterChainRows && rows.Key < indexPrefix:
			from, ok = indexPrefix, rows.Seek(indexPrefix)
		default:
			if isPacked(rows.Key, rows.Value) && blockOfRow(rows.Key) >= last {
				err = unpack.plainRows(rows.Key, rows.Value, from, at.Stamp, w.add)
			} else if isOldRow(rows.Key, at.Stamp) {
				err = w.add(rows.Key, rows.Value)
			}
			from = rows.Key + "\x00"
			ok = err == nil && rows.Next()
		}
	}
	if err := cmp.Or(err, rows.Err()); err != nil {
		return err
	}
	if err := w.end(); err != nil {
		return err
	}
	return out.write([]byte(next))
}
