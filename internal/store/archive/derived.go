package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// A derived file can be made again from history, so no log lists it and no scrub reads it. It is stored in
// pieces, each like a bundle, and its owner keeps a ticket with their hashes.

const derivedPieceBytes, derivedAheadBytes = 16 << 20, 1 << 20

// PutDerived stores a file, and returns its ticket. Replicas often have the same file, so it looks before it writes.
func (p Present) PutDerived(ctx context.Context, job Job, file io.Reader) (ticket []byte, _ error) {
	for {
		piece, err := io.ReadAll(io.LimitReader(file, derivedPieceBytes))
		if err != nil {
			return nil, err
		}
		if len(piece) == 0 {
			break
		}
		b, object, err := Pack(column.Entry{Segment: column.Segment{Size: int64(len(piece))}}, piece, job.Step)
		if err != nil {
			return nil, err
		}
		b.derived = true
		if _, err = p.Get(ctx, job, b); errors.Is(err, ErrBad) {
			err = p.Put(ctx, job, b, object)
		}
		if err != nil {
			return nil, err
		}
		ticket = append(append(binary.AppendUvarint(ticket, uint64(b.Size)), b.Hash[:]...), b.TableHash[:]...)
	}
	job.Pause()
	if err := p.findMarker(ctx); err != nil { // a mount may have gone since the first look
		return nil, p.absent(err)
	}
	return ticket, nil
}

// Derived reads a derived file, for one goroutine.
type Derived struct {
	pieces []remote
	// The reads have gone from start to end with no long jump.
	start, end int64
}

// OpenDerived returns the file that a ticket stands for. It reads nothing.
func (a *Archive) OpenDerived(ticket []byte) *Derived {
	d := &Derived{}
	for r := codec.NewReader(ticket); r.More(); {
		b := Bundle{derived: true}
		b.Size = int64(r.Uvarint())
		copy(b.Hash[:], r.Take(uint64(len(b.Hash))))
		copy(b.TableHash[:], r.Take(uint64(len(b.Hash))))
		d.pieces = append(d.pieces, remote{a, b})
	}
	return d
}

// ReadAt fills buf with bytes that it has checked. A place that lacks the marker, such as a folder that is not mounted, gives no ErrBad.
func (d *Derived) ReadAt(buf []byte, offset int64) error {
	if offset < d.end || offset > d.end+chunkBytes {
		d.start = offset
	}
	for d.end = offset + int64(len(buf)); len(buf) > 0; {
		i, at := offset/derivedPieceBytes, offset%derivedPieceBytes
		n := min(int64(len(buf)), derivedPieceBytes-at)
		if i >= int64(len(d.pieces)) || at+n > d.pieces[i].bundle.Size {
			return ErrBad
		}
		piece := &d.pieces[i]
		if run := d.end - d.start; run > chunkBytes {
			piece.Prefetch(at+n, min(at+n+min(run, derivedAheadBytes), piece.bundle.Size))
		}
		if err := piece.ReadAt(buf[:n], at); errors.Is(err, ErrBad) {
			_, absent := piece.archive.Present(piece.archive.ctx, Job{Pause: func() {}})
			return cmp.Or(absent, err)
		} else if err != nil {
			return err
		}
		buf, offset = buf[n:], offset+n
	}
	return nil
}
