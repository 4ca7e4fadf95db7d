// Package cursor encodes the position of a paged list. A cursor holds the list's cut, so that the
// last page agrees with the first, and works only with the query that produced it.
package cursor

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	formatVersion = 1
	// formatWithMember is refused by a node that would take the cursor to be past all its Key's rows.
	formatWithMember = 2
	headerBytes      = 4 + 1 + 8 + 8 // checksum, format, AsOf, Version
)

// Cursor is the cut of a list and the last row that it returned. It is not signed: a caller could
// forge one, so AsOf must be admitted like any other time that a caller sends.
type Cursor struct {
	AsOf, Version hlc.Timestamp
	Key           string
	// Member, unless it is empty, says how far the list has come among several rows that share Version and Key. Key then has no zero byte.
	Member string
}

// Encode returns c as text that is safe in a URL.
func Encode(c Cursor, query []byte) string {
	b := append(make([]byte, 4, headerBytes+len(c.Key)), formatVersion)
	b = binary.BigEndian.AppendUint64(b, uint64(c.AsOf))
	b = binary.BigEndian.AppendUint64(b, uint64(c.Version))
	if b = append(b, c.Key...); c.Member != "" {
		b = append(append(b, 0), c.Member...)
		b[4] = formatWithMember
	}
	binary.BigEndian.PutUint32(b, checksum(query, b[4:]))
	return base64.RawURLEncoding.EncodeToString(b)
}

// Decode reverses Encode.
func Decode(text string, query []byte) (Cursor, error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(b) < headerBytes || b[4] != formatVersion && b[4] != formatWithMember || binary.BigEndian.Uint32(b) != checksum(query, b[4:]) {
		return Cursor{}, recantpb.Invalidf("the cursor is damaged or belongs to another query; send it back unchanged, with the same filters")
	}
	c := Cursor{
		AsOf:    hlc.Timestamp(binary.BigEndian.Uint64(b[5:])),
		Version: hlc.Timestamp(binary.BigEndian.Uint64(b[13:])),
		Key:     string(b[headerBytes:]),
	}
	if b[4] == formatWithMember {
		c.Key, c.Member, _ = strings.Cut(c.Key, "\x00")
	}
	return c, nil
}

func checksum(query, body []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(query), crc32.IEEETable, body)
}
