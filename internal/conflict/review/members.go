package review

import (
	"cmp"
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/recantpb"
)

// Member is a change's place in a transaction of several. The zero Member has none.
type Member struct {
	Txn change.TxnID
	Of  int
}

func memberOf(c *change.Change) Member {
	if !target.IsMember(c) {
		return Member{}
	}
	return Member{c.Txn, c.Members}
}

// Taken is what an action would take back of a conflict's key.
type Taken struct {
	// Members ascend. More says that the line was too long to tell whether those are all.
	Members []Member
	More    bool
	// Untouched says that nothing but targets has changed the key since its onset.
	Untouched bool
	// Commit is when the head took effect.
	Commit hlc.Timestamp
}

// TakenBack is for an open conflict. A merge takes back the targets, and a restore all since the onset. To keep is to decide on all those too.
func (e Reader) TakenBack(c Case, action recantpb.ResolveAction) (Taken, error) {
	t, err := TakenBack(e, e.Targets.Contains, c, action)
	t.More = t.More && e.Group.HasTransactions()
	return t, err
}

// TakenBack is the same for any history.
func TakenBack(h History, isTarget func(*change.Change) bool, c Case, action recantpb.ResolveAction) (t Taken, _ error) {
	touched := false
	take := func(links []link) {
		for _, k := range links {
			if touched = touched || !k.target; k.member.Of > 0 && (k.target || action != recantpb.ResolveAction_RESOLVE_ACTION_MERGE) {
				t.Members = append(t.Members, k.member)
			}
		}
	}
	l, err := readFar(h, isTarget, c, func(l *line) { take(l.links) })
	if err != nil {
		return t, err
	}
	older, err := l.stranded(c)
	if err != nil && !errors.Is(err, errTooLong) {
		return t, err
	}
	take(older)
	t.More, t.Untouched = err != nil || !l.whole, !touched && l.untouched(c)
	if !l.holds(c.Onset) && l.whole { // a restore goes back past the onset, and past the revert that left that off the line
		onset, err := h.Change(c.Onset)
		if err != nil {
			return t, err
		}
		for _, passed := range []*change.Change{onset, l.leap} {
			if passed != nil && target.IsMember(passed) {
				t.Members = append(t.Members, memberOf(passed))
			}
		}
	}
	if len(t.Members) == 0 {
		return t, nil
	}
	slices.SortFunc(t.Members, func(a, b Member) int { return cmp.Compare(a.Txn.Commit, b.Txn.Commit) })
	head, err := h.Change(c.Head)
	if err == nil {
		t.Commit = head.Commit()
	}
	return t, err
}

// untouched reports whether the line from the onset on has only targets.
func (l *line) untouched(c Case) bool {
	return c.GetState() == recantpb.ConflictState_CONFLICT_STATE_OPEN && l.whole && l.holds(c.Onset) && !slices.ContainsFunc(l.links, func(k link) bool { return !k.target })
}
