package service

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/recantpb"
)

// putInDoubt may be built on a part of its record. Only history can tell.
type putInDoubt struct {
	readset.Doubt
	item      int
	versionAt map[uint64]uint64
}

type putsInDoubt []putInDoubt

func (puts putsInDoubt) with(item int, doubts []readset.Doubt) putsInDoubt {
	for _, d := range doubts {
		puts = append(puts, putInDoubt{d, item, map[uint64]uint64{}})
	}
	return puts
}

// momentsAtOnce lets the reads that meet a lost shard wait for it together.
const momentsAtOnce = 256

// decide looks up what the pages showed, with one read for each moment, and refuses the items that would drop fields.
func (puts putsInDoubt) decide(ctx context.Context, get func(context.Context, *recantpb.GetRequest) (*recantpb.GetResponse, error), b *batch) {
	if len(puts) == 0 {
		return
	}
	refuse := func(p putInDoubt, err error) {
		if b.refused[p.item] == nil {
			b.refuseIf(p.item, err)
		}
	}
	asking := map[uint64]putsInDoubt{}
	for _, p := range puts {
		if b.refused[p.item] == nil {
			for _, at := range p.Moments() {
				asking[at] = append(asking[at], p)
			}
		}
	}
	var reads errgroup.Group
	var mu sync.Mutex
	reads.SetLimit(momentsAtOnce)
	for at, some := range asking {
		reads.Go(func() error {
			req := &recantpb.GetRequest{AsOf: at, NoValues: true}
			for _, p := range some {
				req.Keys = append(req.Keys, p.Key)
			}
			resp, err := get(ctx, req)
			mu.Lock()
			defer mu.Unlock()
			for i, p := range some {
				switch {
				case err != nil:
					refuse(p, about("reads", err))
				case resp.Records[i].Error != nil:
					refuse(p, about("reads", resp.Records[i].Error))
				default:
					p.versionAt[at] = resp.Records[i].Version
				}
			}
			return nil
		})
	}
	_ = reads.Wait() // each failure is its items' refusal
	for _, p := range puts {
		refuse(p, p.Check(p.versionAt))
	}
}
