package rule

import (
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

func check(t testing.TB, source, before, after string) error {
	t.Helper()
	r, err := Compile(source)
	if err != nil {
		t.Fatalf("%s: %v", source, err)
	}
	left := Budget
	return new(Evaluator).Check(r, &Change{Before: []byte(before), After: []byte(after), Key: "policy/1", Actor: "job", Run: "r1", Conditional: true}, &left)
}

const ratio = `before == null || after == null || after.premium <= before.premium * 1.5`

func TestTheRatioOfAPremium(t *testing.T) {
	for _, c := range []struct{ before, after, want string }{
		{``, `{"premium":9000}`, ""},
		{`{"premium":1}`, ``, ""},
		{`{"premium":100}`, `{"premium":150.0}`, ""},
		{`{"premium":100.0}`, `{"premium":1.5e2}`, ""},
		{`{"premium":0.3}`, `{"premium":0.45}`, ""}, // in doubles, 0.3 * 1.5 is less
		{`{"premium":100}`, `{"premium":150.00000000000000000001}`, "is false"},
		{`{"premium":9007199254740992}`, `{"premium":13510798882111489}`, "is false"},
		{`{"premium":100}`, `{"premium":"150"}`, "<= does not work on a string and a number"},
		{`{"premium":100}`, `{"premium":null}`, "<= does not work on null and a number"},
		{`{"premium":100}`, `{"other":1}`, "there is no after.premium"},
		{`{"premium":100}`, `null`, "whole value is null"},
		{`null`, `{"premium":100}`, "whole value is null"},
		{`null`, ``, ""},
		{`{"premium":100}`, `[1]`, "after is not a map"},
		{`{"premium":100}`, `{"premium":1e999999999}`, "too large"},
	} {
		if err := check(t, ratio, c.before, c.after); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s to %s: %v, want %q", c.before, c.after, err, c.want)
		}
	}
}

func TestAnEvaluatorKeepsNothingOfTheLastChange(t *testing.T) {
	r, err := Compile(`after.a == 1 && after.b == 2 && before.a == 3 && after.a == 1`)
	if err != nil {
		t.Fatal(err)
	}
	pad := `,"pad":"` + strings.Repeat("x", 300) + `"}`
	var e Evaluator
	change := Change{Before: []byte(`{"a":3` + pad), After: []byte(`{"a":1,"b":2` + pad)}
	for _, want := range []error{nil, ErrFalse} {
		left := Budget
		if err := e.Check(r, &change, &left); !errors.Is(err, want) {
			t.Errorf("%.12s: %v, want %v", change.After, err, want)
		}
		copy(change.After, `{"b":1,"a":2`)
	}
}

const sample = `{"n":100.0,"cents":12.34,"s":"a\u00e9\"","on":true,"no":null,"odd name":1,"tags":["x","y"],"at":"2027-03-01",` +
	`"address":{"state":"WA","zip":98101},"same":{"zip":98101.0,"state":"W\u0041"},"drivers":[{"age":30,"claims":[1,2]},{"age":17,"claims":[]}]}`

