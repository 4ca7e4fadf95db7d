package recantpb

import (
	"strings"
	"unicode/utf8"
)

// SystemPrefix begins the keys that belong to the system.
const SystemPrefix = "_"

// IsSystemKey reports whether a key, or every key with this prefix, belongs to the system.
func IsSystemKey(key string) bool { return strings.HasPrefix(key, SystemPrefix) }

// CheckText refuses text that is not UTF-8 or is longer than maxBytes, and calls it what in the
// error. The gRPC codec leaves UTF-8 to be checked here.
func CheckText(what, text string, maxBytes int) error {
	switch {
	case len(text) > maxBytes:
		return Invalidf("%s is %d bytes, and the limit is %d", what, len(text), maxBytes)
	case !utf8.ValidString(text):
		return Invalidf("%s is not UTF-8: %.40q", what, text)
	}
	return nil
}

// CheckRequired is CheckText for text that may not be empty.
func CheckRequired(what, text string, maxBytes int) error {
	if text == "" {
		return Invalidf("%s is missing or empty", what)
	}
	return CheckText(what, text, maxBytes)
}
