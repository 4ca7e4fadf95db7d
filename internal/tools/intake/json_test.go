package intake

import (
	"strings"
	"testing"
)

func TestNoLineInsideABadObjectIsARow(t *testing.T) {
	const (
		good = `{"id":1}` + "\n"
		bad  = "2 invalid: malformed JSON"
		stop = "stop: invalid: line 2: malformed JSON"
	)
	for _, indent := range []string{"  ", "\t", ""} {
		file := func(lines string) string {
			return good + strings.NewReplacer("|", "\r\n", ">", indent).Replace(lines)
		}
		byID := Options{Key: "id"}
		checkReadings(t, []reading{
			{file(`{"id":2,"t":"]}\"","d":[|>{"id":8},|>{"id":9}|]}|{"id":3}`), byID, []string{"1 1 ", "2 2 ", `{"id":8},`, `{"id":9}`, "]}", "6 3 "}},
			{file(`{"id":2,"n":NaN,"d":[|>{"id":8}|]}|{"id":3}`), byID, []string{"1 1 ", stop}},
			{file(`{"id":2,"t":"5" pipe","d":[|>{"id":8}|]}|{"id":3}`), byID, []string{"1 1 ", stop}},
			{file(`{"id":2,"d":[|>{"id":7}|>{"id":8}|>{"id":9}|]}|{"id":3}`), byID,
				[]string{"1 1 ", stop}},
			// These lost their end or their start.
			{file(`{"id":2,"d":[|>{"id":8}|`), byID, []string{"1 1 ", stop}},
			{file(`{"id":2,"d":|>{"id":8}|{"id":3}`), byID, []string{"1 1 ", stop}},
			{file(`>{"id":8}|]}|{"id":3}`), byID, []string{"1 1 ", stop}},
			{file(`{"id":2,"d":["5" pipe"]}|{"id":3}|{"id":4}`), byID, []string{"1 1 ", bad, "3 3 ", "4 4 "}},
			{file(`{"id":2,"d":["C:\tmp\"]}|{"id":3}|{"id":4}`), byID, []string{"1 1 ", bad, "3 3 ", "4 4 "}},
			{file(`{"id":2,"d":[{"id":8}|{"id":3}|{"id":4}`), byID, []string{"1 1 ", bad, "3 3 ", "4 4 "}},
			// No object could follow these lines inside another.
			{file(`{"id":2,"d":["An|{"id":3}|{"id":4,"n":1|{"id":5}`), byID, []string{"1 1 ", bad, "3 3 ", "4 invalid: malformed", "5 5 "}},
		})
	}
}
