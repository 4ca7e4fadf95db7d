package service

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestPutsInDoubtWaitForALostShardTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const items, patience = 40, 4 * time.Second
		var puts putsInDoubt
		var b batch
		for i := range items {
			page := readset.OfPage(&recantpb.ScanRange{Prefix: "p/", AsOf: uint64(20 + i)}, true, false)
			key := fmt.Sprint("p/", i)
			w := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, IfVersion: 100, Reads: []*recantpb.Ref{{Key: key, Version: 10}}, ReadSets: []string{page}}
			doubts, err := readset.CheckPuts(w)
			if err != nil || len(doubts) != 1 {
				t.Fatalf("the put gave %v, %v", doubts, err)
			}
			puts, b.writes = puts.with(i, doubts), append(b.writes, w)
		}
		began := time.Now()
		puts.decide(t.Context(), func(context.Context, *recantpb.GetRequest) (*recantpb.GetResponse, error) {
			time.Sleep(patience)
			return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the shard is lost")
		}, &b)
		if took := time.Since(began); took != patience || len(b.refused) != items {
			t.Errorf("%d puts were refused after %v", len(b.refused), took)
		}
	})
}
