package sim

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// A key's later changes are in a slow archive, so judging it takes minutes, as it does for a key with millions
// of changes. That must not be cut off and begun again: only the archive's cache would get it further here.
func TestARollbackEndsThoughOneKeyTakesLongerThanACall(t *testing.T) {
	slow.Test(t)
	sh := archiveShape()
	sh.seed, sh.segmentBytes, sh.blockBytes = 3, 256<<10, 16<<10
	simulate(t, sh, func(w *world) {
		s, via := &scenario{world: w}, w.machines[0]
		via.overwrite("job", "busy")
		via.overwrite("job", "quiet")
		for range 20 {
			writes := make([]*recantpb.Write, 100)
			for i := range writes {
				var reason strings.Builder
				for reason.Len() < 3000 {
					reason.WriteString(rand.Text())
				}
				writes[i] = &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: "busy", Value: []byte("2"), Actor: "clerk", Overwrite: true, Reason: reason.String()}
			}
			mustCall(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: writes})
		}
		before, vault := via.segments(), &archivetest.Memory{Latency: time.Second}
		for _, m := range w.machines {
			m.vault.Store(vault)
		}
		mustCall(via, recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{Archive: archiveDir, KeepLocalS: 1})
		time.Sleep(time.Minute)
		s.awaitEviction(before/4, w.machines...)

		began, get := time.Now(), &recantpb.GetRollbackRequest{Id: via.startUndo()}
		for ; ; time.Sleep(10 * time.Second) {
			status, err := call(via, recantpb.RecantClient.GetRollback, get)
			if status.GetCounts().GetKeys() == 2 {
				break
			}
			if time.Since(began) > 10*time.Minute {
				t.Fatalf("the keys are still undecided: %v, %v", status, err)
			}
		}
		if took := time.Since(began); took < 90*time.Second {
			t.Errorf("it took only %v, so this tests nothing", took)
		}
		for line := range strings.Lines(w.diary.String()) {
			if strings.Contains(line, "background work is delayed") && strings.Contains(line, get.Id) {
				t.Error(line)
			}
		}
	})
}

// A revert copies the delta that it restores if that lies at the greatest depth, which here is 500 KB for each key.
// The changes of one log entry have consecutive versions.
func TestLargeRevertsAreSpreadOverLogEntries(t *testing.T) {
	slow.Test(t)
	const keys = 8
	sh := oneGroup(3)
	sh.blockBytes, sh.segmentBytes, sh.logFileBytes, sh.retainBytes = 0, 0, 0, 0
	simulate(t, sh, func(w *world) {
		via := w.machines[0]
		write := func(op recantpb.Op, actor, value string) {
			for i := range keys {
				write := &recantpb.Write{Op: op, Key: fmt.Sprint("doc/", i), Value: []byte(value), Actor: actor, Unconditional: op == recantpb.Op_OP_PATCH}
				if e := mustCall(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{write}}).Results[0].Error; e != nil {
					t.Fatal(e)
				}
			}
		}
		patch := func(actor, value string) { write(recantpb.Op_OP_PATCH, actor, value) }
		write(recantpb.Op_OP_PUT, "ann", fmt.Sprintf(`{"n":0,"scan":%q,"text":%q}`, strings.Repeat("a", 500_000), strings.Repeat("b", 520_000)))
		for n := range 15 {
			patch("ann", fmt.Sprintf(`{"n":%d}`, n+1))
		}
		patch("job", `{"n":99}`)
		via.undoJob()
		patch("ann", `{"n":20}`)
		patch("ann", fmt.Sprintf(`{"scan":%q}`, strings.Repeat("c", 500_000)))
		patch("job", `{"n":99}`)
		var reverts []*recantpb.Change
		for req := (&recantpb.AuditRequest{Rollback: via.undoJob()}); ; {
			page := mustCall(via, recantpb.RecantClient.Audit, req)
			if reverts, req.Cursor = append(reverts, page.Changes...), page.Cursor; req.Cursor == "" {
				break
			}
		}
		if len(reverts) != keys {
			t.Fatalf("%d reverts", len(reverts))
		}
		for i, c := range reverts[4:] {
			if c.Version == reverts[i].Version+4 {
				t.Fatalf("five reverts share the entry of %v", c)
			}
		}
	})
}
