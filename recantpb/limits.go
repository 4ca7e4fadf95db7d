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
	MaxFields      = 1000 // that a read names
	MaxFieldBytes  = 1024

	MaxIntentNameBytes = 128
	MaxIntentArgsBytes = 4096

	// A call with more than MaxForegroundItems is a job's. Fewer are people's edits that a client has gathered.
	MaxForegroundItems = 64

	// MaxMessageBytes leaves room for a full batch's keys and framing.
	MaxMessageBytes = 2 * MaxBatchBytes
)

// Limits on a page of any list. A page also ends before the row that would take it past MaxPageBytes.
// That leaves room, within the 4 MiB that a stock gRPC client accepts, for cursors and the rows' framing.
const (
	DefaultPageRows = 100
	MaxPageRows     = 10_000
	MaxPageBytes    = 4<<20 - 256<<10
)

// Fits reports whether a page of so many rows and bytes may take another row. It always takes its first.
func Fits(rows, bytes, rowBytes int) bool { return rows == 0 || bytes+rowBytes <= MaxPageBytes }

// Fitting returns how many of the first rows come to at most so many bytes.
func Fitting[Row interface{ SizeVT() int }](rows []Row, bytes int) int {
	for n, row := range rows {
		if bytes -= row.SizeVT(); bytes < 0 {
			return n
		}
	}
	return len(rows)
}

// MaxFeedWaitMs is the longest that a call to the change feed waits for a change.
const MaxFeedWaitMs = 10_000

// NeverExisted stands for the version in a declared read of a key that had none. A replay may find that it should have had one.
const NeverExisted = 1
