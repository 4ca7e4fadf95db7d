package recantpb

import (
	"slices"
	"strings"
)

// MaxUnitKeys is the most keys that one undo reverts, or one resolve settles. Their values may come to MaxTransactionBytes.
const MaxUnitKeys = 1000

// Within reports whether a key has one of a token's prefixes. A token with none reaches every key.
func Within(prefixes []string, key string) bool {
	return len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}
