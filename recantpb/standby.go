package recantpb

// What the reply to a revocation or a suspension says of the standby, if there is one.
const (
	// StandbyHasIt says that a takeover keeps the order.
	StandbyHasIt = "has_it"
	// StandbyMayLackIt says that the order holds, and that the standby has not confirmed it.
	StandbyMayLackIt = "unconfirmed"
)

// The values of a recovery's shift.
const (
	ShiftTakeover = "takeover"
	ShiftSwitch   = "switch"
)

// The values of RecoverRequest.Tokens.
const (
	TokensKeep = "keep"
	TokensVoid = "void"
)
