package evidence_test

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/recantpb"
)

var everyNode = []int{0, 1, 2}

func (h *harness) checkpoint(previous []byte) []byte {
	return must(h.client.Evidence().CreateCheckpoint(h.t.Context(), &recantpb.CreateCheckpointRequest{Previous: previous})).Document
}

func (h *harness) verify(checkpoint []byte) *recantpb.Verification {
	return must(h.client.Evidence().Verify(h.t.Context(), &recantpb.VerifyRequest{Checkpoint: checkpoint}))
}

// neighbour returns the next policy in the same group.
func (h *harness) neighbour(of int) int {
	for i := of + 1; ; i++ {
		if h.Layout.GroupOf(policy(i)) == h.Layout.GroupOf(policy(of)) {
			return i
		}
	}
}

func TestAChangeAlteredOnEveryReplicaIsNamed(t *testing.T) {
	slow.Test(t)
	h := start(t)
	versions := h.fill(0, 5000)
	first := h.checkpoint(nil)
	versions = slices.Concat(versions, h.fill(5000, 15000), h.fill(15000, 25000)) // enough to join the spans
	second := h.checkpoint(first)
	if v := h.verify(second); !v.Intact || v.Changes != 25000 || v.ReplicasChecked != 36 {
		t.Fatalf("before the forgery: %v", v)
	}
	if len(second) > 12*12<<10 {
		t.Errorf("the checkpoint has %d bytes", len(second))
	}

	const victim = 3210
	later := h.neighbour(victim)
	for later < 20000 {
		later = h.neighbour(later)
	}
	h.settle()
	h.forge(everyNode, victim, later)
	if record := must(h.client.Get(t.Context(), policy(victim))); string(record.Value) != premium(999999) {
		t.Fatalf("the forgery did not take: %s", record.Value)
	}
	for laterSpans, checkpoint := range [][]byte{first, second} {
		v := h.verify(checkpoint)
		if v.Intact || len(v.Alterations) != 3 || len(v.Unchecked) != 0 {
			t.Fatalf("after the forgery: %v", v)
		}
		for _, a := range v.Alterations {
			if a.Kind != "altered" || a.Key != policy(victim) || a.Version != uint64(versions[victim]) || a.Actor != "admin" || int(a.LaterSpans) != laterSpans {
				t.Errorf("got %v, want %s at %v", a, policy(victim), versions[victim])
			}
		}
	}
	_, err := h.client.Evidence().CreateCheckpoint(t.Context(), &recantpb.CreateCheckpointRequest{Previous: second})
	if client.CodeOf(err) != client.CodeVersionMismatch {
		t.Errorf("extending a checkpoint over a forgery: %v", err)
	}
}

func TestTwoAlterationsInOneSpanAreBracketed(t *testing.T) {
	slow.Test(t)
	h := start(t)
	versions := h.fill(0, 1000)
	checkpoint, second := h.checkpoint(nil), h.neighbour(0)
	h.settle()
	h.forge(everyNode, 0, second)
	v := h.verify(checkpoint)
	if len(v.Alterations) != 3 {
		t.Fatal(v)
	}
	for _, a := range v.Alterations {
		if a.Kind != "unlocated" || a.Version != 0 || a.After != 0 || a.UpTo < uint64(versions[second]) || a.UpTo >= v.Cut {
			t.Errorf("got %v, want the first span", a)
		}
	}
}

func TestCheckpointsUnderLoadHoldAndAStoppedNodeIsNotCalledIntact(t *testing.T) {
	slow.Test(t)
	h := start(t)
	load, stop := context.WithCancel(t.Context())
	// The writes never stop, but each step has only so many batches before they go on singly. A verification reads all
	// history, so with no bound each one on a slow machine would leave the next three times as much.
	const batchesInAStep = 20
	var batches atomic.Int64
	var writer sync.WaitGroup
	writer.Go(func() {
		for i, size := 0, 0; load.Err() == nil; i += size {
			size = 1
			if batches.Add(-1) >= 0 {
				size = 50
			}
			h.fill(i, i+size)
		}
	})
	defer writer.Wait()
	defer stop()
	var checkpoint []byte
	for range 4 {
		batches.Store(batchesInAStep)
		checkpoint = h.checkpoint(checkpoint)
		if v := h.verify(checkpoint); !v.Intact {
			t.Fatal(v)
		}
	}
	batches.Store(batchesInAStep)
	h.Kill(2)
	checkpoint = h.checkpoint(checkpoint)
	v := h.verify(checkpoint)
	if v.Intact || len(v.Alterations) != 0 || v.ReplicasChecked != 24 || len(v.Unchecked) != 12 || v.Unchecked[0].Node != "n3" {
		t.Errorf("with n3 down: %v", v)
	}
	batches.Store(batchesInAStep)
	h.Restart(2)
	h.AwaitReady(2)
	h.await("n3 to be checked", func() bool {
		if v = h.verify(checkpoint); len(v.Alterations) > 0 {
			t.Fatal(v)
		}
		return v.Intact
	})
}

func TestOnlyACheckpointThatTheKeySignedIsUsed(t *testing.T) {
	h := start(t)
	h.fill(0, 100)
	good := h.checkpoint(nil)
	const otherKey = "ed25519:O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik="
	for name, req := range map[string]*recantpb.VerifyRequest{
		"nothing":     {},
		"edited":      {Checkpoint: bytes.Replace(good, []byte(`"shards":512`), []byte(`"shards":511`), 1)},
		"cut short":   {Checkpoint: good[:len(good)/2]},
		"another key": {Checkpoint: good, Key: otherKey},
		"rekeyed":     {Checkpoint: bytes.Replace(good, []byte(evidence.SignerOf(good)), []byte(otherKey), 1), Key: otherKey},
		"no key":      {Checkpoint: good, Key: "ed25519:AAAA"},
	} {
		if _, err := h.client.Evidence().Verify(t.Context(), req); client.CodeOf(err) != client.CodeInvalid {
			t.Errorf("%s: %v", name, err)
		}
	}
}
