#!/bin/bash
# For measuring only. Run in a checkout, it builds the program named by its argument, whose first search is given
# RECANT_TRACE_NEWS more versions to tell of, spread over RECANT_TRACE_SPAN seconds of history.
T=$PWD/internal/rollback/trace; o=$(mktemp -d)
cat > $o/fake.go <<'G'
package trace

import (
	"math/rand/v2"
	"os"
	"strconv"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

var scratchV []hlc.Timestamp
var scratchH []uint64

func forced(d *Driver) int64 {
	if d.seen.Targets == 0 && os.Getenv("RECANT_TRACE_NEWS") != "" {
		return 1 << 36
	}
	return 0
}

// madeUp adds RECANT_TRACE_NEWS versions that nobody has read to a search's log.
func (p *party) madeUp() {
	n, _ := strconv.Atoi(os.Getenv("RECANT_TRACE_NEWS"))
	span, _ := strconv.ParseUint(os.Getenv("RECANT_TRACE_SPAN"), 10, 64)
	const runs = 144
	gap := min(uint64(p.UpTo-p.After), span*1e9) / uint64(n/runs+1)
	for range runs {
		var m mentions
		m.versions, m.hashes = scratchV[:0], scratchH[:0]
		for i := range uint64(n / runs) {
			m.add(p.After+hlc.Timestamp(i*gap+rand.Uint64N(gap)), rand.Uint64())
		}
		scratchV, scratchH = m.versions, m.hashes
		ADD
	}
}
G
if [ -f $T/merge.go ]; then sed -i 's/ADD/p.log.waiting += m.len(); p.log.unsent.add(m.take(m.len()), 0)/' $o/fake.go; else sed -i 's/ADD/p.log.unsorted.addAll(\&m)/' $o/fake.go; fi
sed 's/^\treturn p$/\tp.madeUp()\n\treturn p/' $T/party.go > $o/party.go
sed 's/max(windows\/2, d.LeastAllowance)/max(windows\/2, forced(d))/' $T/choice.go > $o/choice.go
echo "{\"Replace\":{\"$T/choice.go\":\"$o/choice.go\",\"$T/party.go\":\"$o/party.go\",\"$T/fake.go\":\"$o/fake.go\"}}" > $o/o.json
go build -overlay $o/o.json -o "$1" ./cmd/recant
