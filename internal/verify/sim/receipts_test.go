package sim

import (
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// After a start over slow links, the stamps of writes in flight are well ahead of the time.
func TestAReplysTokenIsWithinItsReceiptInAnyDoubt(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		s.stopAll()
		defer s.slowDown(slowness{late: 100 * time.Millisecond})()
		for _, m := range s.machines {
			m.start()
		}
		time.Sleep(10 * time.Second)
		for _, m := range s.machines {
			var writing sync.WaitGroup
			for i := range 50 {
				writing.Go(func() { time.Sleep(time.Duration(i) * 10 * time.Millisecond); _, _ = s.tryWrite(m) })
			}
			s.readInTwoRounds(m, "policy/1")
			writing.Wait()
		}
	})
}

// readInTwoRounds goes back to the first reply's token, as clients do.
func (s *scenario) readInTwoRounds(via *machine, keys ...string) {
	var header metadata.MD
	first, err := call(via, func(c recantpb.RecantClient, ctx context.Context, req *recantpb.GetRequest, _ ...grpc.CallOption) (*recantpb.GetResponse, error) {
		return c.Get(ctx, req, grpc.Header(&header))
	}, &recantpb.GetRequest{Keys: keys, Grouping: recantpb.Grouping_GROUPING_PART})
	succeed(s.t, err)
	token, err := hlc.Parse(header.Get("recant-after")[0])
	succeed(s.t, err)
	_, err = call(via, recantpb.RecantClient.Get, &recantpb.GetRequest{Keys: keys, AsOf: uint64(token), Receipt: first.Receipt, KnownVersions: []uint64{0}})
	succeed(s.t, err)
}
