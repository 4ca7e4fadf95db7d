package replay_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/conflict/replay/replaytest"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

// These are about the sways that replays by release 0.5.0 have stored.

func openAsBefore(t *testing.T) (books, *replaytest.LastRelease) {
	old := &replaytest.LastRelease{}
	return open(t, 1, func(o *node.Options) { o.TuneReplays = old.Join }), old
}

func (b books) payAsBefore(old *replaytest.LastRelease, id string) {
	b.must(old.Replay(b.ctx, b.Client, id, "premium/ann", "out", "payout", "10.10"))
}

// lateLookers are those that do not check what they read. One writes several keys, which are likely to be in several groups.
func lateLookers() map[string]func(b books, from, to string, meanwhile func()) error {
	all := maps.Clone(lookers)
	delete(all, "a transaction's get")
	all["a scan"] = func(b books, from, to string, meanwhile func()) error {
		page, err := b.Service().Scan(b.ctx, &recantpb.ScanRequest{Prefix: from})
		b.must(err)
		meanwhile()
		scans := []client.ScanRange{{Prefix: from, AsOf: client.Version(page.AsOf)}}
		_, err = b.Put(b.ctx, client.Write{Key: to, Value: fmt.Append(nil, page.Records != nil), Scans: scans})
		return err
	}
	all[severalWrites] = func(b books, from, to string, meanwhile func()) error {
		_, err := b.Transact(b.ctx, func(tx *client.Tx) error {
			_, _ = tx.Peek(from)
			meanwhile()
			for _, key := range writtenBy(severalWrites, to) {
				b.must(tx.Put(key, []byte("0")))
			}
			return nil
		})
		return err
	}
	return all
}

const severalWrites = "a peek and several writes"

func writtenBy(looker, to string) []string {
	if looker == severalWrites {
		return []string{to, to + "/1", to + "/2", to + "/3", to + "/4"}
	}
	return []string{to}
}

// wantTracedToTheJob checks that just some keys are open, and that each one's path ends at the bad premium.
func (b books) wantTracedToTheJob(id string, keys ...string) {
	b.Helper()
	b.wantOpen(id, uint64(len(keys)))
	for _, key := range keys {
		var last *recantpb.PathStep
		for step, err := range b.ConflictPath(b.ctx, id, key) {
			b.must(err)
			last = step
		}
		if !b.isOpen(id, key) || !last.GetTarget() || last.GetKey() != "premium/ann" {
			b.Errorf("%s is not open, or its path ends at %v", key, last)
		}
	}
}

func (b books) restart() {
	b.cluster.Kill(0)
	b.cluster.Restart(0)
	b.cluster.AwaitReady(0)
}

func TestALateReaderIsTaintedWithAllThatIsBuiltOnIt(t *testing.T) {
	t.Parallel()
	for name, look := range lateLookers() {
		for _, payout := range []string{"created", "changed"} {
			for _, restart := range []string{"never", "before it saves", "after it saves", "to search"} {
				t.Run(fmt.Sprintf("%s, %s, restarted %s", name, payout, restart), func(t *testing.T) {
					b, old := openAsBefore(t)
					if payout == "changed" {
						b.set("", "payout", "0")
					}
					b.overcharge("ann")
					b.run("pay", pay, "", 0)
					id, operator := b.undo("bad"), b
					operator.Client = b.cluster.Dial()
					b.must(look(b, "payout", "paid", func() {
						aside(func() {
							operator.payAsBefore(old, id)
							if operator.wantOpen(id, 0); restart == "before it saves" {
								b.restart()
							}
						})
					}))
					b.run("", copying("paid", "copy"), "", 0)
					b.must(look(b, "payout", "in time", func() {}))
					if restart == "to search" {
						b.cluster.Tune(func(o *node.Options) { o.SearchAllowance = 1 << 40 })
					}
					if restart == "after it saves" || restart == "to search" {
						b.restart()
					}
					b.wantTracedToTheJob(id, append(writtenBy(name, "paid"), "copy")...)
				})
			}
		}
	}
}

// asItStands returns a rollback without bringing its trace up to date.
func (b books) asItStands(id string) (found *recantpb.Rollback) {
	for r, err := range b.Rollbacks(b.ctx) {
		if b.must(err); r.Id == id {
			found = r
		}
	}
	return found
}

// awaitFollowed writes a record that is nothing to a rollback, and waits for its following to pass that.
func (b books) awaitFollowed(id string) *recantpb.Rollback {
	version, err := b.Put(b.ctx, client.Write{Key: "other", Value: []byte("0"), Overwrite: true})
	b.must(err)
	for {
		if r := b.asItStands(id); r.TracedTo >= uint64(version) {
			return r
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestALateReaderWakesASleepingRollback(t *testing.T) {
	t.Parallel()
	for name, look := range lateLookers() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, old := openAsBefore(t)
			id := b.unpaid()
			operator := b
			operator.Client = b.cluster.Dial()
			b.must(look(b, "payout", "paid", func() {
				aside(func() {
					operator.payAsBefore(old, id)
					for range 3 { // by the last, a reading has checked its spans
						operator.awaitFollowed(id)
					}
				})
			}))
			if open, want := b.awaitFollowed(id).Counts.Open, len(writtenBy(name, "paid")); open != uint64(want) {
				t.Errorf("%d conflicts are open, want %d", open, want)
			}
		})
	}
}

func TestALateReadOfWhatAStrayHadYetToChangeIsNotTainted(t *testing.T) {
	t.Parallel()
	b, old := openAsBefore(t)
	put := func(w client.Write) client.Version {
		w.Value, w.Overwrite = []byte("0"), true
		version, err := b.Put(b.ctx, w)
		b.must(err)
		return version
	}
	older, replaced := put(client.Write{Key: "payout"}), put(client.Write{Key: "payout"})
	b.overcharge("ann")
	b.run("pay", pay, "", 0)
	id := b.undo("bad")
	b.payAsBefore(old, id)
	put(client.Write{Key: "scanned", Scans: []client.ScanRange{{Prefix: "payout", AsOf: replaced}}})
	put(client.Write{Key: "older", Reads: []client.Ref{{Key: "payout", Version: older}}})
	put(client.Write{Key: "late", Reads: []client.Ref{{Key: "payout", Version: replaced}}})
	b.wantTracedToTheJob(id, "late")
}

func TestWhatReadARecordThatTheLastReleaseUpsetStaysOpen(t *testing.T) {
	t.Parallel()
	b, old := openAsBefore(t)
	b.overcharge("ann")
	b.run("pay", pay, "", 0)
	count := unlessOvercharged(counting("payout", "count"))
	b.run("count", func(tx *client.Tx, _ []byte) error {
		_, _ = tx.Get("premium/ann")
		return tx.Put("count", []byte("-1"))
	}, "", 0)
	id := b.undo("bad")
	b.payAsBefore(old, id)
	b.replay(id, client.Functions{"pay": pay, "count": count}, client.ReplayOptions{}, 0, "count other_records")
}
