package recantpb

// A write's idempotency key is single-use if it has SingleUseKeyBytes and begins with SingleUsePrefix. Its sender
// promises that the rest is random, and that the key goes with no other write. A node then needs no row to
// remember a conditional write. No text is such a key, as the prefix is not UTF-8.
const (
	SingleUsePrefix   = "\xffone"
	SingleUseKeyBytes = 20
)

// IsSingleUse reports whether an idempotency key makes that promise.
func IsSingleUse(key []byte) bool {
	return len(key) == SingleUseKeyBytes && string(key[:len(SingleUsePrefix)]) == SingleUsePrefix
}
