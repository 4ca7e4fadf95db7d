package format

// Feature is something that nodes store or send, and that the last release would refuse. Its value is the first format that has it.
//
// Once that format is Previous, the feature is always there: delete its line, and the code for its absence.
type Feature Number

// Each is a line such as "Name Feature = 5", under a comment that says what it adds.
const (
	// Records and transactions.

	// NamedTxns gives a change's transaction in the steps of a conflict's path, and in a signed CSV export, whose cursor says so.
	NamedTxns Feature = 5

	// Rollbacks and conflicts.

	// RetracedPlans is a second trace of each plan that was made before format 4.
	RetracedPlans Feature = 5

	// The store.

	// DerivedChecks has verify ask each replica to compare its derived files with its history.
	DerivedChecks Feature = 5
	// KitsWithoutCopies lets a kit of the live state name a large copy in history, and not hold it.
	KitsWithoutCopies Feature = 5

	// Replication and recovery.

	// Seams has a layout say what its restore may have lost.
	Seams Feature = 5
	// BackupEpochs has a backup say which epochs' numbers its history has used.
	BackupEpochs Feature = 5

	// The layout and settings.

	// Relief is the layout's choice of leaders while nodes are away.
	Relief Feature = 5

	// Access.

	// NamedOpenLists refuses a gRPC request that changes records, unless it names the lists that it leaves open.
	NamedOpenLists Feature = 5
	// Odometer is the cluster's running time, which heartbeats and tokens carry.
	Odometer Feature = 5
)
