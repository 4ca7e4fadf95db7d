package importer_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/importer"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

func guard(t *testing.T, c *client.Client, rule string) {
	t.Helper()
	if err := c.SetGuard(t.Context(), client.Guard{Name: "g", AllKeys: true, Rule: rule, Mode: recantpb.GuardMode_GUARD_MODE_SUSPEND}, ""); err != nil {
		t.Fatal(err)
	}
}

// wantRefused imports a file whose first row is sound.
func wantRefused(t *testing.T, c *client.Client, file string, form intake.Options, how importer.Options, want string) {
	t.Helper()
	before := versions(t, c)
	if got, err := load(t, c, file, form, how); got != want || !errors.Is(err, importer.ErrRefused) || versions(t, c) != before {
		t.Errorf("%.200s: got %q (%v) and %d new versions, want %q", file, got, err, versions(t, c)-before, want)
	}
}

const breachingB = rowA + `{"key":"b","value":-1}` + "\n"

func TestGuardsJudgeARowThatRevivesItsRecord(t *testing.T) {
	for _, how := range []importer.Options{{}, {Recreate: true}} {
		c := nodetest.Start(t, 1).Dial()
		wantLoad(t, c, breachingB, intake.Options{Defaults: client.Write{Run: "first"}}, importer.Options{}, "written written")
		undo(t, c, "first")
		guard(t, c, "after > 0")
		wantRefused(t, c, breachingB, intake.Options{}, how, "guard_violated")
	}
}

func TestARowThatIsSkippedSuspendsNobody(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	change(t, c, client.OpPut, "p", `{"n":1}`)
	guard(t, c, "after == 1")
	file := breachingB + `{"op":"patch","key":"p","patch":{"n":2},"unconditional":true}` + "\n" +
		rowOfSet("c", "1") + `{"op":"put","key":"d","value":2,"together":"1"}` + "\n" + rowOfSet("e", "2")
	wantLoad(t, c, file, intake.Options{Skipping: true}, importer.Options{}, "written guard_violated guard_violated guard_violated guard_violated written")
	change(t, c, client.OpPut, "z", "1")
}

func TestGuardsJudgeARowThatItsSetWritesUnchanged(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	version, err := c.Put(t.Context(), client.Write{Key: "b", Value: []byte("1")})
	if err != nil {
		t.Fatal(err)
	}
	guard(t, c, "before == null")
	held := fmt.Sprintf(`{"op":"put","key":"b","value":1,"if_version":"%s","together":"1"}`, version)
	wantRefused(t, c, rowA+rowOfSet("c", "1")+held, intake.Options{}, importer.Options{}, "guard_violated guard_violated")
	wantLoad(t, c, held, intake.Options{}, importer.Options{}, "unchanged")
}

func TestTheCheckFindsWhatANodeWouldRefuse(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	bad, err := c.Put(t.Context(), client.Write{Key: "rate", Value: []byte("9"), Run: "bad"})
	built, putErr := c.Put(t.Context(), client.Write{Key: "m", Value: []byte("1"), Reads: []client.Ref{{Key: "rate", Version: bad}}})
	if err := errors.Join(err, putErr); err != nil {
		t.Fatal(err)
	}
	one, other := undo(t, c, "bad"), undo(t, c, "none")
	for marked := false; !marked; {
		m, err := c.Get(t.Context(), "m")
		if marked = len(m.OpenConflicts) > 0; err != nil {
			t.Fatal(err)
		}
	}
	row := func(key, more string) string {
		return fmt.Sprintf(`{"op":"put","key":%q,"value":2,%s}`+"\n", key, more)
	}
	inSet := func(key, more string) string { return row(key, `"together":"1",`+more) }
	resolves := func(id string) string { return fmt.Sprintf(`"resolves":%q`, id) }
	for _, test := range [][2]string{
		{row("b", `"intent":{"name":"open","args":"`+strings.Repeat("x", 5000)+`"}`), "too_large"},
		{row("b", `"intent":{"name":"_open"}`), "invalid"},
		{inSet("b", `"intent":{"name":"open"}`), "invalid"},
		{row("m", `"if_clean":true,"overwrite":true`), "marked"},
		{row("b", fmt.Sprintf(`"if_clean":true,"reads":[{"key":"m","version":"%s"}]`, built)), "marked"},
		{inSet("b", `"if_clean":true`) + inSet("m", `"overwrite":true`), "marked marked"},
		{row("b", `"if_clean":true,`+resolves(one)), "invalid"},
		{inSet("b", resolves(one)) + inSet("c", resolves(other)), "invalid invalid"},
	} {
		wantRefused(t, c, rowA+test[0], intake.Options{}, importer.Options{}, test[1])
	}
	guard(t, c, "true") // so that the row is checked in the pass that writes it
	wantLoad(t, c, row("b", `"if_clean":true,"intent":{"name":"open","args":{ "n" : 1 }}`), intake.Options{}, importer.Options{}, "written")
}
