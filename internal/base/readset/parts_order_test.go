package readset

import (
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestAnOlderWholeReadDoesNotMakeUpForAPage(t *testing.T) {
	const key, older, newer = "policy/1", 10, 20
	for _, field := range []string{"", "a"} {
		part := OfPage(&recantpb.ScanRange{Prefix: "policy/", Field: field, AsOf: newer + 1}, true, false)
		for _, version := range []uint64{older, newer} {
			for _, w := range []*recantpb.Write{
				{Reads: []*recantpb.Ref{{Key: key, Version: version}}},
				{Scans: []*recantpb.ScanRange{{Prefix: "policy/", AsOf: version}}},
			} {
				w.Op, w.Key, w.IfVersion, w.ReadSets = recantpb.Op_OP_PUT, key, newer, []string{part}
				doubts, err := CheckPuts(w)
				for _, d := range doubts {
					err = d.Check(map[uint64]uint64{older: older})
				}
				if (err != nil) != (version == older) {
					t.Errorf("%v gave %v", w, err)
				}
			}
		}
	}
}
