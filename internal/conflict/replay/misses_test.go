package replay_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
)

func TestARepairThatIsALateReaderStaysOpen(t *testing.T) {
	t.Parallel()
	b, old := openAsBefore(t)
	replaced, err := b.Put(b.ctx, client.Write{Key: "payout", Value: []byte("0")})
	b.must(err)
	b.overcharge("ann")
	b.run("pay", pay, "", 0)
	b.run("", copying("premium/ann", "note"), "", 0)
	id := b.undo("bad")
	b.payAsBefore(old, id)
	stale := []client.Ref{{Key: "payout", Version: replaced}}
	_, err = b.Put(b.ctx, client.Write{Key: "plain", Value: []byte("0"), Reads: stale})
	b.must(err)
	b.wantTracedToTheJob(id, "note", "plain")

	note, err := b.Get(b.ctx, "note")
	b.must(err)
	_, err = b.Put(b.ctx, client.Write{Key: "note", Value: []byte("0"), IfVersion: note.Version, Resolves: id, Reads: stale})
	b.must(err)
	var broken error
	if !b.isOpen(id, "note") {
		broken = errors.New("a repair copied the payout from before the replay, and has settled its conflict")
	}
	knownbug.Shows(t, "replay-misses-late-reader", broken)
}

// replayPastAbsentReader has an edit find the payout absent among many keys, and an invoice copy that.
// A person resolves the step that would have paid. It returns what is wrong after a replay.
func (b books) replayPastAbsentReader() error {
	b.overcharge("ann")
	b.run("pay", pay, "", 0)
	b.must(b.Edit(b.ctx, func(e *client.Editor) error {
		found, err := e.GetMany(manyAbsent())
		if err == nil {
			_, err = e.Put("paid", fmt.Append(nil, found[len(found)-1].Exists()))
		}
		return err
	}))
	fns := client.Functions{"pay": pay, "invoice": doubted("paid", "invoice")}
	b.run("invoice", fns["invoice"], "", 0)
	id := b.undo("bad")
	b.replay(id, fns, client.ReplayOptions{}, 0, "invoice other_records, out other_records")
	b.keep(id, "out")
	_, err := b.Replay(b.ctx, id, fns, client.ReplayOptions{})
	b.must(err)
	invoice, err := b.Get(b.ctx, "invoice")
	if b.must(err); !b.isOpen(id, "invoice") && string(invoice.Value) != "true" {
		return fmt.Errorf("the invoice is settled as %s, and without the job it would be true", invoice.Value)
	}
	return nil
}

// It runs alone, as the format is the process's.
func TestAReaderOfManyAbsentKeysIsFoundBeforeTheFinalize(t *testing.T) {
	t.Run("the newest format", func(t *testing.T) {
		b := open(t, 1)
		b.must(b.replayPastAbsentReader())
	})
	supported := cluster.Supported
	cluster.Supported.Newest = format.Previous
	t.Cleanup(func() { cluster.Supported = supported })
	knownbug.Shows(t, "replay-before-finalize-misses-absent-reader", open(t, 1).replayPastAbsentReader())
}
