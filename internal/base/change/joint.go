package change

import (
	"cmp"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Joint is what the changes of one transaction have in common.
type Joint struct {
	ID      TxnID
	Members int
	// Reads come from SortRefs. Each member declares them, so that taint reaches all if it reaches one. Only the first declares
	// the keys that never existed, which carry none, unless they are a replay's links.
	Reads []Ref
	// Keys are all that it writes, and Attempt is as in Change. Only the first member needs them.
	Keys    []string
	Attempt uint64
}

// Join makes c a member. It is about to replace the version head.
func (j *Joint) Join(c *Change, head hlc.Timestamp) {
	c.Txn, c.Members = j.ID, j.Members
	first := len(j.Keys) > 0 && c.Key == j.Keys[0]
	if first {
		if c.Others, c.Attempt = j.Keys[1:], j.Attempt; c.Attempt != 0 {
			c.JointReads = len(j.Reads)
		}
	}
	c.Reads = slices.DeleteFunc(c.Reads, func(read Ref) bool {
		_, joint := slices.BinarySearchFunc(j.Reads, read, compareRefs)
		return joint
	})
	for _, read := range j.Reads {
		if read.Version == recantpb.NeverExisted && !first && c.Intent.Name != ByReplay {
			continue
		}
		if implied := read == (Ref{c.Key, head}) && !c.Overwrite; !implied || c.JointReads > 0 {
			c.Reads = append(c.Reads, read)
		}
	}
}

// Joint returns what the other members need, given the first of a transaction across groups.
func (c *Change) Joint() *Joint {
	return &Joint{ID: c.Txn, Members: c.Members, Reads: c.Reads[max(len(c.Reads)-c.JointReads, 0):]}
}

func compareRefs(a, b Ref) int {
	return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version))
}

// SortRefs sorts in place, and drops repeats.
func SortRefs(refs []Ref) []Ref {
	slices.SortFunc(refs, compareRefs)
	return slices.Compact(refs)
}

// AppendRefs appends references as callers give them.
func AppendRefs(dst []Ref, refs []*recantpb.Ref) []Ref {
	for _, ref := range refs {
		dst = append(dst, Ref{ref.Key, hlc.Timestamp(ref.Version)})
	}
	return dst
}

// RefProtos returns references as callers see them.
func RefProtos(refs []Ref) []*recantpb.Ref {
	room, protos := make([]recantpb.Ref, len(refs)), make([]*recantpb.Ref, len(refs))
	for i, ref := range refs {
		room[i].Key, room[i].Version, protos[i] = ref.Key, uint64(ref.Version), &room[i]
	}
	return protos
}
