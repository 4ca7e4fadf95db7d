package hlc

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// TimeLayout is RFC 3339 with every digit of a version, so times sort as text and read back exactly.
const TimeLayout = "2006-01-02T15:04:05.000000000Z07:00"

// ErrNotATime is ParseBound's error for text in none of its forms.
var ErrNotATime = errors.New("neither a version nor an RFC 3339 time such as 2027-03-01T00:00:00Z")

// ParseBound reads a version or an RFC 3339 time. It refuses a number that could be a Unix time.
func ParseBound(text string) (Timestamp, error) { return parseBound(text, time.Now()) }

func parseBound(text string, now time.Time) (Timestamp, error) {
	version, err := Parse(text)
	switch {
	case err == nil && (!version.looksDecimal() || version.predatesLetters(now)):
		return version, nil
	case err == nil:
		return 0, recantpb.Invalidf("%s is ambiguous: in Unix microseconds it is %s, and as a version %s; give the time that you mean",
			text, version.asMicroseconds().Format(time.RFC3339Nano), version.Time().Format(time.RFC3339Nano))
	case bareNumber.MatchString(text):
		return 0, recantpb.Invalidf("%.40s is ambiguous, as a number has no unit; give a version, or a time such as 2027-03-01T00:00:00Z", text)
	}
	t, ok := parseRFC3339(text)
	if !ok {
		return 0, fmt.Errorf("%.40q is %w", text, ErrNotATime)
	}
	return FromTime(t), nil
}

// bareNumber is too long for a year.
var bareNumber = regexp.MustCompile(`^\d{5,}(\.\d+)?$`)

// parseRFC3339 adds what the RFC allows and package time does not: small letters, a space for the T, and
// leap seconds. Unix time has no room for those, so all of one is the moment at which it ends.
func parseRFC3339(text string) (time.Time, bool) {
	const dateLen, minuteLen = len("2006-01-02"), len("2006-01-02T15:04")
	text = strings.ToUpper(text)
	if len(text) <= minuteLen {
		return time.Time{}, false
	}
	if text[dateLen] == ' ' {
		text = text[:dateLen] + "T" + text[dateLen+1:]
	}
	rest, leap := strings.CutPrefix(text[minuteLen:], ":60")
	if leap {
		text = text[:minuteLen] + ":59" + rest
	}
	t, err := time.Parse(time.RFC3339Nano, text)
	if err != nil || !leap {
		return t, err == nil
	}
	end := t.UTC().Truncate(time.Second).Add(time.Second)
	return end, end.Equal(time.Date(end.Year(), end.Month(), 1, 0, 0, 0, 0, time.UTC)) // only months end with one
}

// Lettered returns the first timestamp from t on that may be issued, which is at most 10 ns later. Its
// text has a letter, because 16 decimal digits are also the present in Unix microseconds.
func (t Timestamp) Lettered() Timestamp {
	if t.looksDecimal() {
		return t&^0xf | 0xa
	}
	return t
}

// looksDecimal reports whether t's text has no letter and no leading zero.
func (t Timestamp) looksDecimal() bool {
	const eights = 0x8888888888888888 // a letter has this bit, and one of the next two
	return t&(t<<1|t<<2)&eights == 0 && t>>60 != 0
}

// predatesLetters reports whether a timestamp that looks decimal can only be a version that format 1 issued,
// as that did not skip them. It could issue none before 31 January 2027, whose digits are 2030 in microseconds.
func (t Timestamp) predatesLetters(now time.Time) bool {
	const first = 0x1900000000000000
	horizon := now.AddDate(1, 0, 0)
	return t >= first && t.Time().Before(horizon) && t.asMicroseconds().After(horizon)
}

// asMicroseconds reads the text of a timestamp that looks decimal as a Unix time.
func (t Timestamp) asMicroseconds() time.Time {
	n, _ := strconv.ParseInt(t.String(), 10, 64) // 16 digits fit
	return time.UnixMicro(n).UTC()
}

// CheckUnit refuses a number that is a Unix time from 2017 to 2049 in another unit. As nanoseconds it would
// be in January 1970, so as a lower bound it would select all of history.
func (t Timestamp) CheckUnit() error {
	for i, unit := range [...]string{"seconds", "milliseconds", "microseconds"} {
		if seconds := t / [...]Timestamp{1, 1e3, 1e6}[i]; 1.5e9 <= seconds && seconds < 2.5e9 {
			return recantpb.Invalidf("the time %d is ambiguous: it looks like Unix %s, but as a version, which counts nanoseconds, it is %s",
				uint64(t), unit, t.Time().Format(time.RFC3339Nano))
		}
	}
	return nil
}
