package importer

import "testing"

func TestABatchHoldsFewOfItsRecordsAtOnce(t *testing.T) {
	batch, value := make([]Outcome, 2000), make([]byte, 100_000)
	rows, yielded := pick(batch, (*Outcome).pending), 0
	look := func(slice []*Outcome) {
		for _, row := range slice {
			row.found.Value = value
		}
		if held := len(pick(batch, func(row *Outcome) bool { return row.found.Value != nil })) * len(value); held > 2*heldBytes {
			t.Fatalf("%d bytes are held", held)
		}
	}
	for row := range withRecords(rows, look) {
		if row.found.Value != nil {
			yielded++
		}
	}
	if yielded != len(batch) {
		t.Errorf("%d rows of %d had their record", yielded, len(batch))
	}
}

func TestLargeRecordsAfterSmallOnesAreNotAllHeld(t *testing.T) {
	value, looked := make([]byte, 1<<20), 0
	for range withRecords(pick(make([]Outcome, 2000), (*Outcome).pending), func(slice []*Outcome) {
		large := 0
		for _, row := range slice {
			if looked++; looked > 300 {
				row.found.Value, large = value, large+1
			}
		}
		if large > 128 {
			t.Fatalf("%d MiB are held", large)
		}
	}) {
		continue
	}
}
