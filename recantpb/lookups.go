package recantpb

// Limits on indexes, and on the values that a query may name. A record's field may pass the latter.
const (
	MaxIndexes        = 64
	MaxLookupChars    = 256           // of a string
	MaxLookupDigits   = 100           // of a number, without the zeros at either end
	MaxLookupExponent = 1_000_000_000 // of a number, in either direction
)
