package check

import "testing"

func TestAReadOfTwoFieldsMustHaveJustThose(t *testing.T) {
	for answer, right := range map[string]bool{"two fields": true, "the whole value": false, "another record's": false} {
		s := badDay()
		last := &s.reads[len(s.reads)-1]
		seen := Ref{last.Key, last.Version}
		own, other := s.records[seen], data.Record(uint32(keyCount))
		last.Value = HashOf(map[string][]byte{
			"two fields": own.AppendTwoFields(nil), "the whole value": s.value(seen), "another record's": other.AppendTwoFields(nil),
		}[answer]).AsTwoFields()
		l := NewLog(data, int(keyCount))
		l.ExpectTwoFields()
		if v := s.judgeWith(l); (v.Violations() == 0) != right {
			t.Errorf("%s: %+v", answer, v)
		}
	}
}
