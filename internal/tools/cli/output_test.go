package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"strconv"
	"strings"
	"testing"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

func testApp(terminal bool) (a *app, output func() string) {
	var stdout bytes.Buffer
	a = &app{stdout: bufio.NewWriter(&stdout), stderr: io.Discard, stdoutTerminal: terminal}
	return a, func() string {
		a.stdout.Flush()
		return stdout.String()
	}
}

func FuzzJSONOnATerminalIsHarmlessAndMeansTheSame(f *testing.F) {
	for _, text := range []string{"plain", "\x1b[2J\r\n", "\u009b31m\x7f", "\u202egnp.exe\u2028", "\\\u0085", "👩‍👩‍👧"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		text = strings.ToValidUTF8(text, "")
		a, output := testApp(true)
		if err := a.printJSON(text); err != nil {
			t.Fatal(err)
		}
		line := strings.TrimSuffix(output(), "\n")
		var got string
		if err := json.Unmarshal([]byte(line), &got); err != nil || got != text {
			t.Errorf("%q reads back as %q (%v)", text, got, err)
		}
		if strings.ContainsFunc(line, func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control) }) {
			t.Errorf("%q has a control character", line)
		}
	})
}

func TestACellIsNeverAFormulaAndAlwaysFits(t *testing.T) {
	for text, want := range map[string]string{
		"": "", "plain": "plain", "a=b": "a=b", "=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@x": "'@x", "\t =1": `\u0009 =1`, "＝1": "'＝1",
		"'=1": "''=1", "a;=1": `a\u003b=1`, "a\n@b": `a\u000a@b`, "a; b\nc": "a; b\nc",
		strings.Repeat("é", readable.MaxCellUnits): strings.Repeat("é", readable.MaxCellUnits),
		strings.Repeat("😀", readable.MaxCellUnits): strings.Repeat("😀", readable.MaxCellUnits/2) + "… (cut from 130800 bytes)",
	} {
		if got, cut := spreadsheetCell(text, readable.Text, false); got != want || cut != strings.Contains(want, "cut from") {
			t.Errorf("%.40q became %.40q, want %.40q", text, got, want)
		}
	}
}

func TestParseBytes(t *testing.T) {
	for text, want := range map[string]int64{
		"7": 7, "7B": 7, "2KiB": 2048, "3GiB": 3 << 30, "": 0, "0": 0, "-1MiB": 0, "1MB": 0, "9999999TiB": 0,
	} {
		if got, err := parseBytes(text); got != want || (err != nil) != (want == 0) {
			t.Errorf("parseBytes(%q) = %d, %v; want %d", text, got, err, want)
		}
	}
}

// pagesOf serves the given pages of keys. A nil page fails.
func pagesOf(pages ...[]string) list[*recantpb.KeyOutcome] {
	return list[*recantpb.KeyOutcome]{
		name: "keys", columns: []string{"key"}, cells: func(k *recantpb.KeyOutcome) []string { return []string{k.Key} },
		fetch: func(cursor string, _ uint32) (p page[*recantpb.KeyOutcome], err error) {
			n, _ := strconv.Atoi(cursor)
			if pages[n] == nil {
				return p, errors.New("a shard is unavailable")
			}
			for _, key := range pages[n] {
				p.rows = append(p.rows, &recantpb.KeyOutcome{Key: key})
			}
			if n+1 < len(pages) {
				p.cursor = strconv.Itoa(n + 1)
			}
			return p, nil
		},
	}
}

func TestAListSpansPagesEvenEmptyOnes(t *testing.T) {
	const a, b = `{"key":"a","outcome":""}`, `{"key":"b","outcome":""}`
	for chosen, want := range map[format]string{
		formatTable: "KEY\na\nb\n", formatCSV: "\uFEFFkey\na\nb\n", formatJSONL: a + "\n" + b + "\n", formatJSON: `{"keys":[` + a + "," + b + "]}\n",
	} {
		program, output := testApp(false)
		err := printList(program, &listOptions{format: chosen}, pagesOf([]string{}, []string{"a"}, []string{}, []string{"b"}, []string{}))
		if got := output(); err != nil || got != want {
			t.Errorf("%s: got %q (%v), want %q", chosen, got, err, want)
		}
	}
}

func TestAListThatFailsIsNotValidJSON(t *testing.T) {
	a, output := testApp(false)
	err := printList(a, &listOptions{format: formatJSON}, pagesOf([]string{"a"}, nil))
	if got := output(); err == nil || json.Valid([]byte(got)) {
		t.Errorf("got %q and the error %v", got, err)
	}
}

func TestEveryCommandHasAnExample(t *testing.T) {
	a, _ := testApp(false)
	var check func(*cobra.Command)
	check = func(cmd *cobra.Command) {
		if !cmd.HasSubCommands() && !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for _, child := range cmd.Commands() {
			check(child)
		}
	}
	check(a.root())
}
