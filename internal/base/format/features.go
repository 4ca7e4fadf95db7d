package format

// Feature is something that nodes store or send, and that the last release would refuse. Its value is the first format that has it.
//
// Once that format is Previous, the feature is always there: delete its line, and the code for its absence.
type Feature Number

// Each is a line such as "Name Feature = 6", under a comment that says what it adds.
const (
	// Records and transactions.

	// KeptDeletions lets a put have both if_new and overwrite. The last release's leader would refuse it for a live record.
	KeptDeletions Feature = 6
	// NamedTxns gives a change's transaction in the steps of a conflict's path, and in a signed CSV export, whose cursor says so.
	NamedTxns Feature = 5
	// RecordCommits gives a record its commit time.
	RecordCommits Feature = 5
	// FeedParts has a group search only some of its shards.
	FeedParts Feature = 5
	// Guards adds their record, their rows, and the onset of a conflict that a caller's own value settles.
	Guards Feature = 5
	// AllBreaches has a vote name every breach. A guard's refusal then leaves no row for its actor, which the last release looks for.
	AllBreaches Feature = 6
	// NewRuleForms lets a guard have a rule that the last release cannot compile, and would take for broken by every change.
	NewRuleForms Feature = 6
	// MoreCommitTimes has the trial of a guard, and the samples of a preview, go by commit times.
	MoreCommitTimes Feature = 6
	// Intents gives a change its intent, and adds the calls of a replay, and its sways with their rows and calls.
	Intents Feature = 5
	// WidenedAbsences stores the reads of absent keys that do not fit as scans, and compares the repeats of such a transaction without them.
	WidenedAbsences Feature = 6
	// RecentSteps lets a replay ask the groups for the work that has committed since its survey.
	RecentSteps Feature = 6

	// Rollbacks and conflicts.

	// MarkedPlans adds plans that mark their damage, with their rows and calls, and if_clean on writes.
	MarkedPlans Feature = 5
	// MarkOrders gives the order to mark a version, so that a plan's marks can come back after they have ended.
	MarkOrders Feature = 6
	// BlindLookups has if_clean judge a lookup without the past values that its caller may not read.
	BlindLookups Feature = 6
	// LargeRepairs lets a transaction that settles conflicts have as many writes as a linked set has keys.
	LargeRepairs Feature = 5
	// RetracedPlans is a second trace of each plan that was made before format 4.
	RetracedPlans Feature = 5
	// KeptSearches lets a new driver go on with the search that the groups hold.
	KeptSearches Feature = 5
	// PolledSteps lets a driver ask after a group that is at work without sending its request again.
	PolledSteps Feature = 5
	// HeldNews gives each node a search's news once, for all the groups that it leads or comes to lead.
	HeldNews Feature = 5
	// ShortHashes has a search tell the groups of tainted versions by part of their keys' hashes.
	ShortHashes Feature = 5
	// StandIns lets a group's new leader go on with a search before it has repeated the last one's work.
	StandIns Feature = 5
	// JoinedScans has the driver judge a search's scans and lookups, where there are many.
	JoinedScans Feature = 5
	// SpreadUnits has the groups' leaders link and revert units for the driver, and a status ask how far linking has come.
	SpreadUnits Feature = 5

	// The store.

	// DerivedChecks has verify ask each replica to compare its derived files with its history.
	DerivedChecks Feature = 5
	// KitsWithoutCopies lets a kit of the live state name a large copy in history, and not hold it.
	KitsWithoutCopies Feature = 5
	// CompressedFragments lets a fragment of a few changes be compressed whole.
	CompressedFragments Feature = 5
	// CountedCommits has a stored count say when the earliest of its changes committed.
	CountedCommits Feature = 5

	// Replication and recovery.

	// SharedStrain has a heartbeat say that its sender's jobs are far behind.
	SharedStrain Feature = 5
	// Seams has a layout say what its restore may have lost.
	Seams Feature = 5
	// BackupEpochs has a backup say which epochs' numbers its history has used.
	BackupEpochs Feature = 5
	// Images lets a backup hold its groups' images, and a layout read history from a backup's place.
	Images Feature = 5
	// WitnessedImages has a second replica confirm an image before it is signed. No image is made without that.
	WitnessedImages Feature = 6
	// CopyScopes has the copying of a restored history say for which archive and regions it holds, and the standby read it back.
	CopyScopes Feature = 6
	// Canvasses let a follower answer a read of the present, with a majority and no leader.
	Canvasses Feature = 5

	// GapTails has a gap's trace look up the versions that are declared past its end, and a layout say which epochs were too early for that.
	GapTails Feature = 6

	// Standby has members in another region, which mirror the groups and can take over.
	Standby Feature = 5
	// Scouts has mirrors tell each other what they need, so that some keep the old cut through copies, and the log is kept for the slowest.
	Scouts Feature = 6

	// The layout and settings.

	// Relief is the layout's choice of leaders while nodes are away or slow, and what pulses say of a node's speed.
	Relief Feature = 5

	// Access.

	// NamedOpenLists refuses a gRPC request that changes records, unless it names the lists that it leaves open.
	NamedOpenLists Feature = 5
	// TracedTokensOnly ends the tokens of release 0.1.0 that pass for the cluster's first. It is always the newest format,
	// since a cluster that has taken --upgrade can still have such tokens.
	TracedTokensOnly = Feature(Newest)
)
