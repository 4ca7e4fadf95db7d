package local

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// coreBits allows for the 1,024 cores that an affinity mask holds.
const coreBits = 10

// parseCores reads a list such as "0-5,8", and returns each core once, in order.
func parseCores(list string) ([]int, error) {
	if list == "" {
		return nil, nil
	}
	var cores []int
	for span := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(span, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.ParseUint(from, 10, coreBits)
		last, lastErr := strconv.ParseUint(to, 10, coreBits)
		if firstErr != nil || lastErr != nil || first > last {
			return nil, fmt.Errorf("%.40q is not a list of cores such as 0-5,8", list)
		}
		for core := first; core <= last; core++ {
			cores = append(cores, int(core))
		}
	}
	slices.Sort(cores)
	return slices.Compact(cores), nil
}
