package intake

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/readable"
)

// Period is what a date or a time stands for: from Start up to, and not including, End.
type Period struct {
	Start hlc.Timestamp
	// End is zero for a version or a time of day, which is an instant.
	End hlc.Timestamp
	// Zone is the zone that it was read in, or nil if it was exact as written.
	Zone *time.Location
}

var calendarForms = []struct {
	layout              string
	years, months, days int
}{
	{"2006", 1, 0, 0}, {"2006-01", 0, 1, 0}, {"2006-01-02", 0, 0, 1},
	{layout: "2006-01-02T15:04"}, {layout: "2006-01-02T15:04:05"}, {layout: "2006-01-02 15:04"}, {layout: "2006-01-02 15:04:05"},
}

// Versions lie between these years. Four digits outside them were probably meant as a time of day.
const firstYear, lastYear = 1970, 2262

var fraction = regexp.MustCompile(`^\.\d+`)

// ParsePeriod reads a version, an RFC 3339 time, or a year, month, day or time of day in a zone.
// A zone that is written after it takes the place of the one given.
func ParsePeriod(text string, zone *time.Location) (Period, error) {
	text = strings.TrimSpace(text)
	if exact, err := hlc.ParseBound(text); !errors.Is(err, hlc.ErrNotATime) {
		return Period{Start: exact}, err
	}
	for i := len(calendarForms) - 1; i >= 0; i-- {
		form := calendarForms[i]
		n := min(len(form.layout), len(text))
		if strings.HasSuffix(form.layout, ":05") {
			n += len(fraction.FindString(text[n:]))
		}
		wall, err := time.Parse(form.layout, strings.ToUpper(text[:n]))
		rest, instant := text[n:], form.years+form.months+form.days == 0
		// In "2027-03-01:00" the hyphen is more likely a slip than an offset.
		if err != nil || rest != "" && !strings.ContainsAny(rest[:1], " Zz+") && (rest[0] != '-' || !instant) {
			continue
		}
		if wall.Year() < firstYear || wall.Year() > lastYear && form.years > 0 {
			return Period{}, fmt.Errorf("no change can be from the year %d; give a time of day with its date, as in 2027-03-01T14:30", wall.Year())
		}
		if rest != "" {
			if zone, err = readable.ParseZone(strings.TrimSpace(rest)); err != nil {
				return Period{}, err
			}
		}
		first, times := occurrences(wall, zone)
		if !instant {
			end, _ := occurrences(wall.AddDate(form.years, form.months, form.days), zone)
			return Period{hlc.FromTime(first), hlc.FromTime(end), zone}, nil
		}
		if times != 1 {
			return Period{}, fmt.Errorf("the clocks of %s change then, and show %s %d times; give an offset such as +01:00", zone, text[:n], times)
		}
		return Period{Start: hlc.FromTime(first), Zone: zone}, nil
	}
	return Period{}, fmt.Errorf("%.40q is neither a version nor a date such as 2027-03, 2027-03-01 or 2027-03-01T09:30", text)
}

// occurrences returns when a zone's clocks first reach a reading, and how many times they show it.
func occurrences(wall time.Time, zone *time.Location) (first time.Time, times int) {
	_, early := wall.Add(-24 * time.Hour).In(zone).Zone()
	_, late := wall.Add(24 * time.Hour).In(zone).Zone()
	for _, offset := range []int{late, early} {
		at := wall.Add(-time.Duration(offset) * time.Second)
		if _, actual := at.In(zone).Zone(); actual == offset && !at.Equal(first) {
			first, times = at, times+1
		}
	}
	if times == 0 { // they jump over it
		first, _ = wall.Add(-time.Duration(early) * time.Second).In(zone).ZoneBounds()
	}
	return first, times
}
