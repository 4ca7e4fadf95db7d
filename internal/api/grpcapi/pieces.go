package grpcapi

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harbor-mutual/recant/recantpb"
)

// Values are nearly all of a batch's reply, and to copy them into its encoding was a fifth of what a read
// cost. So the socket is handed the reply in pieces, with each large value where it already lies. Protobuf allows
// fields in any order, so a record's value goes last.
const (
	// A reply of leastPiecedBytes keeps at most four times as much scratch memory alive.
	leastPiecedBytes = 16 << 10
	// A value under leastPieceBytes is quicker to copy.
	leastPieceBytes = 512

	responseGet, getRecords, recordValue, recordPackedValue = 3, 1, 4, 23
)

// piecesOf encodes a reply to a get, and takes it apart in doing so.
func piecesOf(resp *recantpb.StreamResponse) [][]byte {
	get := resp.GetGet()
	size, list := get.SizeVT(), get.Records
	pieces := make([][]byte, 0, 2*len(list)+1)
	// Pieces of text may point into an array that it has outgrown, which does no harm.
	text := appendLength(make([]byte, 0, 64*len(list)+128), responseGet, size)
	for _, record := range list {
		text = appendLength(text, getRecords, record.SizeVT())
		value, field := record.Value, protowire.Number(recordValue)
		if record.PackedValue != nil {
			value, field = record.PackedValue, recordPackedValue
		}
		if len(value) < leastPieceBytes {
			text = appendMessage(text, record)
		} else {
			record.Value, record.PackedValue = nil, nil
			text = appendLength(appendMessage(text, record), field, len(value))
			pieces, text = append(pieces, text, value), text[len(text):]
		}
	}
	get.Records, resp.Reply = nil, nil
	return append(pieces, appendMessage(appendMessage(text, get), resp))
}

func appendLength(buf []byte, field protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buf, field, protowire.BytesType), uint64(length))
}

func appendMessage(buf []byte, m message) []byte {
	start := len(buf)
	buf = append(buf, make([]byte, m.SizeVT())...)
	_, _ = m.MarshalToSizedBufferVT(buf[start:]) // generated code has no way to fail
	return buf
}
