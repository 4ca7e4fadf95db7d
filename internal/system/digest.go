package system

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
)

// digestDigits has no letter that can be taken for a digit.
var digestDigits = base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz")

// Digest returns 60 bits of a hash as 12 characters.
func Digest(format string, args ...any) string {
	sum := sha256.Sum256(fmt.Appendf(nil, format, args...))
	return digestDigits.EncodeToString(sum[:])[:12]
}
