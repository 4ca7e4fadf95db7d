package spec

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/rogpeppe/go-internal/txtar"
)

// Each section of an archive under testdata is a scenario. Its lines are:
//
//	LABEL = ACTOR put|patch|delete KEY [blind] [reads=REF,…] [run=NAME] [via=NAME]
//	NAME = rollback|plan [actor=NAME,…] [via=] [run=] [keys=KEY,…] [prefix=] [from=LABEL] [to=LABEL] [changes=REF,…] [rollback=NAME]
//	start NAME
//	LABEL = keep|restore|merge|set NAME KEY
//	JOB = bulk keep|restore|merge NAME [as_of=LABEL] [dry]
//	refused merge NAME KEY
//	value KEY
//	path NAME KEY
//	marks NAME
//	history KEY
//	report NAME
//
// A write is conditional unless it is blind. A REF is a label, or KEY@LABEL+N for the version N ticks
// after a label's, which need not exist. The revert that the rollback R made to x has the label R.x,
// and the resolve that the job J made has J.x.
// The indented lines after a command are what it must print. Every report is also checked against
// the model, so the scenarios test the model too.
func testScenarios(c caller) {
	files, err := filepath.Glob("testdata/*.txtar")
	must(c.T, err)
	tests := map[string]func(caller){}
	for _, file := range files {
		archive, err := txtar.ParseFile(file)
		must(c.T, err)
		for _, section := range archive.Files {
			tests[section.Name] = func(c caller) {
				s := scenario{world: newWorld(c), labels: map[string]ref{}, rollbacks: map[string]*model{}}
				s.run(string(section.Data))
			}
		}
	}
	if len(tests) == 0 {
		c.Fatal("no scenarios")
	}
	c.runAll(tests)
}

type scenario struct {
	*world
	labels    map[string]ref
	rollbacks map[string]*model
}

func (s scenario) run(script string) {
	for step := range strings.Lines(strings.ReplaceAll(script, "\n  ", "\x00")) {
		lines := strings.Split(strings.TrimSpace(step), "\x00")
		if lines[0] != "" && lines[0][0] != '#' {
			s.Log(lines[0])
			same(s.T, lines[0], s.step(strings.Fields(lines[0])), lines[1:])
		}
	}
	s.checkRecords()
}

func (s scenario) step(words []string) []string {
	switch {
	case words[0] == "history":
		return []string{s.showHistory(words[1])}
	case words[0] == "report":
		m := s.rollbacks[words[1]]
		r := s.report(m.id, s.pageRows)
		s.check(r, m)
		return s.showReport(r)
	case words[0] == "value":
		return []string{cmp.Or(string(s.get(s.name(words[1])).Value), "absent")}
	case words[0] == "path":
		return []string{strings.Join(each(s.checkPath(s.rollbacks[words[1]], s.name(words[2])), func(st step) string { return s.label(st.ref()) }), " ")}
	case words[0] == "marks":
		s.checkMarks(s.rollbacks[words[1]])
		return each(s.rollbacks[words[1]].open(), s.short)
	case words[0] == "refused":
		if _, done := s.resolve(s.rollbacks[words[2]], s.name(words[3]), words[1]); done {
			s.Fatal("it was not refused")
		}
	case words[0] == "start":
		s.start(s.rollbacks[words[1]])
	case words[2] == "rollback" || words[2] == "plan":
		s.rollbacks[words[0]] = s.create(s.parseSelector(words[3:]), words[2] == "plan")
	case words[2] == "bulk":
		return s.runJob(words[0], s.rollbacks[words[4]], words[3], words[5:])
	case slices.Contains([]string{"keep", "restore", "merge", "set"}, words[2]):
		c, done := s.resolve(s.rollbacks[words[3]], s.name(words[4]), words[2])
		if s.labels[words[0]] = c.ref(); !done {
			s.Fatal("it was refused")
		}
	default:
		s.labels[words[0]] = s.write(s.parseWrite(words)).ref()
	}
	for name, m := range s.rollbacks {
		for _, c := range s.log.all() {
			if c.Op == "revert" && c.Rollback == m.id {
				s.labels[name+"."+s.short(c.Key)] = c.ref()
			}
		}
	}
	return nil
}

