package peer

import (
	"bytes"
	"testing"
)

func FuzzFrames(f *testing.F) {
	f.Add(appendFrame(nil, Raft, 42, func(buf []byte) []byte { return append(buf, "payload"...) }))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 1, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, stream []byte) {
		var again []byte
		for frames := (frameReader{in: bytes.NewReader(stream)}); ; {
			kind, clock, payload, err := frames.next()
			if err != nil {
				break
			}
			again = appendFrame(again, kind, clock, func(buf []byte) []byte { return append(buf, payload...) })
		}
		if !bytes.HasPrefix(stream, again) {
			t.Fatalf("the frames of %x encode as %x", stream, again)
		}
	})
}
