package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestFieldsAreReadAsTheStandardLibraryReadsThem(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		data := binary.AppendUvarint([]byte{7}, rng.Uint64()>>rng.IntN(64))
		for range rng.IntN(1 << rng.IntN(9)) {
			data = append(data, byte(rng.Uint32()))
		}
		data[rng.IntN(len(data))] |= 0x80
		data = data[:1+rng.IntN(len(data))]
		want, size := binary.Uvarint(data[1:])

		r := NewReader(data)
		r.Byte()
		field := r
		if got := r.Uvarint(); got != want || r.Failed() != (size <= 0) || size > 0 && r.Len() != len(data)-1-size {
			t.Fatalf("%x gave %d and left %d bytes", data, got, r.Len())
		}
		fits := size > 0 && want <= uint64(r.Len())
		if got := field.Bytes(); field.Failed() == fits || fits && !bytes.Equal(got, data[1+size:][:want]) || !fits && (got != nil || field.More()) {
			t.Fatalf("%x gave the field %x", data, got)
		}
	}
}
