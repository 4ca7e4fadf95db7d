package store

import (
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/store/fieldindex"
)

// All that a group keeps beside its history is declared here, with what becomes of it in each of four events. The code of
// those events goes by these declarations. A program in which one is incomplete does not start, and a Writer takes no other row.
var (
	RetriesState = declare(State{
		Name: "retries", Table: Retries, Large: true,
		Split: DividedByOwner, Backup: Kept, Restore: Loaded, Recovery: WithTheLog,
	})
	SuspensionsState = declare(State{
		Name: "suspensions", Table: Suspensions,
		Split: ToEveryChild, Backup: Kept, Restore: Loaded, Recovery: Repaired,
	})
	// ReadOnlyState is about the cluster that is being left.
	ReadOnlyState = declare(State{
		Name: "read-only", Table: Suspensions, Only: []string{readOnlyRow},
		Split: ToEveryChild, Backup: LeftOut, Restore: Empty, Recovery: Repaired,
	})
	LastRepairState = declare(State{
		Name: "last repair", Table: Suspensions, Only: []string{repairedRow},
		Split: ToEveryChild, Backup: LeftOut, Restore: Empty, Recovery: Repaired,
	})
	// PartitionsState comes back from the backup's signed checkpoint.
	PartitionsState = declare(State{
		Name: "partitions", Table: Suspensions, Only: []string{PartitionsRow},
		Split: ToEveryChild, Backup: LeftOut, Restore: MadeAnew, Recovery: Repaired,
	})
	// CatalogState comes back from the record that lists the indexes.
	CatalogState = declare(State{
		Name: "index catalog", Table: Suspensions, Only: []string{CatalogRow},
		Split: ToEveryChild, Backup: LeftOut, Restore: MadeAnew, Recovery: Repaired,
	})
	// GuardsState is kept, so that a restored cluster's first write is judged.
	GuardsState = declare(State{
		Name: "guards", Table: Suspensions, Only: []string{GuardsRow, GuardsVersionRow},
		Split: ToEveryChild, Backup: Kept, Restore: Loaded, Recovery: Repaired,
	})
	OwedSuspensionsState = declare(State{
		Name: "owed suspensions", Table: Suspensions, Only: []string{OwedSuspensionsRow},
		Split: ToEveryChild, Backup: Kept, Restore: Loaded, Recovery: WithTheLog,
	})
	// GuardCountsState is only ever added up over all groups, so each row goes to just one child.
	GuardCountsState = declare(State{
		Name: "guards' counts", Table: GuardCounts, Large: true, divide: divideGuardCounts,
		Split: Divided, Backup: Kept, Restore: Loaded, Recovery: WithTheLog,
	})
	RollbacksState = declare(State{
		Name: "rollbacks", Table: Rollbacks, Large: true,
		Split: DividedByOwner, Backup: Kept, Restore: Loaded, Recovery: Repaired,
	})
	ControlState = declare(State{
		Name: "control", Table: Control,
		Split: NeverSplit, Backup: LeftOut, Restore: Empty, Recovery: BegunAnew,
	})
	// ArchiveState is made from the image, in a restore that starts from one.
	ArchiveState = declare(State{
		Name: "archive", Table: Archive, divide: divideArchive,
		Split: Divided, Backup: LeftOut, Restore: Empty, Recovery: WithTheLog,
	})
	SignedState = declare(State{
		Name: "signed checkpoint", Table: Signed,
		Split: ToEveryChild, Backup: LeftOut, Restore: Empty, Recovery: WithTheLog,
	})
	LocksState = declare(State{
		Name: "locks", Table: Locks, divide: divideLocks,
		Split: Divided, Backup: Kept, Restore: Loaded, Recovery: WithTheLog,
	})
	CommitsState = declare(State{
		Name: "commits", Table: Commits,
		Split: ToEveryChild, Backup: Kept, Restore: Loaded, Recovery: WithTheLog,
	})
	IndexesState = declare(State{
		Name: "indexes", Table: firstIndexTable, More: fieldindex.Slots - 1, Large: true, divide: DivideByKey(keyOfIndexRow),
		Split: Divided, Backup: LeftOut, Restore: MadeAnew, Recovery: WithTheLog,
	})
)

