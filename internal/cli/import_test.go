package cli

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func FuzzEveryLineIsAWriteOrACodedError(f *testing.F) {
	f.Add("\uFEFF{\"key\":\"a\",\"value\":1}\r\n\n{\"key\":\"b\",\"value\":2}")
	f.Add(`{"op":"delete","key":"a","overwrite":true}` + "\n" + `{"op":7}` + "\n[\n\xff")
	f.Fuzz(func(t *testing.T, input string) {
		var lines []importLine
		err := readBatches(strings.NewReader(input), client.Write{}, func(batch []importLine) bool {
			lines = append(lines, batch...)
			return true
		})
		if err != nil {
			t.Fatal(err)
		}
		for i, text := range strings.Split(strings.TrimPrefix(input, "\uFEFF"), "\n") {
			if strings.TrimSpace(text) == "" {
				continue
			}
			if len(lines) == 0 || lines[0].number != i+1 {
				t.Fatalf("line %d was skipped", i+1)
			}
			if line := lines[0]; (line.write.Op == 0) != (client.CodeOf(line.err) != 0) {
				t.Fatalf("line %d gave %+v", i+1, line)
			}
			lines = lines[1:]
		}
	})
}

func TestAnEndlessLineStopsTheImportAfterTheLinesBeforeIt(t *testing.T) {
	input, sent := `{"key":"a","value":1}`+"\n"+strings.Repeat("x", recantpb.MaxBatchBytes+1), 0
	err := readBatches(strings.NewReader(input), client.Write{}, func(batch []importLine) bool {
		sent += len(batch)
		return true
	})
	if sent != 1 || client.CodeOf(err) != client.CodeTooLarge || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("sent %d lines, then: %v", sent, err)
	}
}
