package client

import (
	"iter"
	"slices"
	"time"
)

const (
	// lossesBeforeHolding is how often a transaction loses a race for a record that it only reads before it takes a turn
	// there. The record's editors then wait for its run to end.
	lossesBeforeHolding = 3
	// longestRememberedTurn keeps one commit that met an election from lengthening the next transactions' turns.
	longestRememberedTurn = 250 * time.Millisecond
)

// takeTurns waits for a turn at each of some keys that is busy. The commit ends those at the keys that it saves.
func (tx *Tx) takeTurns(keys iter.Seq[string]) {
	var busy []string
	for key := range keys {
		if tx.reader.client.busy.has(key) {
			busy = append(busy, key)
		}
	}
	slices.Sort(busy)
	for _, key := range busy {
		tx.reader.takePlainTurn(key)
	}
}

// nextTurns returns the keys at which the next run waits before it begins. They are in order, so that no two such runs wait for each other.
func (tx *Tx) nextTurns(losses map[string]int) (keys []string) {
	for key := range tx.reader.read.keys {
		_, saves := tx.saved[key]
		if saves && losses[key] > 0 {
			tx.reader.client.busy.add(key)
		}
		if saves && (losses[key] > 0 || tx.reader.client.busy.has(key)) || losses[key] >= lossesBeforeHolding {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// noteTurns tells the client's later runs what came of this one's turns.
func (tx *Tx) noteTurns(outcome error) {
	busy := &tx.reader.client.busy
	for _, key := range tx.reader.plainTurns {
		if _, saves := tx.saved[key]; saves && outcome == nil {
			delete(tx.reader.unspent, key)
			busy.addWithTurn(key, min(2*time.Since(tx.reader.began), longestRememberedTurn))
		} else if !raced(outcome) {
			busy.remove(key) // or runs that only read it would queue too
		}
	}
}
