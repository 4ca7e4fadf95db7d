package recovery

import "testing"

func TestACommittedEntryThatNoDiskHoldsIsAGap(t *testing.T) {
	r := atRest(3, 3)
	r[0].Replicas[0].Floor, r[1].Replicas[0].Floor = Entry{2, 12}, Entry{2, 12}
	equal(t, mustMake(t, r...).Groups[0].Verdict, Vouched)
	r[0].Replicas[0].Firm = Entry{2, 11}
	equal(t, mustMake(t, r...).Groups[0].Verdict, Gap)
}
