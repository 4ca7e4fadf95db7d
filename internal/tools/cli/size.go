package cli

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

var sizeUnits = []string{"B", "KiB", "MiB", "GiB", "TiB"}

func bytesText(bytes uint64) string {
	size, unit := float64(bytes), 0
	for ; size >= 1024 && unit < len(sizeUnits)-1; unit++ {
		size /= 1024
	}
	return fmt.Sprintf("%.*f %s", min(unit, 1), size, sizeUnits[unit])
}

// parseBytes reads a size such as 512MiB, or a number of bytes.
func parseBytes(text string) (int64, error) {
	number, shift := text, 0
	for unit, name := range sizeUnits {
		if rest, ok := strings.CutSuffix(text, name); ok {
			number, shift = rest, 10*unit
		}
	}
	n, err := strconv.ParseInt(number, 10, 64)
	if err != nil || n <= 0 || n > math.MaxInt64>>shift {
		return 0, fmt.Errorf("%.40q is not a size such as 512MiB or 4GiB", text)
	}
	return n << shift, nil
}
