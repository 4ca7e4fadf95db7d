package link

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// history is transactions of a few keys each, some of which share a key or a commit time.
type history []*change.Change

const end = 1_000_000

func makeHistory(rng *rand.Rand) (h history) {
	for shard := range uint32(1500) {
		id, keys := change.TxnID{Commit: hlc.Timestamp(100 + 100*rng.IntN(5000)), Shard: shard}, map[int]bool{}
		for range 2 + rng.IntN(6) {
			keys[rng.IntN(100_000)] = true
		}
		for i, key := range slices.Sorted(maps.Keys(keys)) {
			h = append(h, &change.Change{Key: fmt.Sprint("k", key), Version: id.Commit + hlc.Timestamp(i), Prev: 1, Op: change.Put, Txn: id, Members: len(keys)})
		}
		if shard%100 == 0 && len(keys) > 1 {
			h[len(h)-1].Version += end
		}
	}
	return slices.DeleteFunc(h, func(c *change.Change) bool { return c.Members == 1 })
}

func (h history) censuses(t *testing.T, groups int) (ids []cluster.GroupID, all []*census) {
	for g := range groups {
		c := &census{summary: &pb.Census{}}
		own := func(yield func(*change.Change, error) bool) {
			for _, found := range h {
				if int(found.Key[len(found.Key)-1])%groups == g && !yield(found, nil) {
					return
				}
			}
		}
		if err := c.take(end, own, func() {}, func(int) bool { return true }); err != nil {
			t.Fatal(err)
		}
		ids, all = append(ids, cluster.GroupID(g)), append(all, c)
	}
	return ids, all
}

func summariesOf(all []*census) (summaries []*pb.Census, balance uint64) {
	for _, c := range all {
		summaries, balance = append(summaries, c.summary), balance+c.summary.GetBalance()
	}
	return summaries, balance
}

// link runs a task for each batch, and returns each key's row and tie, and the knotted members.
func (h history) link(t *testing.T, groups int, bounds []hlc.Timestamp) (rowOf map[string]string, ties map[string]*pb.Tie, knotted []member, unfit bool) {
	ids, all := h.censuses(t, groups)
	rowOf, ties = map[string]string{}, map[string]*pb.Tie{}
	var after hlc.Timestamp
	for batch, bound := range bounds {
		var parts []*pb.Census
		for _, c := range all {
			parts = append(parts, c.between(after, bound))
		}
		linked, rows, err := linkParts(&pb.LinkTask{Links: &pb.Links{First: 2}, Batch: uint32(batch), Bounds: []uint64{uint64(bound)}}, ids, parts, func() {})
		if err == nil {
			knotted, err = readMembers(knotted, linked.GetKnottedList())
		}
		for _, own := range rows {
			for name, value := range own.GetRows() {
				row := &pb.Ties{}
				if err := strict.Unmarshal(value, row); err != nil || len(row.GetTies()) > groupKeys+8 {
					t.Fatalf("a row has %d ties: %v", len(row.GetTies()), err)
				}
				for _, tie := range row.GetTies() {
					rowOf[tie.GetKey()], ties[tie.GetKey()] = name, tie
				}
			}
		}
		if after, unfit = bound, unfit || linked.GetUnfit(); err != nil {
			t.Fatal(err)
		}
	}
	return rowOf, ties, knotted, unfit
}

func TestTasksLinkJustTheTransactionsThatAreUnitsByThemselves(t *testing.T) {
	h := makeHistory(rand.New(rand.NewPCG(1, 2)))
	_, all := h.censuses(t, 2)
	summaries, balance := summariesOf(all)
	bounds := cutBatches(summaries, taskMembers)
	rows, ties, knotted, unfit := h.link(t, 2, bounds)
	if balance != 0 || unfit || len(bounds) < 8 {
		t.Fatalf("the balance is %d, with %d batches; unfit: %v", balance, len(bounds), unfit)
	}
	uses, isKnotted := map[string]int{}, map[change.TxnID]bool{}
	for _, c := range h {
		uses[c.Key]++
	}
	for _, c := range h {
		isKnotted[c.Txn] = isKnotted[c.Txn] || uses[c.Key] > 1 || c.Version > end
	}
	unitOf, txnOf, left := map[change.TxnID]string{}, map[string]change.TxnID{}, len(knotted)
	for _, c := range h {
		tie := ties[c.Key]
		if isKnotted[c.Txn] {
			if left--; tie != nil || !slices.ContainsFunc(knotted, func(m member) bool { return m.Txn == c.Txn && string(m.Key) == c.Key && m.extra == (c.Version > end) }) {
				t.Fatalf("%s is knotted, and has the tie %v", c.Key, tie)
			}
			continue
		}
		name := fmt.Sprintln(rows[c.Key], tie.GetUnit())
		if unitOf[c.Txn] == "" && txnOf[name] == (change.TxnID{}) {
			unitOf[c.Txn], txnOf[name] = name, c.Txn
		}
		if unitOf[c.Txn] != name || tie.GetUnit() == 0 || int(tie.GetKeys()) != c.Members || tie.GetVersion() != uint64(c.Version) {
			t.Fatalf("%s has the tie %v in %s, and its transaction is %s", c.Key, tie, rows[c.Key], unitOf[c.Txn])
		}
	}
	if left != 0 || len(knotted) == 0 || len(ties) == 0 {
		t.Errorf("there are %d ties and %d knotted members, %d too many", len(ties), len(knotted), left)
	}

	rowsAfter, tiesAfter, knottedAfter, _ := h.link(t, 10, bounds)
	if !maps.Equal(rows, rowsAfter) || !maps.EqualFunc(ties, tiesAfter, func(a, b *pb.Tie) bool { return proto.Equal(a, b) }) || fmt.Sprint(knotted) != fmt.Sprint(knottedAfter) {
		t.Error("a split has altered the rows or the driver's list")
	}
}

func TestAMissingMemberIsNoticedTwice(t *testing.T) {
	whole := makeHistory(rand.New(rand.NewPCG(3, 4)))
	for missing := range 8 {
		h := slices.Delete(slices.Clone(whole), missing, missing+1)
		_, all := h.censuses(t, 2)
		summaries, balance := summariesOf(all)
		if _, _, _, unfit := h.link(t, 2, cutBatches(summaries, taskMembers)); balance == 0 || !unfit {
			t.Errorf("without member %d the balance is %d; unfit: %v", missing, balance, unfit)
		}
	}
}

func TestACensusWithNoRoomMakesItsTasksUnfit(t *testing.T) {
	held, c := censuses{room: 10 * entryBytes}, &census{summary: &pb.Census{}}
	err := c.take(end, func(yield func(*change.Change, error) bool) {
		for yield(&change.Change{Key: "k", Version: 1, Txn: change.TxnID{Commit: 1}, Members: 2}, nil) {
			continue
		}
	}, func() {}, held.reserve)
	linked, rows, _ := linkParts(&pb.LinkTask{Bounds: []uint64{end}}, []cluster.GroupID{0}, []*pb.Census{c.between(0, end)}, func() {})
	if err != nil || !linked.GetUnfit() || len(rows) > 0 {
		t.Errorf("the task gave %v and %v: %v", linked, rows, err)
	}
}
