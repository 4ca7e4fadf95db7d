package replay

import (
	"cmp"
	"context"
	"slices"

	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
)

// findReaders makes steps of all the later changes that wrote, read or scanned a key which has become swayed. It is for when every step is done.
func (g *graph) findReaders(ctx context.Context) error {
	since := map[*line]uint64{}
	for _, s := range g.order {
		for _, out := range s.outputs {
			if out.swayed && out.obstacle == nil && s.commit < cmp.Or(since[out.line], out.watchedAfter, s.commit+1) {
				since[out.line] = s.commit
			}
		}
	}
	if len(since) == 0 {
		return nil
	}
	req := &pb.ReadersRequest{Scope: g.scope}
	for l, moment := range since {
		watch := &pb.Watch{Key: l.key, After: moment}
		if version := l.actual(moment).Version; version != 0 {
			watch.Versions = append(watch.Versions, version)
		}
		for _, e := range l.changes[l.upTo(moment):] {
			watch.Versions = append(watch.Versions, e.Version)
			g.addStep(l, e)
		}
		l.watchedAfter, req.Watches = moment, append(req.Watches, watch)
	}
	slices.SortFunc(req.Watches, func(a, b *pb.Watch) int { return cmp.Compare(a.Key, b.Key) })
	resps, err := g.readers.CallEvery(ctx, req)
	for _, resp := range resps {
		for _, reader := range resp.Readers {
			watched, l := g.keys[req.Watches[reader.Watch].Key], g.line(reader.Key)
			if watched.readers, l.woken = append(watched.readers, l), append(l.woken, reader.Commit); g.reach(l, reader.Commit-1) {
				g.wake(l)
			}
		}
		for l := range since {
			if resp.TooLarge {
				l.readers = append(l.readers, &line{obstacle: tooMuch})
			}
		}
	}
	g.outdated = true
	return err
}

// wake makes steps of a key's woken changes, as far as those are loaded.
func (g *graph) wake(l *line) {
	l.woken = slices.DeleteFunc(l.woken, func(commit uint64) bool {
		if !l.covers(commit - 1) {
			return false
		}
		if e := l.actual(commit); e.Commit == commit {
			g.addStep(l, e)
		}
		return true
	})
}
