package recantpb

// The limits on guards.
const (
	MaxGuards      = 64
	MaxRuleBytes   = 2000
	MaxGuardActors = 100
	// MaxGuardsOnKey is how many guards may have one key under their prefixes.
	MaxGuardsOnKey = 8
)
