package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/evidence"
)

const (
	pieceSection = "pieces"
	imageSection = "images"
	// pieceBytes of history, before compression, seal a piece.
	pieceBytes = 32 << 20
	// maxPieceBytes leaves room for the page that passes pieceBytes, and for the largest row.
	maxPieceBytes = 256 << 20
	// maxReadBytes is for the images of release 0.5.0, which could put 256 of the largest kits in one object.
	maxReadBytes = 1 << 30
)

var errDamaged = errors.New("damaged")

// piece names an object by the hash of its content, which is stored with Zstandard in Bytes.
type piece struct {
	SHA256 evidence.Hash `json:"sha256"`
	Bytes  int64         `json:"bytes"`
	// Image names the folder of a piece that only one set of images needs.
	Image evidence.Stamp `json:"image,omitzero"`
}

func (p piece) name() string {
	section := pieceSection
	if p.Image != 0 {
		section = imageSection + "/" + hlc.Timestamp(p.Image).String()
	}
	return section + "/" + p.SHA256.String() + ".zst"
}

// With these options and no stream, neither coder can fail or start a goroutine.
func newEncoder() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(parallelGroups))
	return e
}

func newDecoder() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(parallelGroups), zstd.WithDecoderMaxMemory(maxReadBytes))
	return d
}

func (b *Backup) read(ctx context.Context, p piece) ([]byte, error) {
	if err := ctx.Err(); err != nil { // a folder does not look
		return nil, err
	}
	stored, err := b.shelf.Get(ctx, p.name(), maxReadBytes)
	if err != nil {
		return nil, err
	}
	content, err := b.decoder.DecodeAll(stored, nil)
	if err != nil || sha256.Sum256(content) != p.SHA256 {
		return nil, fmt.Errorf("%s is %w", p.name(), errDamaged)
	}
	return content, nil
}
