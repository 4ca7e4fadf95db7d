package archive

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// chunkBytes is the least that a table can check. It crosses a network in much less than a round trip, and keeps the
// table of a full segment to 16 KiB.
const chunkBytes = 64 << 10

// ErrBad is wrapped by the error for a bundle that the archive has lost or altered.
var ErrBad = errors.New("is missing or altered")

// ErrUnreadable is wrapped by the error for a bundle that an archive does not give, though it answers.
var ErrUnreadable = errors.New("cannot be read")

type hash = [sha256.Size]byte

// Bundle describes one object of the archive: a sealed segment's file, and then a table with the SHA-256
// of each of its chunks. The description is kept in the group's log, so the archive is trusted with nothing.
type Bundle struct {
	column.Entry
	// Hash is that of the whole object, and names it. TableHash lets a reader check a part.
	Hash, TableHash hash
	// derived says that it is a piece of a Derived file.
	derived bool
}

// Name returns the object's name.
func (b Bundle) Name() string {
	text := hex.EncodeToString(b.Hash[:])
	if b.derived {
		return "indexes/" + text[:2] + "/" + text
	}
	return "bundles/" + text[:2] + "/" + text
}

func chunksIn(size int64) int { return int((size + chunkBytes - 1) / chunkBytes) }

// TableBytes returns how much a bundle adds to a file of some size.
func TableBytes(size int64) int { return chunksIn(size) * sha256.Size }

// Bytes returns the object's size.
func (b Bundle) Bytes() int64 { return b.Size + int64(TableBytes(b.Size)) }

// Append appends the encoded description.
func (b Bundle) Append(dst []byte) []byte {
	return append(append(b.Entry.Append(dst), b.Hash[:]...), b.TableHash[:]...)
}

// Decode decodes what Append wrote.
func Decode(data []byte) (b Bundle, err error) {
	r := codec.NewReader(data)
	b.Entry = column.ReadEntry(&r)
	copy(b.Hash[:], r.Take(sha256.Size))
	copy(b.TableHash[:], r.Take(sha256.Size))
	if !r.Done() {
		return Bundle{}, codec.Damaged("a bundle's description is malformed")
	}
	return b, nil
}

// Pack appends the table to a segment's file, which makes it an object. It calls step for each chunk.
func Pack(e column.Entry, file []byte, step func() error) (_ Bundle, object []byte, err error) {
	whole, object := sha256.New(), file
	for chunk := range slices.Chunk(file, chunkBytes) {
		if err := step(); err != nil {
			return Bundle{}, nil, err
		}
		sum := sha256.Sum256(chunk)
		object = append(object, sum[:]...)
		whole.Write(chunk)
	}
	whole.Write(object[len(file):])
	e.Generation = 0 // it is one replica's own
	return Bundle{Entry: e, Hash: hash(whole.Sum(nil)), TableHash: sha256.Sum256(object[len(file):])}, object, nil
}

// Holds reports whether an object is the bundle.
func (b Bundle) Holds(object []byte) bool {
	sound, _ := b.holds(object, func() error { return nil })
	return sound
}

// holds reports whether an object is the bundle. Each chunk is checked as a reader of it would check it, and
// the table then vouches for all of them.
func (b Bundle) holds(object []byte, step func() error) (bool, error) {
	if int64(len(object)) != b.Bytes() || sha256.Sum256(object[b.Size:]) != b.TableHash {
		return false, nil
	}
	for i := range chunksIn(b.Size) {
		if err := step(); err != nil {
			return false, err
		}
		if start := int64(i) * chunkBytes; !matches(object[b.Size:], i, object[start:min(start+chunkBytes, b.Size)]) {
			return false, nil
		}
	}
	return true, nil
}

func matches(table []byte, number int, chunk []byte) bool {
	return sha256.Sum256(chunk) == hash(table[number*sha256.Size:])
}
