package client_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestGRPCGivesAReadSetOnlyWhenAsked(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	ctx, keys := t.Context(), []string{"k", "never"}
	want := string(client.ReadSetOf(client.Record{Key: "k", Version: mustPut(t, c, "k", "1")}, client.Record{Key: "never"}))
	for asked, want := range map[bool]string{true: want, false: ""} {
		got, err := c.Service().Get(ctx, &recantpb.GetRequest{Keys: keys, WithReadSet: asked})
		wantCode(t, err, 0)
		read, err := c.Service().Read(ctx, &recantpb.ReadRequest{Keys: keys, WithReadSet: asked})
		wantCode(t, err, 0)
		if got.ReadSet != want || read.ReadSet != want {
			t.Errorf("a get has %q and a snapshot %q, want %q", got.ReadSet, read.ReadSet, want)
		}
	}
	_, err := c.Service().Get(ctx, &recantpb.GetRequest{Keys: keys[:1], ForUpdate: true, WithReadSet: true})
	wantCode(t, err, client.CodeInvalid)
}

func TestReadSetsAreBounded(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	many := overwrite("k", "1")
	many.ReadSets = slices.Repeat([]client.ReadSet{client.ReadSetOf()}, recantpb.MaxBatchItems+1)
	_, err := c.Put(t.Context(), many)
	wantCode(t, err, client.CodeTooLarge)

	// The client makes this one itself, so the node must check it.
	future := overwrite("k", "1")
	future.ReadSets = []client.ReadSet{client.Snapshot{Range: &client.ScanRange{AsOf: 1<<63 - 1}}.ReadSet()}
	_, err = c.Put(t.Context(), future)
	wantCode(t, err, client.CodeInvalid)

	large := &recantpb.Write{Op: client.OpPut, Key: "k", Value: []byte("1"), ReadSets: []string{strings.Repeat("A", 1<<20)}}
	_, err = c.Service().Write(t.Context(), &recantpb.WriteRequest{Writes: slices.Repeat([]*recantpb.Write{large}, 17)})
	wantCode(t, err, client.CodeTooLarge)
	_, err = c.Get(t.Context(), "k")
	wantCode(t, err, client.CodeNotFound)
}
