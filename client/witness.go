package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// A leader must learn that it still leads before its answer counts, which takes it a round trip of its own.
// The client can save that time by asking followers for their terms, as witnesses, while it asks the leader
// for the record. That is one more request, so it is not done where many reads would share the leader's probe.
const (
	// maxWitnessed reads of one leader may be in flight.
	maxWitnessed = 2
	// After the leader's answer, witnesses get four times as long as they usually take, within these bounds.
	leastWitnessWait, mostWitnessWait = 5 * time.Millisecond, 100 * time.Millisecond
)

// getWitnessed reads a key in one round trip, or returns nil to leave it to the usual way.
func (c *Client) getWitnessed(ctx context.Context, key string) *recantpb.Record {
	group := c.routes.Load().groupOf(key)
	to := c.destinationOf(group)
	if to.detour != nil || !to.node.takesWitnesses.Load() || to.node.reading.Load() > maxWitnessed || ctx.Err() != nil || checkKeySize(key) != nil {
		return nil
	}
	witnesses := group.witnesses()
	if len(witnesses) == 0 {
		return nil
	}
	began, done, patience := time.Now(), make(chan answer, 1+maxHedges+len(witnesses)), leastWitnessWait
	var hedging hedging
	if c.hedges(interactive, purpose{}) {
		hedging = c.startHedging()
		defer hedging.end()
	}
	ask := func(n *node, how recantpb.Confirmation) *part {
		p := &part{destination: destination{node: n}, purpose: purpose{confirmation: how}, keys: []string{key}, index: []int{0}, done: done}
		if l, err := n.channel(interactive); err != nil {
			done <- answer{part: p, err: err}
		} else {
			l.submit(p)
		}
		return p
	}
	read := ask(to.node, recantpb.Confirmation_CONFIRMATION_BY_CALLER)
	for _, n := range witnesses {
		ask(n, recantpb.Confirmation_CONFIRMATION_TESTIFY)
		patience = max(patience, min(4*n.witnessTime.Get(), mostWitnessWait))
	}

	var record *recantpb.Record
	var heard []uint64
	var late <-chan time.Time
	for record == nil || !witnessed(record, heard) {
		if record != nil && len(witnesses) == 0 {
			return nil
		}
		if record != nil && late == nil {
			late = time.After(patience)
		}
		select {
		case <-hedging.due:
			hedging.hedge(read)
		case a := <-done:
			if a.part.spareFor != nil {
				if hedging.settles(&a) {
					return a.records[0]
				}
				continue
			}
			failure := a.err
			if failure == nil {
				failure = a.records[0].Error
			}
			switch n := a.part.node; {
			case a.part != read:
				witnesses = slices.DeleteFunc(witnesses, func(w *node) bool { return w == n })
				if failure != nil || !slices.ContainsFunc(a.records[0].Testimonies, func(t uint64) bool { return t != 0 }) {
					n.noteWitness(mostWitnessWait)
				} else {
					n.noteWitness(time.Since(began))
					heard = append(heard, a.records[0].Testimonies...)
				}
			case failure != nil:
				c.blame(ctx, key, n, failure)
				return nil
			default:
				record = a.records[0]
			}
		case <-late:
			for _, n := range witnesses {
				n.noteWitness(time.Since(began))
			}
			return nil
		case <-ctx.Done():
			return nil
		}
	}
	return record
}

// witnessed reports whether a record has as many of its testimonies as it needs. One that was heard twice, as from
// a node with two addresses, counts once.
func witnessed(record *recantpb.Record, heard []uint64) bool {
	count := uint32(0)
	for _, wanted := range record.Testimonies {
		if slices.Contains(heard, wanted) {
			count++
		}
	}
	return count >= record.TestimoniesNeeded
}

func (n *node) noteWitness(took time.Duration) { n.witnessTime.Add(min(took, mostWitnessWait), 8) }

// witnesses returns the quickest followers that make a majority with the leader, or nil if too few are up.
func (r *ring) witnesses() []*node {
	up := slices.DeleteFunc(slices.Clone(r.nodes[1:]), func(n *node) bool { return n.down.Load() })
	if len(up) < len(r.nodes)/2 {
		return nil
	}
	slices.SortStableFunc(up, func(a, b *node) int { return cmp.Compare(a.witnessTime.Get(), b.witnessTime.Get()) })
	return up[:len(r.nodes)/2]
}
