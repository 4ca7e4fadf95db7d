package grpcserve

import (
	"encoding/binary"
	"testing"
)

func TestTheStartOfTheNextMessageKeepsNoLargeOneInMemory(t *testing.T) {
	const size = 4 << 20
	input := make([]byte, prefixBytes+size+1)
	binary.BigEndian.PutUint32(input[1:], size)
	c := &Call{conn: new(conn), input: input, inputEnded: true, maxMessageBytes: size}
	if _, err := c.next(); err != nil {
		t.Fatal(err)
	}
	if len(c.input) != 1 || &c.input[0] == &input[len(input)-1] {
		t.Errorf("%d bytes are left, in the message's memory", len(c.input))
	}
}
