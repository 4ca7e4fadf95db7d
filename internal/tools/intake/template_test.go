package intake

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestATemplateMakesAPartitionsBraces(t *testing.T) {
	partitions := recantpb.Partitions{"account/"}
	for _, file := range []string{"c,kind,whole\nc42,cash,account/all\n", `{"c":"c42","kind":"cash","whole":"account/all"}`} {
		for text, want := range map[string]string{
			"account/{{{c}}}/{kind}":    "account/{c42}/cash",
			"account/{{eu-{c}-{kind}}}": "account/{eu-c42-cash}",
			"other/{c}/{kind}":          "other/c42/cash",
			"{whole}":                   "account/all",
			"account/{c}/{kind}":        "would be in no partition",
			"account/{{c}}/{kind}":      "no field between its doubled braces",
			`account/\{{c}\}/{kind}`:    "is not like",
			"account/{{":                "is not like",
			"account/{}":                "is not like",
		} {
			got := ""
			for row, err := range NewFile(strings.NewReader(file), Options{Key: text, Partitions: partitions}).Rows {
				if got = row.Write.Key; err != nil {
					got = err.Error()
				} else if row.Err != nil {
					got = row.Err.Error()
				}
			}
			if refused := strings.Contains(want, " "); got != want && (!refused || !strings.Contains(got, want)) {
				t.Errorf("%s gives %q, want %q", text, got, want)
			}
		}
	}
}