// State declares one kind of row.
type State struct {
	Name string
	// Table has the rows, with the More tables after it.
	Table, More Table
	// Only names the rows, if they are a few of the Suspensions. That table is held in memory, so it has the settings
	// that every write needs. Their names must be no actor's, so they are empty or begin with 0xff.
	Only []string
	// Large rows are too many to copy while the shards wait for a split, so they are copied beforehand.
	Large bool

	Split    InSplit
	Backup   InBackup
	Restore  InRestore
	Recovery InRecovery

	divide NewRowDivider
}

// InSplit says what becomes of rows in a split, and in a restore into more groups.
type InSplit byte

// The answers.
const (
	ToEveryChild InSplit = iota + 1
	// Divided rows have their divider in the declaration.
	Divided
	// DividedByOwner rows are understood only by the package that writes them, whose divider is given to Dividers.
	DividedByOwner
	// NeverSplit rows are the control group's.
	NeverSplit
)

// InBackup says whether a backup has the rows. Those that it has are also compared among the replicas by a verification.
type InBackup byte

// The answers.
const (
	Kept InBackup = iota + 1
	LeftOut
)

// InRestore says what a restored cluster has of them.
type InRestore byte

// The answers.
const (
	Loaded InRestore = iota + 1
	// MadeAnew rows are derived from something else in the backup.
	MadeAnew
	Empty
)

// InRecovery says what becomes of them when a recovery may set some groups back, and not others.
type InRecovery byte

// The answers.
const (
	// WithTheLog rows are as the surviving log has them, and need agree with no other group's.
	WithTheLog InRecovery = iota + 1
	// Repaired rows are made to agree before any group serves. A node does not start unless it has a repair.Step for them.
	Repaired
	// BegunAnew rows are dropped.
	BegunAnew
)

var (
	states []*State
	// stateOfTable and stateOfSetting, which is by a row of the Suspensions, find them.
	stateOfTable   [256]*State
	stateOfSetting = map[string]*State{}
)

func declare(s State) *State {
	if problem := s.problem(); problem != "" {
		panic(fmt.Sprintf("store: the state %q %s", s.Name, problem))
	}
	for _, name := range s.Only {
		stateOfSetting[name] = &s
	}
	for _, t := range s.Tables() {
		if s.Only == nil {
			stateOfTable[t] = &s
		}
	}
	states = append(states, &s)
	return &s
}

func (s *State) problem() string {
	switch {
	case s.Split == 0 || s.Backup == 0 || s.Restore == 0 || s.Recovery == 0:
		return "does not say what becomes of it in a split, a backup, a restore and a recovery"
	case (s.Split == Divided) != (s.divide != nil):
		return "must have a divider just if it is Divided"
	case (s.Backup == Kept) != (s.Restore == Loaded):
		return "must be Loaded just if it is Kept"
	case s.Table == 0 || int(s.Table)+int(s.More) >= len(stateOfTable)-1:
		return "is in a table that cannot exist"
	case s.Only == nil && slices.ContainsFunc(s.Tables(), func(t Table) bool { return stateOfTable[t] != nil }):
		return "has another's table"
	case s.Only != nil && (s.Table != Suspensions || s.More != 0 || s.Large):
		return "names rows that are not a few of the Suspensions"
	case slices.ContainsFunc(s.Only, func(name string) bool { return !isSetting(name) || stateOfSetting[name] != nil }):
		return "has another's row, or one that could be an actor's"
	}
	return ""
}

// isSetting reports whether a row of the Suspensions is no actor's. An actor's name is UTF-8, and is not empty.
func isSetting(name string) bool { return name == "" || name[0] == 0xff }

// States returns all the declarations.
func States() []*State { return slices.Clone(states) }

// Tables returns those that have the state's rows.
func (s *State) Tables() (all []Table) {
	for i := range int(s.More) + 1 {
		all = append(all, s.Table+Table(i))
	}
	return all
}

// StateOf returns the declaration of a row, or nil if it has none.
func StateOf(t Table, key string) *State {
	if t == Suspensions && isSetting(key) {
		return stateOfSetting[key]
	}
	return stateOfTable[t]
}

// isLarge reports whether a table's rows are copied before a split.
func (t Table) isLarge() bool { return stateOfTable[t] != nil && stateOfTable[t].Large }
