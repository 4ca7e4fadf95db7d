package records

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAWriteWithADatedKeyHasOneOutcomeWhateverItsDate(t *testing.T) {
	s, err := store.Open(vfs.NewMem(), "/", []cluster.GroupID{0}, store.Options{CacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	g, r := s.Group(0), rand.New(rand.NewPCG(1, 2))
	type answer struct {
		version hlc.Timestamp
		code    recantpb.Code
	}
	send := func(write *recantpb.Write) (_ answer, addedRow bool) {
		w := g.NewWriter()
		w.Begin(100)
		outcomes, id := &Outcomes{writer: w, group: g, clock: clock}, requestID(Author{}, write, 0)
		j := newJudge(w, "job", outcomes)
		defer j.release()
		version, rejection, err := j.write(write, requestIDs{id, id})
		row, rowErr := outcomes.Find(write.Key, id)
		if fragment, _ := w.Commit(); err != nil || rowErr != nil || g.Apply(g.Applied().Index+1, 1, fragment) != nil {
			t.Fatal(err, rowErr)
		}
		return answer{version, rejection.GetCode()}, row != nil
	}
	var writes []*recantpb.Write
	var firsts []answer
	for n := range 600 {
		write := &recantpb.Write{Op: recantpb.Op_OP_PUT + recantpb.Op(r.IntN(3)), Key: fmt.Sprint(r.IntN(8)), IfChanged: r.IntN(4) == 0}
		if write.Unconditional = write.Op == recantpb.Op_OP_PATCH; write.Op != recantpb.Op_OP_DELETE {
			write.Value = fmt.Appendf(nil, `{"n":%d}`, r.IntN(2))
		}
		now := uint64(g.Applied().Stamp)
		date := []uint64{now, now, now - r.Uint64N(now+1)/8, now + r.Uint64N(9), 0, 1<<64 - 1}[r.IntN(6)]
		write.Overwrite, write.IdempotencyKey = !write.Unconditional, fmt.Appendf(nil, "%020d", n)
		recantpb.DateKey(write.IdempotencyKey, date)
		first, addedRow := send(write)
		if first.version != 0 && date == now && addedRow {
			t.Fatalf("at %d, a write dated %d left a row: %t", now, date, addedRow)
		}
		writes, firsts = append(writes, write), append(firsts, first)
		for _, i := range []int{n, r.IntN(n + 1), max(n-r.IntN(10), 0)} {
			if again, _ := send(writes[i]); again != firsts[i] {
				t.Fatalf("%v gave %v, and its repeat %v", writes[i], firsts[i], again)
			}
		}
	}
}
