package drill

import "testing"

func TestProfileSizes(t *testing.T) {
	type sizes struct{ records, bad, history, groups int }
	for _, test := range []struct {
		given Options
		want  sizes
	}{
		{Options{Profile: "quick"}, sizes{50_000, 10_000, 0, 0}},
		{Options{Profile: "quick", Spread: 10}, sizes{133_334, 10_000, 0, 0}},
		{Options{Profile: "standard"}, sizes{1_000_000, 300_000, 0, 0}},
		{Options{Profile: "large"}, sizes{3_500_000, 1_050_000, 0, 24}},
		{Options{Profile: "large", Records: 30_000_000, Nodes: 12}, sizes{30_000_000, 3_000_000, 0, 96}},
		{Options{Profile: "large", Groups: 6}, sizes{3_500_000, 1_050_000, 0, 6}},
		{Options{Profile: "long"}, sizes{10_000_000, 280_000, 100_000_000, 0}},
		{Options{Profile: "long", History: 1_000_000_000}, sizes{10_000_000, 2_800_000, 1_000_000_000, 0}},
		{Options{Profile: "long", History: 50_000_000, Records: 30_000_000, BadChanges: 2_000_000, Spread: 10}, sizes{30_000_000, 2_000_000, 50_000_000, 0}},
		{Options{Profile: "desk"}, sizes{1_000_000, 30_000, 0, 0}},
	} {
		test.given.Part, test.given.Parts = 1, 1
		o, err := test.given.WithProfile()
		if err == nil {
			err = o.Validate()
		}
		if got := (sizes{o.Records, o.BadChanges, o.History, o.groups()}); err != nil || got != test.want {
			t.Errorf("%+v gave %+v, %v; want %+v", test.given, got, err, test.want)
		}
	}
}
