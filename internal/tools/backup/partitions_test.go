package backup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestARestoreIntoMoreGroupsKeepsThePartitions(t *testing.T) {
	put := func(s *site, op client.Op, value string) {
		var writes []client.Write
		for i := range 60 {
			writes = append(writes, client.Write{Op: op, Key: fmt.Sprintf("policy/{c%d}/%d", i%20, i), Value: []byte(value), Overwrite: true})
		}
		s.Write(t.Context(), writes)
	}
	original := start(t, 1)
	put(original, client.OpDelete, "") // each rejection leaves a row where its key is about to cease to belong
	must(original.Service().DeclarePartition(t.Context(), &recantpb.DeclarePartitionRequest{Prefix: "policy/"}))
	put(original, client.OpPut, "1")
	b, _ := original.take(folderShelf(t.TempDir()))

	restored := regroup(t, b, 1, 4*len(b.Groups))
	restored.wantCopyOf(original, b)
	put(restored, client.OpPut, "2")
	changes := restored.history("policy/", 0)
	if len(changes) != 120 {
		t.Fatalf("there are %d changes", len(changes))
	}
	for _, c := range changes[60:] {
		if c.Prev == 0 {
			t.Errorf("%s has lost its history", c.Key)
		}
	}
}

func TestAReadOnlyClusterTakesNoNewPartition(t *testing.T) {
	s, ctx, declaration := start(t, 1), t.Context(), &recantpb.DeclarePartitionRequest{Prefix: "policy/"}
	must(s.Backups().SetReadOnly(ctx, &recantpb.SetReadOnlyRequest{ReadOnly: true}))
	for c, began := s.impatient(), time.Now(); ; { // a group may lack a leader for a moment
		_, err := c.Service().DeclarePartition(ctx, declaration)
		if isReadOnly(err) {
			break
		} else if err == nil || time.Since(began) > time.Minute {
			t.Fatalf("got %v; want the refusal of a read-only cluster", err)
		}
	}
	if prefixes := must(s.Partitions(ctx)); len(prefixes) > 0 {
		t.Errorf("%v is partitioned, and the final backup would not say so", prefixes)
	}
	must(s.Backups().SetReadOnly(ctx, &recantpb.SetReadOnlyRequest{}))
	must(s.Service().DeclarePartition(ctx, declaration))
}
