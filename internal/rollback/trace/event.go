package trace

import (
	"errors"
	"iter"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Kind is what an event means to one rollback.
type Kind uint8

// The kinds. Those from Conflict on are decisions, which have a stamp but are not versions.
const (
	Edit      Kind = iota // built on its prev
	Overwrite             // not built on its prev
	Target
	Revert        // another rollback's, and not a target
	Undo          // a revert by this rollback
	Resolve       // one of this rollback
	Conflict      // the key got the outcome conflict
	Overtaken     // the same, by the exception for targeted reverts
	Revertible    // a dry run gave the key the outcome reverted
	AlreadyUndone // the key got that outcome
	Linked        // the key got the outcome conflict for its unit's sake

	// AfterCut is added to the kind of a change that would be a target if it were not above the cut.
	AfterCut Kind = 1 << 7
	// Unconditional is added to an Edit or an Overwrite that had no condition.
	Unconditional Kind = 1 << 6
	// Drawing is added to an Edit that is another rollback's resolve, and to a Resolve that is a repair (repairs.go).
	// Its reads may have older versions of its own key.
	Drawing Kind = 1 << 5
	// OldRestore is added to a Resolve from before format 4 that may have brought back a version above the cut.
	// It took that for clean, and is tainted if that is.
	OldRestore Kind = 1 << 4
)

func (k Kind) plain() Kind { return k &^ (AfterCut | Unconditional | Drawing | OldRestore) }

// reads reports whether declared reads and scans can taint the event.
func (k Kind) reads() bool { return k.plain() <= Overwrite || k.isRepair() }

func (k Kind) draws() bool { return k&(Drawing|OldRestore) != 0 }

func (k Kind) isRepair() bool { return k.plain() == Resolve && k.draws() }

func (k Kind) reverts() bool { return k.plain() == Revert || k.plain() == Undo }

// inherits reports whether the event is tainted if the version that it follows is.
func (k Kind) inherits() bool { return k.plain() == Edit || k.reverts() }

// Decision is the keys that got their outcomes at one stamp, each after the kind that tells which.
type Decision struct {
	Stamp hlc.Timestamp
	Keys  iter.Seq2[Kind, string]
}

// event is a change or a decision.
type event struct {
	version hlc.Timestamp
	// follows is the version that a revert restores, and any other change's prev.
	follows hlc.Timestamp
	hash    uint64 // of the key
	// text is where the key is, and after it the actor if the event is Unconditional. It is zero in a
	// placeholder: a version that is known only because another follows it.
	text uint32
	// follower is the first of the events that inherit this one's taint, and sibling leads to the rest.
	follower, sibling uint32
	kind              Kind
	// wasRead is for a window, and says that some change in it declared a read of this one.
	wasRead bool
	// followed is for a search, and says that it has all the key's later changes.
	followed bool
	// withdraws says that a Target is a resolve, or that a Resolve declared a read.
	withdraws bool
}

// events are some of one group's, by number. Number zero stands for none. Only scans and lost reads have pointers.
type events struct {
	list     []event
	text     []byte
	scanners []scanner
	// scans counts theirs, and scanBytes is what those count for.
	scans, scanBytes int
	// bereft has, for each event with a lost read, that read.
	bereft map[uint32]cause
	// lagging are the changes that took effect before their versions, as most of a transaction's do.
	lagging []lagging
	// calls are for the repairs that transactions of several changes made.
	calls map[uint32]call
}

type lagging struct {
	number uint32
	commit hlc.Timestamp
}

// overhanging returns the changes that a moment shows though their versions are above it.
func (x *events) overhanging(moment hlc.Timestamp) map[uint32]bool {
	var numbers map[uint32]bool
	for _, l := range x.lagging {
		if l.commit <= moment && moment < x.list[l.number].version {
			if numbers == nil {
				numbers = map[uint32]bool{}
			}
			numbers[l.number] = true
		}
	}
	return numbers
}

// noteLostRead does nothing for a read with no version.
func (x *events) noteLostRead(number uint32, read change.Ref) {
	if read.Version == 0 || !x.list[number].kind.reads() {
		return
	}
	if x.bereft == nil {
		x.bereft = map[uint32]cause{}
	}
	x.bereft[number] = cause{lostPlace, []byte(read.Key), read.Version}
}

// lostPlace comes before the place of any other read.
const lostPlace = -1

// scanner is an event that declared scans.
type scanner struct {
	number uint32
	scans  []change.Scan
}

// A scan counts for bytesPerScan, since every group is told of it and must look for its keys.
const bytesPerScan = 1 << 10

func newEvents() events { return events{list: make([]event, 1), text: make([]byte, 1)} }

func (x *events) bytes() int {
	return len(x.list)*int(unsafe.Sizeof(event{})) + len(x.text) + x.scanBytes + len(x.lagging)*int(unsafe.Sizeof(lagging{}))
}

// place adds a placeholder, and returns its number.
func (x *events) place(version hlc.Timestamp) uint32 {
	if len(x.list) == cap(x.list) { // append would grow them by only a quarter, and so copy each five times
		x.list, x.text = slices.Grow(x.list, len(x.list)), slices.Grow(x.text, len(x.text))
	}
	x.list = append(x.list, event{version: version})
	return uint32(len(x.list) - 1)
}

// fill makes a placeholder into a change. It keeps none of c's memory.
func (x *events) fill(number uint32, kind Kind, c *change.Change) *event {
	e := &x.list[number]
	e.kind, e.follows, e.hash, e.text = kind, c.Prev, hashOf(c.Key), x.keep(c.Key)
	e.withdraws = c.Op == change.Resolve && (kind == Target && c.Prev != 0 || len(c.Drawn()) > 0)
	if kind.reverts() {
		e.follows = c.Restores
	}
	if commit := c.Commit(); commit < c.Version {
		x.lagging = append(x.lagging, lagging{number, commit})
	}
	if kind.isRepair() && c.Members > 1 {
		if x.calls == nil {
			x.calls = map[uint32]call{}
		}
		x.calls[number] = call{c.Txn, c.Members}
	}
	if kind&Unconditional != 0 {
		x.keep(c.Actor)
	}
	if kind.reads() && len(c.Scans) > 0 {
		scans := make([]change.Scan, len(c.Scans))
		for i, s := range c.Scans {
			own, bytes := s.Clone()
			scans[i], x.scanBytes = own, x.scanBytes+bytesPerScan+bytes
		}
		x.scanners, x.scans = append(x.scanners, scanner{number, scans}), x.scans+len(scans)
	}
	return e
}

func (x *events) addDecision(d Decision) {
	for kind, key := range d.Keys {
		x.list = append(x.list, event{version: d.Stamp, kind: kind, hash: hashOf(key), text: x.keep(key)})
	}
}

// link has an event inherit the taint of another.
func (x *events) link(number, from uint32) {
	x.list[number].sibling, x.list[from].follower = x.list[from].follower, number
}

func (x *events) keep(text string) (at uint32) {
	at, x.text = uint32(len(x.text)), codec.AppendBytes(x.text, text)
	return at
}

func (x *events) textAt(at uint32) []byte {
	r := codec.NewReader(x.text[at:])
	return r.Bytes()
}

func (x *events) keyOf(e *event) hashed { return hashed{x.textAt(e.text), e.hash} }

func (x *events) actorOf(e *event) []byte {
	r := codec.NewReader(x.text[e.text:])
	r.Bytes()
	return r.Bytes()
}

// hashed is a key with its hash, which is the same on every node.
type hashed struct {
	key  []byte
	hash uint64
}

func hashOf(key string) uint64 { return xxhash.Sum64String(key) }

func hashOfBytes(key []byte) uint64 { return xxhash.Sum64(key) }

func hashedKey(key string) hashed { return hashed{[]byte(key), hashOf(key)} }

var errMalformed = errors.New("trace: malformed data")

// malformed returns errMalformed if one of r's fields did not fit.
func malformed(r *codec.Reader) error {
	if r.Failed() {
		return errMalformed
	}
	return nil
}
