package console_test

import (
	"net/url"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestAPartitionIsAddedAndATransactionIsShownWhole(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.signIn(b, "ann", "auditor", "operator", "reader")
	b.open("cluster")
	b.see("Partitions", "None.")
	b.press("Add…")
	b.typeInto("prefix", "account/")
	b.press("Partition it")
	b.see("account/")

	made := call[struct {
		Txn     string
		Results []struct{ Version string }
	}](s, "POST", "/v1/transact", object{"writes": []object{
		{"op": "put", "key": "account/{c1}/cash", "value": object{"paid": 5}},
		{"op": "put", "key": "account/{c1}/savings", "value": object{"received": 5}},
	}})
	// The second change's version is above the commit time, by which an audit's bounds go.
	for _, start := range []string{"order=newest", "from=" + made.Results[1].Version} {
		b.open("record?key=" + url.QueryEscape("account/{c1}/savings") + "&" + start)
		b.await("the change", func() bool { return b.count("button[data-row]") == 1 })
	}
	eval[bool](b, `(document.querySelector('button[data-row]').click(), true)`)
	b.see(made.Txn)
	b.press(made.Txn)
	b.see("Changed together", "account/{c1}/cash")

	b.open("audit?txn=" + made.Txn)
	b.press("Export…")
	_, rows := b.exportCSV()
	commit, err := hlc.Parse(made.Txn[:16])
	check(t, err)
	for i := range 2 {
		if row := rows[i]; row[0] != commit.Time().Format(hlc.TimeLayout) || row[len(row)-1] != made.Txn {
			t.Errorf("of the transaction %s, the export has %q", made.Txn, row)
		}
	}
}
