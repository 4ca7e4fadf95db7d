package recantpb

// ErrBadPart refuses a feed's part that is not one of its parts.
var ErrBadPart = Invalidf("give both part and parts, with part from 1 to parts")
