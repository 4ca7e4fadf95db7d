package recantpb

// Limits on what a caller may send.
const (
	MaxKeyBytes    = 1024
	MaxValueBytes  = 1 << 20
	MaxValueDepth  = 100
	MaxReads       = 1000
	MaxBatchItems  = 10_000
	MaxBatchBytes  = 32 << 20
	MaxNameBytes   = 256 // an actor, a run or an idempotency key
	MaxReasonBytes = 4096

	// A call with more than MaxForegroundItems is a job's. Fewer are people's edits that a client has gathered.
	MaxForegroundItems = 64

	// MaxMessageBytes leaves room for a full batch's keys and framing.
	MaxMessageBytes = 2 * MaxBatchBytes
)

// Limits on a page of any list. A page also ends once its values pass MaxPageBytes.
const (
	DefaultPageRows = 100
	MaxPageRows     = 10_000
	MaxPageBytes    = 8 << 20
)

// MaxFeedWaitMs is the longest that a call to the change feed waits for a change.
const MaxFeedWaitMs = 10_000
