package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/live"
	"github.com/harbor-mutual/recant/internal/store/room"
)

// Disk measures the store's volume. One that cannot be measured is taken to have room.
func (s *Store) Disk() room.Disk {
	usage, err := s.DiskUsage()
	if err != nil {
		return room.Disk{Free: math.MaxInt64 / 2}
	}
	return room.Of(usage)
}

// RaiseFloor durably makes Floor at least an applied time, so that the history up to it may leave
// the disk. It reads every head, and the change records since that time. It calls step often, and stops at its error.
// If the disk runs short, it deletes what it has written, and its error wraps syscall.ENOSPC.
func (g *Group) RaiseFloor(to hlc.Timestamp, step func() error) error {
	g.live.sweeping.take()
	defer g.live.sweeping.give()
	switch {
	case !g.canTend():
		return fmt.Errorf("group %d's live state cannot be written now", g.id)
	case to > g.Applied().Stamp:
		return fmt.Errorf("group %d has not reached %v", g.id, to)
	case to <= g.Floor():
		return nil
	}
	limit := g.store.Disk().Limit()
	err := g.raiseFloor(to, func() error {
		// What follows the raise itself only frees space.
		if free := g.store.Disk().Free; free < limit && g.Floor() < to {
			return fmt.Errorf("given up with %d MiB free, before there is %w", free>>20, syscall.ENOSPC)
		}
		return step()
	})
	if errors.Is(err, syscall.ENOSPC) {
		err = errors.Join(err, g.live.files.Drop(g.Floor(), to, g.proof))
	}
	return g.notice(err)
}

// MendFloor copies into the live state whatever the reverts above a stamp rest on below the floor, and returns how far it has looked.
// There is something only if their leader took this floor to be lower. It may need the archive.
func (g *Group) MendFloor(after hlc.Timestamp, step func() error) (hlc.Timestamp, error) {
	g.live.sweeping.take()
	defer g.live.sweeping.give()
	floor, upTo := g.Floor(), g.Applied().Stamp
	if floor == 0 || upTo <= max(after, floor) || !g.canTend() || !g.store.hasRoom() {
		return after, nil
	}
	lacking, err := g.revertsLackKits(Range{max(after, floor), upTo}, floor, g.interruptible(step))
	if lacking {
		err = g.raiseFloor(floor, step)
	}
	if err != nil {
		return after, g.notice(err)
	}
	return upTo, nil
}

func (g *Group) revertsLackKits(span Range, floor hlc.Timestamp, step func() error) (bool, error) {
	r := g.borrowReader()
	defer r.giveBack()
	var restored []hlc.Timestamp
	seen := 0
	for c, err := range g.Skim(span) {
		old := err == nil && c.Op == change.Revert && c.Restores != 0 && c.Restores <= floor
		if old {
			restored, err = r.appendRestored(restored, c.Version, floor)
		}
		if seen++; err == nil && (old || seen%warmRows == 0) {
			err = step()
		}
		if err != nil {
			return false, dangling(err)
		}
	}
	return len(restored) > 0 && len(g.withoutKits(union(restored, nil))) > 0, nil
}

// raiseFloor also replaces the bad parts below the floor.
func (g *Group) raiseFloor(to hlc.Timestamp, step func() error) error {
	step = g.interruptible(step)
	defer g.releaseIndexes()
	if err := g.store.Checkpoint(); err != nil {
		return err
	}
	parts, err := g.claim(to)
	if err != nil {
		return err
	}
	// A part that lies across the new floor is rewritten whole, so the heads must be as new as its end.
	from, end := g.Floor(), to
	if i := slices.IndexFunc(parts, func(p live.Part) bool { return p.After < to && p.UpTo > to }); i >= 0 {
		end, err = parts[i].UpTo, g.store.Checkpoint()
	}
	if err != nil {
		return err
	}
	wanted, restored, err := g.wantedAt(to, step)
	if err != nil {
		return err
	}
	newer := sweep{span: Range{from, end}, fillUpTo: to, wanted: wanted, cut: to, bases: []hlc.Timestamp{from}, lacks: func(Range) bool { return true }}
	if err := g.rewrite(&newer, parts, step); err != nil {
		return err
	}
	// Until the floor has risen, the parts below the old one must keep what that wants too.
	if lacking := g.withoutKits(within(restored, Range{UpTo: from})); len(lacking) > 0 {
		before, _, err := g.wantedAt(from, step)
		if err != nil {
			return err
		}
		older := sweep{span: Range{UpTo: from}, fillUpTo: from, wanted: union(before, wanted)}
		older.lacks = func(span Range) bool { return len(within(lacking, span)) > 0 }
		if err := g.rewrite(&older, parts, step); err != nil {
			return err
		}
	}
	if err := g.live.files.SetFloor(to, g.proof); err != nil {
		return err
	}
	share := min(max(g.store.Disk().WantedShare(int64(g.store.LiveBytes())), busyShare), quietShare)
	return g.rewrite(&sweep{span: Range{UpTo: from}, fillUpTo: from, wanted: wanted, share: share}, g.live.files.Parts(), step)
}