func TestWhatRulesCanSay(t *testing.T) {
	for _, source := range []string{
		`after.n == 100`, `0.1 + 0.2 == 0.3`, `7 / 2 == 3.5`, `1.0 / 3 * 3 == 1`, `after.cents % 0.01 == 0`, `-7 % 2 == -1`, `int(after.cents) == 12`,
		`1.00000000000000000001 > 1`, `-1.00000000000000000001 < -1`, `- 1.5 == 0 - 1.5`, `--1.5 == 1.5`, `1 - -.5e1 == 6`, `"é" != "" && 2.50 == 5 / 2`, `0x10 == 16u`,
		`math.abs(1 - after.n) == 99`, `double("1.10") == 1.1`, `int("-3") == -3`,
		`type(after.n) == int`, `type(after.n) == double`, `type(after.cents) != int`, `type(after.s) == string`, `type(after.tags) == list`, `type(after) == map`, `type(after.no) == null_type`,
		`after.s == 'aé"'`, `size(after.s) == 3`, `after.s.size() == 3`, `after.on`, `after.no == null`, `has(after.no)`, `!has(after.gone)`, `!has(before.n)`,
		`after["odd name"] == 1`, "after.`odd name` == 1", `"n" in after`, `after.address.state in ["WA", "OR"]`, `after.tags == ["x", "y"]`, `after.tags[1] == "y"`,
		`after.address == after.same`, `after.address != after.drivers[0]`, `after.tags + ["z"] == ["x", "y", "z"]`, `after.n != after.s`,
		`key.startsWith("policy/") && key.endsWith("1") && key.contains("cy") && key.matches("^policy/[0-9]+$")`, `actor + run == "jobr1"`, `conditional`,
		`after.drivers.all(d, d.age >= 16 && d.claims.all(c, c > 0))`, `after.drivers.exists_one(d, d.age < 18)`, `after.address.exists(name, name == "zip")`,
		`after.drivers.filter(d, d.age > 18).map(d, d.age) == [30]`, `after.tags.all(t, t in after.tags)`,
		`timestamp(after.at) + duration("36h") == timestamp("2027-03-02T13:00:00+01:00")`, `timestamp(after.at) - timestamp("2027-02-28T23:59:59.5Z") < duration("1s")`,
		`after.on > false`, `false < after.on`, `after.on >= after.on && after.on <= true`, `!(1 in after)`, `type(type(after.n)) == type(string)`, `type(timestamp(after.at)) != type(duration("1s"))`,
		`int(timestamp(after.n)) == 100`, `int(timestamp("1969-12-31T23:59:59.5Z")) == -1`, `timestamp(timestamp(after.at)) == timestamp(after.at)`, `duration(duration("1s")) == duration("1s")`,
		`int("+3") == 3`, `double(".5") == 0.5`, `double("5.") == 5`,
		`after.drivers.map(d, d.claims.map(c, c + d.age + after.n)) == [[131, 132], []]`, `after.drivers.map(d, size(d.claims.filter(c, d.age > 18))) == [2, 0]`,
		`after.gone > 1 || true`, `!(after.gone > 1 && false)`, `before == null ? true : after.gone`,
	} {
		if err := check(t, source, "", sample); err != nil {
			t.Errorf("%s: %v", source, err)
		}
		if err := check(t, "!("+source+")", "", sample); !errors.Is(err, ErrFalse) {
			t.Errorf("the opposite of %s: %v", source, err)
		}
	}
}

func TestAFailureIsNeitherTrueNorFalse(t *testing.T) {
	for _, source := range []string{
		`after.gone == 1`, `after.gone != 1`, `before.n > 0`, `after.n`, `after.n || false`, `after.n / (after.n - 100) > 0`, `after.tags[2] == "x"`, `after.tags[0.5] == "x"`,
		`after.drivers.all(d, d.gone)`, `after.n.all(d, true)`, `timestamp(after.s) > timestamp(after.at)`, `int(after.s) == 1`, `after.n.matches("1")`, `after.gone in [1]`,
	} {
		for _, source := range []string{source, "!(" + source + ")"} {
			if err := check(t, source, "", sample); err == nil || errors.Is(err, ErrFalse) {
				t.Errorf("%s: %v", source, err)
			}
		}
	}
}

func TestBadAndCostlyRulesAreRefused(t *testing.T) {
	for source, want := range map[string]string{
		``:                                       "rule",
		`after.premium <=`:                       "column 17",
		`premium < 5`:                            "after.premium",
		`after.premium * 2`:                      "a rule needs a bool",
		`key > 5`:                                "> does not work on a string and a number",
		`actor == 5`:                             "never equals",
		`key.length == 1`:                        "needs a map",
		`now() > 1`:                              "no function now",
		`size(1, 2) > 1`:                         "works on 1",
		`has(after)`:                             "has takes a field",
		`after == {"a": 1}`:                      "cannot build a map",
		`after.a == b"x"`:                        "bytes",
		`after.a > 1 / 0`:                        "zero",
		`after.a > 1e-500`:                       "too small",
		`key.matches("(")`:                       "missing closing",
		`key.matches(run)`:                       "cost too much",
		`key.matches("(ab{30}){30}x{200}")`:      "cost too much",
		`timestamp(after.a) > timestamp("soon")`: "RFC 3339",
		`after.a.all(x, after.a.all(y, x == y))`: "cost too much",
		`[1,2].all(x, [1,2].all(y, true))`:       "cost too much",
		`after.a.all(x, x.all(y, x.all(z, true)))`:          "cost too much",
		strings.Repeat("true && ", 300) + "true":            "bytes",
		strings.Repeat("(", 500) + strings.Repeat(")", 500): "recursion",
	} {
		if _, err := Compile(source); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60s: %v, want %q", source, err, want)
		}
	}
}

