package store

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestFollowingGivesTheKitsThatHistoryWould(t *testing.T) {
	t.Parallel()
	// The second fills a run with its bytes, and the first with its number.
	for reasonBytes, changes := range map[int]int{0: maxFollowed + 500, 4000: maxFollowedBytes/4000 + 100} {
		const keys = 300
		d, g := newDice(4), openStore(t, newDisk(t), roomy).Group(testGroups[0])
		s := d.scatter(t, g, keys, 700)
		followAll(t, g)
		from := g.Applied().Stamp
		s.writer.Begin(1)
		for range changes {
			k := d.IntN(keys)
			content := d.edit(s.values[k])
			check(t, s.writer.Append(&change.Change{Key: fmt.Sprint("k", k), Op: change.Patch, Reason: string(make([]byte, reasonBytes))}, content))
			s.values[k] = content.Value
		}
		flush(t, s.writer)
		run := followedRun{Group: g}
		same(t, "one run takes them all", must(run.scan(Range{from, g.Applied().Stamp}))(t) == g.Applied().Stamp, false)
		followAll(t, g)

		r := g.borrowReader()
		for k := range keys {
			head := must(g.head(fmt.Sprint("k", k)))(t)
			var followed []byte
			g.readKits([]hlc.Timestamp{head}, func(_ hlc.Timestamp, encoded []byte) { followed = append(followed, encoded...) })
			same(t, "the kit", followed, must(r.appendKit(nil, head, copyLimitOf(g)))(t))
		}
		r.giveBack()
	}
}
