package client

import (
	"context"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// Edits that race for a record lose most of their runs, and each winner takes a read and a commit. So once
// an edit has lost a race, edits read that record as Update does: in turn, and with the saves that are in flight.
// Its next run asks for a turn twice as long as it has taken, so that quicker edits cannot starve it. A client that
// keeps winning learns from the leader that it has saved out of turn, and takes turns too.
//
// Such a record may never commit. A save of it that carries the turn proves it. Before a run does anything
// else that could outlast it, the leader is asked, and if the record was not real the run is dropped.

// busyFor is how long after a lost race, or a save in or out of turn, a key counts as busy.
const busyFor = 2 * time.Second

// offerPatience is how long a read of several records waits for the one that came with the turn to commit, before it gives up the turn.
const offerPatience = time.Second

// longestTurn is the most that a node grants.
const longestTurn = 10 * time.Second

// busyKeys remembers a few busy keys. One that is forgotten costs another lost race.
type busyKeys [256]atomic.Pointer[busyKey]

type busyKey struct {
	key   string
	until time.Time
	// turn is twice what the last save in turn needed. An edit that overruns its turn spoils the next one's too.
	turn time.Duration
}

var busySeed = maphash.MakeSeed()

func (b *busyKeys) slot(key string) *atomic.Pointer[busyKey] {
	return &b[maphash.String(busySeed, key)%uint64(len(b))]
}

func (b *busyKeys) add(key string)    { b.addWithTurn(key, b.turnAt(key)) }
func (b *busyKeys) remove(key string) { b.slot(key).Store(nil) }

func (b *busyKeys) addWithTurn(key string, turn time.Duration) {
	b.slot(key).Store(&busyKey{key, time.Now().Add(busyFor), turn})
}

// addOutOfTurn adds the keys at which an item may have spoiled a turn. Only a transaction's result names them, and only from format 4.
func (b *busyKeys) addOutOfTurn(leastKey string, result *recantpb.WriteResult) {
	if result.OutOfTurn && len(result.OutOfTurnKeys) == 0 {
		b.add(leastKey)
	}
	for _, key := range result.OutOfTurnKeys {
		b.add(key)
	}
}

func (b *busyKeys) turnAt(key string) time.Duration {
	if busy := b.slot(key).Load(); busy != nil && busy.key == key {
		return busy.turn
	}
	return 0
}

func (b *busyKeys) has(key string) bool {
	busy := b.slot(key).Load()
	return busy != nil && busy.key == key && time.Now().Before(busy.until)
}

// readPresent is GetMany, in turn for the first busy key that a run reads. One turn at a time keeps runs from waiting for each other.
func (e *Editor) readPresent(keys []string) ([]Record, error) {
	if i := slices.IndexFunc(keys, e.client.busy.has); i >= 0 && !e.tookTurn && !e.saves.any() {
		if _, known := e.read.baseOf(keys[i]); !known {
			var err error
			turn := max(e.turn, e.client.busy.turnAt(keys[i]))
			if e.offer, err = e.client.awaitTurn(e.ctx, purpose{forUpdate: true, alone: true, turn: turn}, keys[i]); CodeOf(err) == CodeForbidden {
				return e.client.GetMany(e.ctx, keys) // it may not save either, but need not want to
			} else if err != nil {
				return nil, err
			}
			if e.tookTurn, e.began = true, time.Now(); len(keys) == 1 {
				return []Record{recordOf(e.offer)}, nil
			}
		}
	}
	return e.readWithOffer(keys)
}

// readWithOffer is GetMany, once that shows the record that came with the turn. To put that record in by itself
// would give a set that stood together at no moment.
func (e *Editor) readWithOffer(keys []string) ([]Record, error) {
	lacksOffer := func(r Record) bool {
		return e.offer != nil && r.Key == e.offer.Key && r.Version < Version(e.offer.Version)
	}
	for began := time.Now(); ; {
		records, err := e.client.GetMany(e.ctx, keys)
		if err != nil || !slices.ContainsFunc(records, lacksOffer) {
			return records, err
		}
		if waited := time.Since(began); waited > offerPatience || !wait.Sleep(e.ctx, max(time.Millisecond, waited/8)) {
			if err := e.proveOffer(); err != nil {
				return nil, err
			}
		}
	}
}

// takePlainTurn waits for a turn at key, unless that is empty. Such a turn lasts whatever the run reads, as it comes with
// nothing that must be proved. If it cannot be had, the run races.
func (e *Editor) takePlainTurn(key string) {
	if key == "" || slices.Contains(e.plainTurns, key) {
		return
	}
	asked := time.Now()
	record, err := e.client.awaitTurn(e.ctx, purpose{alone: true, turn: max(e.turn, e.client.busy.turnAt(key), time.Millisecond)}, key)
	e.tookTurn, e.began, e.plainTurns = err == nil, e.began.Add(time.Since(asked)), append(e.plainTurns, key)
	if err == nil {
		if e.unspent == nil {
			e.unspent = map[string]uint64{}
		}
		e.unspent[key] = record.Turn
	}
}

// giveTurnsBack ends those that the run still has. One that is left to run out holds up the whole line, whose editors then
// ask for longer turns or give up in their turn, so a busy record would never recover from one stall.
func (e *Editor) giveTurnsBack() {
	if e.offer != nil && !e.savedInTurn {
		e.client.giveTurnBack(e.offer.Key, e.offer.Turn)
	}
	for key, turn := range e.unspent {
		e.client.giveTurnBack(key, turn)
	}
}

// giveTurnBack does not wait. An earlier release gives no number for a plain turn.
func (c *Client) giveTurnBack(key string, turn uint64) {
	if turn == 0 {
		return
	}
	c.spawn(func() {
		ctx, cancel := context.WithTimeout(c.ctx, longestTurn)
		defer cancel()
		_, _ = c.getOne(ctx, purpose{declinedTurn: turn, alone: true}, key) // or else it runs out
	})
}

// proveOffer ends the run's turn, if it has one, and returns nil once the record that came with it is known to have been real.
func (e *Editor) proveOffer() error {
	if e.offer == nil {
		return nil
	}
	_, err := e.client.getOne(e.ctx, purpose{declinedTurn: e.offer.Turn, alone: true}, e.offer.Key)
	if err == nil {
		e.client.busy.remove(e.offer.Key) // or edits that only read it would queue too
		e.offer, e.gaveUpTurnAt = nil, e.offer.Key
	} else if raced(err) {
		e.outrunOn = e.offer.Key
	}
	return err
}

// send makes a save, with the run's turn if it builds on the record that came with that.
func (e *Editor) send(w Write) (Version, error) {
	if e.offer == nil || e.offer.Key != w.Key || Version(e.offer.Version) != w.IfVersion {
		return e.sendPlain(w)
	}
	w.Actor, e.savedInTurn = actorOf(e.ctx), true
	needed := time.Since(e.began)
	result := e.client.writeChain(e.ctx, e.offer, true, []Write{w})[0]
	if result.Err == nil {
		e.client.busy.addWithTurn(w.Key, 2*needed)
		e.offer = nil
	}
	return result.Version, result.Err
}

// sendPlain makes a save that has no offer to build on. However the run read a busy record, it does not save during another's turn.
// After a first save it no longer waits, as it could not run again.
func (e *Editor) sendPlain(w Write) (Version, error) {
	if err := e.proveOffer(); err != nil {
		return 0, err
	}
	if (e.client.busy.has(w.Key) || w.Key == e.gaveUpTurnAt) && !e.saves.any() {
		e.takePlainTurn(w.Key)
	}
	result := e.client.write(e.ctx, []Write{w})[0]
	return result.Version, result.Err
}
