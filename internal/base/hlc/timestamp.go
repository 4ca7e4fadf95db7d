// Package hlc owns time: the timestamps that serve as versions, the hybrid logical clock that
// issues them, and the time that the nodes agree on. No promise rests on a wall clock being right;
// those only keep versions near real time.
package hlc

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"time"
)

// Timestamp is Unix nanoseconds. The logical counter is the same number: a tick adds one, so it
// carries into the time. Zero means "none".
type Timestamp uint64

// Max is above every timestamp that a clock issues.
const Max Timestamp = math.MaxInt64

const textLen = 16

// FromTime returns the timestamp for t, clamped to the range from 1 to Max.
func FromTime(t time.Time) Timestamp {
	return Timestamp(max(t.Sub(time.Unix(0, 0)), 1))
}

// Time returns the timestamp as a time in UTC.
func (t Timestamp) Time() time.Time { return time.Unix(0, int64(t)).UTC() }

// Add returns the timestamp d later.
func (t Timestamp) Add(d time.Duration) Timestamp { return t + Timestamp(d) }

// String returns 16 hexadecimal digits, which sort as the timestamps do.
func (t Timestamp) String() string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(nil, uint64(t)))
}

// Parse reads a version as String writes it.
func Parse(text string) (Timestamp, error) {
	n, err := strconv.ParseUint(text, 16, 63)
	if err != nil || len(text) != textLen || n == 0 {
		return 0, fmt.Errorf("%.40q is not a version", text)
	}
	return Timestamp(n), nil
}
