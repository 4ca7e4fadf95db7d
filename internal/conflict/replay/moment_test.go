package replay_test

import (
	"cmp"
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/harbor-mutual/recant/client"
)

func number(r client.Record) int {
	n, _ := strconv.Atoi(string(r.Value))
	return n
}

func TestAFunctionIsShownOneMoment(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	clerk := b
	clerk.Client = b.cluster.Dial()
	b.overcharge("ann")
	b.set("", "limit", "9000", "member/1", "0")
	meanwhile := sync.OnceFunc(func() { aside(func() { clerk.set("", "limit", "1000", "member/2", "0") }) })
	total := func(tx *client.Tx, _ []byte) error {
		sum := 0
		for _, err := range tx.Scan(client.ScanQuery{Prefix: "member/"}) {
			if sum++; err != nil {
				return err
			}
		}
		limit, err := tx.Peek("limit")
		_, premiumErr := tx.Get("premium/ann")
		meanwhile()
		return cmp.Or(err, premiumErr, tx.Put("out", fmt.Append(nil, number(limit)+sum)))
	}
	b.run("total", total, "", 0)
	b.want("out", "9001")
	b.replay(b.undo("bad"), client.Functions{"total": total}, client.ReplayOptions{}, 1, "")
	b.want("out", "1002")

	// The resolve declares the version and the scan that only the rerun was shown.
	for _, key := range []string{"limit", "member/2"} {
		found, err := b.Get(b.ctx, key)
		b.must(err)
		if !b.isOpen(b.undoChange(found), "out") {
			t.Errorf("an undo of %s does not list what the replay built on it", key)
		}
	}
}
