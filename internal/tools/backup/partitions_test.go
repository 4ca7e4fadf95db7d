package backup_test

import (
	"fmt"
	"testing"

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
