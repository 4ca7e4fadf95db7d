package client_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// A writer counts up along a ring of keys, each write declaring the one before. So at any moment the counts fall
// along the keys, by one at most.
func TestOneCallNeverShowsAnEffectWithoutItsCause(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	nodes, writer := startReal(t)
	token, err := writer.Service().IssueToken(t.Context(), &recantpb.IssueTokenRequest{Subject: "clerk", Roles: []string{"reader"}, TtlS: 3600})
	wantCode(t, err, 0)
	reader := dial(t, client.Config{Addrs: []string{nodes.Layout.Nodes[0].GRPC}, Token: token.Token})
	var ring, filler []string
	for i := range 8 {
		ring = append(ring, fmt.Sprint("ring/", i))
	}
	for i := range recantpb.MaxBatchItems {
		filler = append(filler, fmt.Sprint("filler/", i))
	}

	getMany := func(between int) func() ([]client.Record, error) {
		keys := slices.Concat(ring[:4], filler[:between], ring[4:])
		return func() ([]client.Record, error) {
			records, err := reader.GetMany(t.Context(), keys)
			if err != nil {
				return nil, err
			}
			return slices.Delete(records, 4, 4+between), nil
		}
	}
	writing, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for name, read := range map[string]func() ([]client.Record, error){
		"a few keys": getMany(0), "a batch": getMany(500), "several requests": getMany(len(filler)),
		"an editor": func() (records []client.Record, err error) {
			return records, reader.Edit(t.Context(), func(e *client.Editor) error { records, err = e.GetMany(ring); return err })
		},
		"gRPC": func() (records []client.Record, err error) {
			reply, err := reader.Service().Get(t.Context(), &recantpb.GetRequest{Keys: ring})
			for _, r := range reply.GetRecords() {
				if r.Error != nil {
					return nil, r.Error
				}
				records = append(records, client.Record{Value: r.Value})
			}
			return records, err
		},
	} {
		readers.Go(func() {
			for writing.Err() == nil {
				records, err := read()
				if client.CodeOf(err) == client.CodeUnavailable { // a stalled machine
					continue
				}
				counts := make([]int, len(records))
				for i, r := range records {
					counts[i], _ = strconv.Atoi(string(r.Value))
				}
				if err != nil || len(counts) != len(ring) || !slices.IsSortedFunc(counts, func(a, b int) int { return b - a }) || counts[0] > counts[len(ring)-1]+1 {
					t.Errorf("%s: the counts are %v: %v", name, counts, err)
					return
				}
			}
		})
	}
	defer readers.Wait()
	defer stop()
	var reads []client.Ref
	for n := range 100 * len(ring) {
		key := ring[n%len(ring)]
		version, err := writer.Put(t.Context(), client.Write{Key: key, Value: fmt.Append(nil, n/len(ring)+1), Overwrite: true, Reads: reads})
		wantCode(t, err, 0)
		reads = []client.Ref{{Key: key, Version: version}}
	}
}

func TestAReceiptOpensNoEarlierMoment(t *testing.T) {
	t.Parallel()
	nodes, admin := startReal(t)
	token, err := admin.Service().IssueToken(t.Context(), &recantpb.IssueTokenRequest{Subject: "clerk", Roles: []string{"reader"}, TtlS: 3600})
	wantCode(t, err, 0)
	reader := dial(t, client.Config{Addrs: []string{nodes.Layout.Nodes[0].GRPC}, Token: token.Token})
	old := mustPut(t, admin, "k", `"secret"`)
	current := mustPut(t, admin, "k", `"public"`)
	first, err := reader.Service().Get(t.Context(), &recantpb.GetRequest{Keys: []string{"k"}, Grouping: recantpb.Grouping_GROUPING_PART})
	wantCode(t, err, 0)
	again := func(receipt string, asOf client.Version, known ...uint64) (*recantpb.GetResponse, error) {
		return reader.Service().Get(t.Context(), &recantpb.GetRequest{Keys: []string{"k"}, AsOf: uint64(asOf), Receipt: receipt, KnownVersions: known})
	}

	_, err = again(first.Receipt, old, 0)
	wantCode(t, err, client.CodeInvalid)
	_, err = again("made up", reader.After(), 0)
	wantCode(t, err, client.CodeInvalid)
	_, err = again(first.Receipt, reader.After())
	wantCode(t, err, client.CodeInvalid)
	reply, err := again(first.Receipt, reader.After(), uint64(current))
	wantCode(t, err, 0)
	if r := reply.Records[0]; r.Version != uint64(current) || r.Value != nil {
		t.Errorf("a known record came back as %v", r)
	}
}