func union(a, b []hlc.Timestamp) []hlc.Timestamp {
	both := slices.Concat(a, b)
	slices.Sort(both)
	return slices.Compact(both)
}

// wantedAt returns, in order, the versions that must have kits if the floor is at a durable time,
// and those of them that only reverts want.
//
// A version was current at the floor if it is still a head, or if a later change replaced it. An edit rests only on what
// the version before it does, and a revert on what it restores. So only the reverts to other versions up to the floor want more.
func (g *Group) wantedAt(floor hlc.Timestamp, step func() error) (wanted, restored []hlc.Timestamp, err error) {
	if wanted, err = g.storedHeads(step); err != nil {
		return nil, nil, err
	}
	var reverts []replacement // each with the version that it restores
	seen := 0
	for c, err := range g.Skim(Range{floor, hlc.Max}) {
		if seen++; err == nil && seen%warmRows == 0 {
			err = step()
		}
		if err != nil {
			return nil, nil, dangling(err)
		}
		if c.Prev != 0 && c.Prev <= floor {
			wanted = append(wanted, c.Prev)
		}
		if c.Op == change.Revert && c.Restores != 0 && c.Restores <= floor {
			reverts = append(reverts, replacement{c.Version, c.Restores})
		}
	}
	slices.Sort(wanted)
	r := g.borrowReader()
	defer r.giveBack()
	for _, revert := range reverts {
		if _, current := slices.BinarySearch(wanted, revert.prev); current {
			continue
		}
		if err := step(); err != nil {
			return nil, nil, err
		}
		if restored, err = r.appendRestored(restored, revert.version, floor); err != nil {
			return nil, nil, dangling(err)
		}
	}
	return union(wanted, restored), union(restored, nil), nil
}

func (r *reader) appendRestored(dst []hlc.Timestamp, revert, floor hlc.Timestamp) ([]hlc.Timestamp, error) {
	atFloor, _, err := r.seekFrom(revert, floor)
	if err != nil || atFloor == 0 {
		return dst, err
	}
	if err := r.loadChain(atFloor); err != nil {
		return nil, err
	}
	var held []hlc.Timestamp
	for i := range r.chain {
		held = append(held, r.chain[i].version)
	}
	heldCopy := r.chain[len(r.chain)-1].copyVersion()
	if err := r.loadChain(revert); err != nil {
		return nil, err
	}
	for i := range r.chain {
		if version := r.chain[i].version; version <= floor && !slices.Contains(held, version) {
			dst = append(dst, version)
		}
	}
	if whole := r.chain[len(r.chain)-1].copyVersion(); whole != 0 && whole <= floor && whole != heldCopy {
		dst = append(dst, whole)
	}
	return dst, nil
}

// withoutKits returns those of some ascending versions that have no kit, or one that only names its copy.
func (g *Group) withoutKits(versions []hlc.Timestamp) []hlc.Timestamp {
	has := map[hlc.Timestamp]bool{}
	g.readKits(versions, func(version hlc.Timestamp, encoded []byte) { has[version] = namedCopy(version, encoded) == 0 })
	return slices.DeleteFunc(slices.Clone(versions), func(version hlc.Timestamp) bool { return has[version] })
}
