package records_test

import (
	"crypto/rand"
	"testing"

	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// A write with a single-use key leaves no row where history can tell its outcome. It must still have only one.
func TestAWriteWithASingleUseKeyHasOneOutcome(t *testing.T) {
	api := nodetest.Start(t, 1).Dial().Service()
	send := func(w *recantpb.Write) *recantpb.WriteResult {
		t.Helper()
		if w.IdempotencyKey == nil {
			w.IdempotencyKey = []byte(recantpb.SingleUsePrefix + rand.Text())[:recantpb.SingleUseKeyBytes]
		}
		resp, err := api.Write(t.Context(), &recantpb.WriteRequest{Writes: []*recantpb.Write{w}})
		if err != nil {
			t.Fatal(err)
		}
		return resp.Results[0]
	}
	suspend := func(suspended bool) {
		if _, err := api.SetSuspension(t.Context(), &recantpb.SetSuspensionRequest{Actor: "job", Suspended: suspended}); err != nil {
			t.Fatal(err)
		}
	}
	firsts := map[*recantpb.Write]*recantpb.WriteResult{}
	first := func(want recantpb.Code, w *recantpb.Write) uint64 {
		t.Helper()
		if firsts[w] = send(w); firsts[w].Error.GetCode() != want {
			t.Fatalf("%v gave %v", w, firsts[w])
		}
		return firsts[w].Version
	}
	const put, remove = recantpb.Op_OP_PUT, recantpb.Op_OP_DELETE
	one := []byte("1")

	first(recantpb.Code_CODE_NOT_FOUND, &recantpb.Write{Op: remove, Key: "a", Overwrite: true})
	created := first(0, &recantpb.Write{Op: put, Key: "a", Value: one})
	edited := first(0, &recantpb.Write{Op: put, Key: "a", Value: one, IfVersion: created})
	first(recantpb.Code_CODE_VERSION_MISMATCH, &recantpb.Write{Op: put, Key: "a", Value: one, IfVersion: created})
	first(0, &recantpb.Write{Op: put, Key: "b", Value: one, Overwrite: true})
	first(recantpb.Code_CODE_EXISTS, &recantpb.Write{Op: put, Key: "b", Value: one})
	first(0, &recantpb.Write{Op: remove, Key: "b", Overwrite: true})
	suspend(true)
	first(recantpb.Code_CODE_ACTOR_SUSPENDED, &recantpb.Write{Op: put, Key: "a", Value: one, IfVersion: edited, Actor: "job"})
	first(recantpb.Code_CODE_ACTOR_SUSPENDED, &recantpb.Write{Op: put, Key: "c", Value: one, Actor: "job"})
	suspend(false)

	for w, want := range firsts {
		if got := send(w); got.Version != want.Version || got.Error.GetCode() != want.Error.GetCode() {
			t.Errorf("%v gave %v, and its repeat %v", w, want, got)
		}
	}
}
