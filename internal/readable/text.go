// Package readable writes what is stored in the forms that people read: times, versions, and the cells of a
// spreadsheet. The command line's lists and the cluster's signed exports share it, so they agree byte for byte.
package readable

import (
	"fmt"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // zones must not depend on what the machine has installed
	"unicode/utf8"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Version returns a version, or nothing for zero.
func Version(version uint64) string {
	if version == 0 {
		return ""
	}
	return hlc.Timestamp(version).String()
}

// Moment writes a time so that it reads back as the same version. Rounding would name an earlier change.
func Moment(t hlc.Timestamp, zone *time.Location) string {
	at := t.Time().In(zone)
	if at.Nanosecond() == 0 {
		return at.Format(time.RFC3339)
	}
	return at.Format(hlc.TimeLayout)
}

// ParseZone reads a name such as Europe/London, UTC or Local, or an offset such as +01:00.
func ParseZone(name string) (*time.Location, error) {
	if t, err := time.Parse("Z07:00", strings.ToUpper(name)); err == nil {
		_, offset := t.Zone()
		return time.FixedZone(name, offset), nil
	}
	zone, err := time.LoadLocation(name)
	if err != nil {
		return nil, fmt.Errorf("%.40q is not a time zone such as Europe/London, UTC, Local or +01:00", name)
	}
	return zone, nil
}

// Ref returns KEY@VERSION.
func Ref(ref *recantpb.Ref) string {
	if ref == nil {
		return ""
	}
	return ref.Key + "@" + Version(ref.Version)
}

// Scans describes declared scans, for one cell.
func Scans(scans []*recantpb.ScanRange) string {
	parts := make([]string, len(scans))
	for i, scan := range scans {
		bounds := ""
		if scan.After != "" || scan.Through != "" {
			bounds = fmt.Sprintf("(%q,%q]", scan.After, scan.Through)
		}
		if len(scan.Equals) > 0 {
			bounds = fmt.Sprintf("{%q=%s}%s", scan.Field, scan.Equals, bounds)
		} else if scan.Field != "" {
			bounds = fmt.Sprintf("{%q=%s..%s}%s", scan.Field, scan.From, scan.To, bounds)
		}
		parts[i] = fmt.Sprintf("%q%s@%s", scan.Prefix, bounds, Version(scan.AsOf))
	}
	return strings.Join(parts, " ")
}

// Shorten cuts text to at most limit characters.
func Shorten(text string, limit int) string {
	if utf8.RuneCountInString(text) <= limit {
		return text
	}
	return fmt.Sprintf("%.*s…", limit-1, text)
}

// List joins the first parts of a list of so many, and counts the rest.
func List(parts []string, total int) string {
	if more := total - len(parts); more > 0 {
		parts = append(slices.Clip(parts), fmt.Sprintf("and %d more", more))
	}
	return strings.Join(parts, ", ")
}

// Step returns a value before and after a change.
func Step(before, after []byte, limit int) string {
	return Value(before, limit) + " → " + Value(after, limit)
}

// Value returns at most limit characters of a value.
func Value(value []byte, limit int) string {
	if len(value) == 0 {
		return "(none)"
	}
	return Shorten(string(value), limit)
}