// runJob prints what became of each key that the job matched.
func (s scenario) runJob(name string, m *model, action string, options []string) (lines []string) {
	order := jobOrder{action: action, asOf: s.with("Recant-After", s.latest).groups(m.id, "").AsOf, dry: slices.Contains(options, "dry")}
	for _, option := range options {
		if label, ok := strings.CutPrefix(option, "as_of="); ok {
			order.asOf = s.parseRef(label).Version
		}
	}
	for key, fate := range s.resolveAll(m, order) {
		if lines = append(lines, s.short(key)+": "+fate); fate == "resolved" && !order.dry {
			s.labels[name+"."+s.short(key)] = s.log.newest(key).ref()
		}
	}
	slices.Sort(lines)
	return lines
}

func (s scenario) parseWrite(words []string) write {
	w := write{mark: words[0], actor: words[2], op: words[3], key: words[4]}
	for _, word := range words[5:] {
		switch option, value, _ := strings.Cut(word, "="); option {
		case "blind":
			w.blind = true
		case "reads":
			w.reads = each(strings.Split(value, ","), s.parseRef)
		case "run":
			w.run = value
		case "via":
			w.via = value
		default:
			s.Fatalf("unknown option %q", word)
		}
	}
	return w
}

func (s scenario) parseSelector(words []string) (f filter) {
	for _, word := range words {
		switch option, value, _ := strings.Cut(word, "="); option {
		case "actor":
			f.Actor = each(strings.Split(value, ","), s.name)
		case "keys":
			f.Keys = each(strings.Split(value, ","), s.name)
		case "changes":
			f.Changes = each(strings.Split(value, ","), s.parseRef)
		case "via":
			f.Via = s.name(value)
		case "run":
			f.Run = s.name(value)
		case "prefix":
			f.Prefix = s.name(value)
		case "from":
			f.From = s.parseRef(value).Version
		case "to":
			f.To = s.parseRef(value).Version
		case "reverts":
			f.Reverts = value
		case "rollback":
			f.Rollback = s.rollbacks[value].id
		default:
			s.Fatalf("unknown option %q", word)
		}
	}
	f.AllTime = f.Run == "" && f.From == "" && f.Changes == nil && f.Rollback == ""
	return f
}

func (s scenario) parseRef(text string) ref {
	if key, rest, made := strings.Cut(text, "@"); made {
		label, ticks, _ := strings.Cut(rest, "+")
		n, err := strconv.Atoi(ticks)
		must(s.T, err)
		return ref{s.name(key), s.tick(s.parseRef(label).Version, n)}
	}
	r, ok := s.labels[text]
	if !ok {
		s.Fatalf("unknown label %q", text)
	}
	return r
}

// tick returns the version n ticks from another. It alone knows how a version is spelled.
func (c caller) tick(version string, n int) string {
	number, err := strconv.ParseInt(version, 16, 64)
	must(c.T, err)
	return fmt.Sprintf("%016x", number+int64(n))
}

func (s scenario) short(name string) string { return strings.TrimPrefix(name, s.space) }

func (s scenario) label(r ref) string {
	for label, labelled := range s.labels {
		if labelled == r {
			return label
		}
	}
	return r.Version
}

// showHistory prints a key's changes, and each revert with what it restores: "v b R.x(v)".
func (s scenario) showHistory(key string) string {
	return strings.Join(each(s.audit(filter{Keys: []string{s.name(key)}}), func(c change) string {
		if c.Op == "revert" {
			return s.label(c.ref()) + "(" + s.label(ref{c.Key, c.Restores}) + ")"
		}
		return s.label(c.ref())
	}), " ")
}

// showReport prints the state, and a line for each key that has an outcome or a conflict.
func (s scenario) showReport(r report) []string {
	facts := map[string][]string{}
	for key, outcome := range r.outcomes {
		facts[key] = []string{outcome}
	}
	for _, entry := range r.conflicts {
		fact := entry.State + " " + entry.Kind
		if entry.Kind == "derived" && entry.Because != (ref{}) {
			fact += " because " + s.label(entry.Because)
		}
		facts[entry.Key] = append(facts[entry.Key], fact)
		if flagged := each(r.details[entry.Key].Changes, change.ref); flagged != nil {
			facts[entry.Key] = append(facts[entry.Key], "flagged "+strings.Join(each(flagged, s.label), " "))
		}
	}
	var lines []string
	for key := range facts {
		lines = append(lines, s.short(key)+": "+strings.Join(facts[key], ", "))
	}
	slices.Sort(lines)
	head := fmt.Sprintf("%s targets=%d", r.status.State, r.status.Counts["targets"])
	if n := r.status.Counts["after_cut"]; n > 0 {
		head += fmt.Sprintf(" after_cut=%d", n)
	}
	return append([]string{head}, lines...)
}