func repeated(item string, bytes int) string {
	return "[" + strings.Repeat(item+",", bytes/(len(item)+1)) + item + "]"
}

// costly are rules that compile, each with a value on which it would take seconds or longer.
var costly = map[string][2]string{
	"search in a loop": {`after.all(x, !(x + 1 in after))`, repeated("1", 1<<20)},
	"field in a loop":  {`after.all(x, after[x] == 1)`, manyMembers()},
	"names in a loop":  {`after.all(x, !(x + "-" in after))`, manyMembers()},
	"equal maps":       {`after.a.all(x, [x, after.a] != [x, after.b])`, `{"a":` + manyMembers() + `,"b":` + strings.Replace(manyMembers(), "1}", "2}", 1) + `}`},
	"large numbers":    {`after.all(x, x*x/(x+1)*x % 7 < 7)`, repeated(strings.Repeat("9", 90)+"e400", 1<<20)},
	"long fractions":   {`after.all(x, x*x/(x+1)*x % 7 < 7)`, repeated("9.9999999999999", 1<<20)},
	"pattern":          {`!after.matches("(a|b|ab)*a[ab]{200}c")`, `"` + strings.Repeat("ab", 1<<19) + `"`},
	"short patterns":   {`after.all(x, !x.matches("(a|b|ab)*a[ab]{20}c"))`, repeated(`"`+strings.Repeat("ab", 100)+`"`, 1<<20)},
	"doubling":         {`size([after]` + strings.Repeat(`.map(x, x + x)`, 40) + `) == 1`, `"ab"`},
	"doubling lists":   {`[after]` + strings.Repeat(`.map(x, [x, x])`, 28) + ` == [after]` + strings.Repeat(`.map(x, [x, x])`, 28), `1`},
	"escapes":          {`after.a.all(x, after[x == 1 ? "s" : ""] != "")`, `{"s":"` + strings.Repeat(`\n`, 1<<18) + `","a":` + repeated("1", 1<<19) + `}`},
	"failures":         {`after.exists(x, x > "" || x + "" == "" || timestamp(x) > timestamp(x))`, repeated("1", 1<<20)},
}

