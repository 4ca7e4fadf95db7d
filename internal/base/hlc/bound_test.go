package hlc

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestBoundsAreReadAsMeantOrRefused(t *testing.T) {
	now := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	for text, want := range map[string]string{
		"18fae27693b40000":            "2027-01-15T08:00:00Z",
		"0000000000000001":            "1970-01-01T00:00:00.000000001Z",
		"1905000000000000":            "2027-02-17T06:53:45.83175168Z", // format 1 could issue it
		"2020-01-01t00:00:00z":        "2020-01-01T00:00:00Z",
		"2020-01-01 01:00:00.5+01:00": "2020-01-01T00:00:00.5Z",
		"2016-12-31T23:59:60Z":        "2017-01-01T00:00:00Z",
		"2016-12-31T23:59:60.75z":     "2017-01-01T00:00:00Z",
		"1990-12-31T15:59:60-08:00":   "1991-01-01T00:00:00Z",
		"2016-12-30T23:59:60Z":        "neither",
		"2016-12-31T23:59:60+01:00":   "neither",
		"2016-12-31T23:59:61Z":        "neither",
		"2020-01-01T00:00:00":         "neither",
		"1799236523874686":            "in Unix microseconds it is 2027-01-06T11:55:23.874686Z",
		"1893456000000000":            "ambiguous", // 2030 in microseconds
		"2026030109300000":            "ambiguous", // a date and a time
		"1799236523":                  "ambiguous",
		"1799236523.874686":           "ambiguous",
		"1799236523874":               "ambiguous",
		"1799236523874686000":         "ambiguous",
		"20270301":                    "ambiguous",
	} {
		bound, err := parseBound(text, now)
		if got := bound.Time().Format(time.RFC3339Nano); err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %s, %v; want %s", text, got, err, want)
		}
	}
}

func TestInAnyYearVersionsAreAcceptedAndMicrosecondsAreNot(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	skipped := 0
	for range 200_000 {
		now := time.Unix(1.2e9+rng.Int64N(2e9), rng.Int64N(1e9))
		stamp := FromTime(now)
		version := stamp.Lettered()
		if version != stamp {
			skipped++
		}
		if got, err := parseBound(version.String(), now.AddDate(rng.IntN(20), 0, 0)); got != version || version-stamp > 10 {
			t.Fatalf("%s was issued at %s, and is read as %s, %v", version, stamp, got, err)
		}
		if got, err := parseBound(strconv.FormatInt(now.UnixMicro(), 10), now); err == nil {
			t.Fatalf("%v in microseconds is read as %v", now, got.Time())
		}
	}
	if skipped == 0 {
		t.Error("no stamp looked decimal")
	}
}

func TestNumbersInAnotherUnitAreRefused(t *testing.T) {
	now := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	for n, refused := range map[int64]bool{
		now.Unix(): true, now.UnixMilli(): true, now.UnixMicro(): true, now.UnixNano(): false, 0: false, 1: false, int64(time.Hour): false,
	} {
		if err := Timestamp(n).CheckUnit(); (err != nil) != refused {
			t.Errorf("%d: %v", n, err)
		}
	}
}

func FuzzParseBound(f *testing.F) {
	for _, seed := range []string{"18f3a0c2d4e5b607", "2027-03-01T00:00:00+01:00", "0001-01-01T00:00:00Z", "9999-12-31T23:59:59Z", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		bound, err := ParseBound(text)
		if err != nil {
			return
		}
		if again, err := Parse(bound.String()); err != nil || again != bound {
			t.Fatalf("%q gives %s, which reads back as %s, %v", text, bound, again, err)
		}
	})
}
