package recantpb

import (
	"slices"
	"strings"
)

// Limits on what one undo reverts, or one resolve settles. The values that it leaves may come to MaxTransactionBytes.
const (
	MaxUnitKeys = 1000
	// MaxUnitBytes is for its values before and after. A page can hold those twice over, as it does with fields, beside the longest keys and reasons.
	MaxUnitBytes = 12 << 20
	// MaxUnitIndexBytes is for the rows that it writes in indexes, all of which may be in one entry of a log. No caller's transaction can reach it.
	MaxUnitIndexBytes = 64 << 20
)

// MaxTransactionPageBytes is how far a page grows to hold its first transaction whole. It divides one that is larger still.
const MaxTransactionPageBytes = MaxBatchBytes

// Within reports whether a key has one of a token's prefixes. A token with none reaches every key.
func Within(prefixes []string, key string) bool {
	return len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}