func manyMembers() string {
	var members []string
	for i := range 40_000 {
		members = append(members, fmt.Sprintf(`"%d":1`, i))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func TestTheBudgetEndsAnyRule(t *testing.T) {
	for name, c := range costly {
		if err := check(t, c[0], "", c[1]); err == nil || !strings.Contains(err.Error(), "too long") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnePassOverTheLargestRecordFits(t *testing.T) {
	const size = 1 << 20
	lines := `{"lines":` + repeated(`{"code":"a","cents":1200}`, size/2) + `,"rates":{"pad":` + repeated("1", size/2) + `,"a":5000},"cap":5000}`
	for source, value := range map[string]string{
		`after.all(d, d.age >= 16)`:      repeated(`{"name":"Ann Lee","age":30}`, size),
		`after.all(n, n >= 0 && n < 10)`: repeated("1", size),
		`size(after) > 0`:                repeated("1", size),
		`after.lines.all(l, l.cents <= after.cap && l.cents < size(after.lines))`:  lines,
		`after.lines.all(l, l.cents <= after.rates[l.code])`:                       lines,
		`after.all(a, a.matches("^[A-Za-z0-9._%+-]{1,64}@[A-Za-z0-9.-]{1,255}$"))`: repeated(`"member.0001@claims.example.org"`, size),
		`!after.matches("[0-9]{3}-[0-9]{2}-[0-9]{4}")`:                             `"` + strings.Repeat("claim 1234 ", size/11) + `"`,
	} {
		if err := check(t, source, "", value); err != nil {
			t.Errorf("%s: %v", source, err)
		}
	}
}

func TestPatternsMatchAsPackageRegexpHasThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	some := func(parts ...string) (text string) {
		for range random.IntN(7) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	for range 2000 {
		source := some("a", "b", "É", ".", "[^a]", "*", "+", "?", "{2}", "|", "(a|b*)", "^", "$", `\b`, `\B`, "(?i)", "(?m)", "(?s)", `[^\x00-\x{10FFFF}]`)
		want, err := regexp.Compile(source)
		for i := 0; i < 8 && err == nil; i++ {
			text := some("a", "b", "A", "é", " ", "\n")
			if got := check(t, fmt.Sprintf("after.matches(%q)", source), "", strconv.Quote(text)); (got == nil) != want.MatchString(text) {
				t.Fatalf("%q on %q: %v", source, text, got)
			}
		}
	}
}

// BenchmarkCostly shows how long a spent budget takes.
func BenchmarkCostly(b *testing.B) {
	for name, c := range costly {
		r, _ := Compile(c[0])
		change := &Change{After: []byte(c[1])}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = new(Evaluator).Check(r, change, new(Budget))
			}
		})
	}
}

func BenchmarkRatio(b *testing.B) {
	r, _ := Compile(ratio)
	doc := []byte(`{"holder":"Ann Lee","status":"active","address":{"street":"1 Main St","state":"WA"},"premium":1234.56,"notes":"` + strings.Repeat("x", 2000) + `"}`)
	e, change := new(Evaluator), &Change{Before: doc, After: doc}
	for b.Loop() {
		if left := Budget; e.Check(r, change, &left) != nil {
			b.Fatal("refused")
		}
	}
}

func TestArithmeticIsExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	some := func() (number, *big.Rat) {
		text := fmt.Sprint(int64(random.Uint64()) >> random.IntN(64))
		text += []string{"", ".5", ".01", ".123456789", "e-7"}[random.IntN(5)]
		n, _ := parseNumber([]byte(text))
		exact, _ := new(big.Rat).SetString(text)
		return n, exact
	}
	for range 5000 {
		n, want := some()
		for range 4 {
			m, other := some()
			if n.compare(m) != want.Cmp(other) {
				t.Fatalf("%v and %v compare as %d", want, other, n.compare(m))
			}
			switch op := random.IntN(4); {
			case op == 0:
				n, want = n.plus(m), want.Add(want, other)
			case op == 1:
				n, want = n.minus(m), want.Sub(want, other)
			case op == 2:
				n, want = n.times(m), want.Mul(want, other)
			case other.Sign() != 0:
				n, want = n.over(m), want.Quo(want, other)
			}
			if n.rat().Cmp(want) != 0 {
				t.Fatalf("got %v, want %v", n.rat(), want)
			}
		}
	}
}

func FuzzRules(f *testing.F) {
	f.Add(ratio)
	f.Add(`after.drivers.filter(d, d.age > -1.8e1).map(d, d.claims[0]) == [1] ? key.matches("a") : has(after.s)`)
	f.Fuzz(func(_ *testing.T, source string) {
		if r, err := Compile(source); err == nil {
			_ = new(Evaluator).Check(r, &Change{After: []byte(sample)}, new(Budget)) // it must return
		}
	})
}

func TestARuleSaysIfTheLastReleaseCannotCompileIt(t *testing.T) {
	for source, want := range map[string]bool{
		ratio: false, `after.a >= before.a`: false, `after.a in after`: false, `1 in after.a`: false, `double("1.5") < int(after.a)`: false, `timestamp(after.a) < timestamp("2027-01-01")`: false,
		`after.a >= false`: true, `int(timestamp(after.a)) > 0`: true, `timestamp(0) < timestamp(after.a)`: true, `type(type(after)) == int`: true, `int("+3") == after.a`: true,
	} {
		if r, err := Compile(source); err != nil || r.NewForms != want {
			t.Errorf("%s: %v, %v", source, r, err)
		}
	}
}
