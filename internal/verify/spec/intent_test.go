package spec

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
)

var pauses = flag.Bool("pauses", false, "have incidents pause rollbacks among their decisions, which is slow, and which no seed fixes")

// testIntent has an operator undo jobs and settle their conflicts, and requires of every step that:
//
//   - a restore discards only what its review named, and a merge only what the targets wrote;
//   - no bad value is left on a key that is not open, nor a derived one with nothing open, unless a resolve accepted it;
//   - an edit that reads only settled records, at their newest, opens no conflict;
//   - the runbook ends with nothing open, and erases no edit that the bad changes had nothing to do with.
func testIntent(c caller) {
	tests := map[string]func(caller){"random": func(c caller) { c.forSeeds(*seeds, playRandomIncident) }}
	for name, script := range incidents {
		tests[name] = func(c caller) {
			in := newIncident(c, 2)
			for step := range strings.SplitSeq(script, "; ") {
				in.play(strings.Fields(step))
			}
		}
	}
	c.runAll(tests)
}

// incidents are scripts of these steps, with the keys 0 and 1, whose first values are the changes 1 and 2:
//
//	JOB SHAPE KEY [READ]      a write by the job A, B or C or by s, the staff, which may declare a read of a change
//	undo JOBS                 a rollback of all that some jobs wrote
//	plan JOBS, start          the same in two steps
//	pause JOBS, start         the same, paused as soon as may be. By then it can have decided any of its keys, or have ended
//	cancel                    of the rollback that is planned or paused
//	undo-rollback N           of the reverts of rollback N, counting from 0
//	undo-resolve CHANGE
//	ACTION N KEY              a resolve, if the key is open and the action is offered
//	runbook N...              merge, else restore, else keep, until those rollbacks have nothing open
//	is KEY P Q R              nothing is open, and those changes produced the key's fields, with 0 for one that is absent
//
// A SHAPE is a FIELD to set, -FIELD to remove, delete, or an overwrite: put, put-r, which leaves out r, or delete!.
var incidents = map[string]string{
	"an overwrite and an edit follow a derived change": "A p 0; s p 1 3; s put 1; s q 1; undo A; restore 0 1",
	"a keep is undone after an edit":                   "A p 0; s q 0; undo A; keep 0 0; s r 0; undo-resolve 5; merge 1 0; runbook 0 1; is 0 1 4 6",
	"and the undo's own conflict is kept":              "A p 0; s q 0; undo A; keep 0 0; s r 0; undo-resolve 5; keep 1 0; merge 0 0; is 0 1 4 6",
	"a merge is undone after an edit":                  "A p 0; s q 0; undo A; merge 0 0; s r 0; undo-resolve 5; runbook 1 0; is 0 1 4 6",
	"two jobs are merged in their order":               "A p 0; B q 0; s r 0; undo A; undo B; merge 0 0; merge 1 0; is 0 1 1 5",
	"an edit follows a second run's rollback":          "A p 0; plan A; A q 0; start; undo A; s r 0; is 0 1 1 6",
	"a merge's base is tainted":                        "A p 1; s p 0 3; A p 0; s q 0; undo A; merge 0 0; runbook 0",
	"an overtaken key is edited":                       "A p 0; B q 0; undo B; undo A; s r 0; undo-rollback 0; runbook 1 2; is 0 1 1 7",
	"an already undone target comes back":              "A p 0; undo A; undo A; undo-rollback 0; runbook 1; is 0 1 1 1",
	"an older target comes back past a revert":         "A p 0; undo A; A q 0; undo A; undo-rollback 0; runbook 1; is 0 1 1 1",
	"a removal is merged":                              "A -r 0; s q 0; undo A; runbook 0; is 0 1 4 1",
	"an overwrite also leaves the field out":           "A -r 0; s put-r 0; undo A; merge 0 0; keep 0 0; is 0 4 4 0",
	"a deleted record is made again":                   "A delete 0; s q 0; undo A; runbook 0; is 0 1 1 1",
	"two jobs set one field":                           "A p 0; B p 0; s q 0; undo A; undo B; runbook 1 0; is 0 1 5 1",
	"a paused rollback is resumed after an edit":       "A p 0; s q 0; A p 1; pause A; s r 0; start; runbook 0; is 1 2 2 2",
	"a cancelled rollback is made again":               "A p 0; s q 0; A p 1; pause A; cancel; merge 0 0; undo A; runbook 1; is 0 1 4 1; is 1 2 2 2",
	"a resolve brings back a target that is off the line": "A p 0; undo A; A q 0; s r 0; undo-rollback 0; merge 1 0; undo A; merge 2 0; " +
		"runbook 2",
}

// An incident plays steps on the cluster, and puts what comes of them to its oracle.
type incident struct {
	caller
	oracle
	keys      []string
	heads     map[string]int
	rollbacks []string
	targets   map[string][]int
	// waiting is the rollback that is planned or paused.
	waiting   string
	paused    bool
	cancelled []string
	// ballast are older changes of other keys, which a rollback is still deciding when its pause arrives.
	ballast []ref
	// open has the open keys of each wanted rollback, and those that it has yet to decide.
	open map[string][]string
	// erasing says that the operator has done something that may rightly cost the staff an edit.
	erasing bool
}

func newIncident(c caller, keys int) *incident {
	in := &incident{
		caller: c, oracle: oracle{log: []deed{{}}, wanted: map[string][]int{}},
		keys: c.numbered("k", keys), heads: map[string]int{}, targets: map[string][]int{},
	}
	if *pauses {
		in.ballast = each(c.setAll(c.numbered("b", 9000), 0), record.ref)
	}
	for _, key := range in.keys {
		n := len(in.log)
		in.set(key, origins{"p": n, "q": n, "r": n})
		in.catchUp()
		in.log[n].overwrite = true
	}
	return in
}

// catchUp adds the changes that the log lacks. A rollback's come in key order, so that a seed always makes the same log.
func (in *incident) catchUp() {
	changes := in.audit(filter{Keys: in.keys})
	slices.SortStableFunc(changes, func(a, b change) int { return strings.Compare(a.Key, b.Key) })
	for _, c := range changes {
		if !slices.ContainsFunc(in.log, func(d deed) bool { return d.ref() == c.ref() }) {
			d := deed{change: c, prev: in.heads[c.Key], value: origins{}}
			if c.Value != nil {
				must(in.T, json.Unmarshal(c.Value, &d.value))
			}
			for _, f := range intentFields {
				d.value[f] = cmp.Or(d.value[f], in.absence(d, f))
			}
			in.heads[c.Key], in.log = len(in.log), append(in.log, d)
		}
	}
}

func (in *incident) placeOf(key, version string) int {
	return max(0, slices.IndexFunc(in.log, func(d deed) bool { return d.ref() == ref{key, version} }))
}

// absence returns the origin of a field that the next deed lacks. For an overwrite, a deletion or a restore, the caller corrects it.
func (in *incident) absence(d deed, field string) int {
	sources := []int{d.prev}
	switch d.Op {
	case "revert":
		sources = []int{in.placeOf(d.Key, d.Restores)}
	case "resolve":
		sources = append(sources, slices.Sorted(slices.Values(each(d.drawn(), func(v string) int { return in.placeOf(d.Key, v) })))...)
	}
	for _, place := range sources {
		if origin := in.log[place].value[field]; origin < 0 {
			return origin
		}
	}
	return -len(in.log)
}

func (in *incident) play(words []string) {
	in.Logf("%d: %s", len(in.log), strings.Join(words, " "))
	var numbers []int
	for _, word := range words {
		if n, err := strconv.Atoi(word); err == nil {
			numbers = append(numbers, n)
		}
	}
	switch verb := words[0]; verb {
	case "undo", "plan", "pause":
		byJobs := func(d deed) bool { return d.job != "" && strings.Contains(words[1], d.job) }
		if verb != "pause" {
			in.create(verb == "plan", byJobs)
		} else {
			in.create(true, byJobs, in.ballast...)
			in.pause()
		}
	case "cancel":
		in.cancel()
	case "undo-rollback":
		in.create(false, func(d deed) bool { return d.Op == "revert" && d.Rollback == in.rollbacks[numbers[0]] })
		in.erasing = true
	case "undo-resolve":
		in.create(false, func(d deed) bool { return d.ref() == in.log[numbers[0]].ref() })
	case "start":
		id, action := in.waiting, map[bool]string{false: "start", true: "resume"}[in.paused]
		in.waiting, in.paused = "", false
		in.control(id, action).ok()
		in.finish(id)
	case "keep", "merge", "restore", "set":
		in.resolve(verb, in.rollbacks[numbers[0]], in.keys[numbers[1]])
		in.erasing = in.erasing || verb == "restore" || verb == "set"
	case "runbook":
		in.runbook(each(numbers, func(n int) string { return in.rollbacks[n] }))
	case "is":
		same(in.T, "the open keys", in.allOpen(), nil)
		value := in.log[in.heads[in.keys[numbers[0]]]].value
		same(in.T, "the record", each(intentFields, func(f string) int { return max(value[f], 0) }), numbers[1:])
	default:
		in.write(verb, words[1], in.keys[numbers[0]], append(numbers, 0)[1])
	}
}

func (in *incident) allOpen() []string { return slices.Concat(slices.Collect(maps.Values(in.open))...) }

// look reads what is open, and requires that nothing spoilt is hidden.
func (in *incident) look() {
	in.catchUp()
	in.open = map[string][]string{}
	for id := range in.wanted {
		in.open[id] = in.conflictKeys(id, bigPage, "state", "open")
	}
	if id := in.waiting; in.paused && in.wanted[id] != nil {
		in.open[id] = append(in.open[id], in.undecided(id)...)
	}
	for key, head := range in.heads {
		for id := range in.wanted {
			for _, f := range in.spoiltFields(id, head, len(in.log)) {
				if open := in.allOpen(); len(open) == 0 || in.isBad(id, in.log[head].value.origin(f)) && !slices.Contains(open, key) {
					in.Fatalf("%s is %v, whose %s is spoilt for rollback %d, and only %v are open", key, in.log[head].value, f, slices.Index(in.rollbacks, id), open)
				}
			}
		}
	}
}

func (in *incident) undecided(id string) (keys []string) {
	decided := in.list(rollbackPath(id)+"/keys", bigPage).Keys
	for _, place := range in.targets[id] {
		if key := in.log[place].Key; !slices.ContainsFunc(decided, func(k keyOutcome) bool { return k.Key == key }) {
			keys = append(keys, key)
		}
	}
	return keys
}

// requestFor returns the write of a shape, or no method if there is nothing to remove.
func requestFor(shape string, n int, head deed) (method string, body object) {
	field, removes := strings.CutPrefix(shape, "-")
	switch {
	case shape == "put":
		return "PUT", object{"value": origins{"p": n, "q": n, "r": n}, "overwrite": true}
	case shape == "put-r":
		return "PUT", object{"value": origins{"p": n, "q": n}, "overwrite": true}
	case removes && head.value[field] < 0, head.Value == nil && strings.HasPrefix(shape, "delete"):
		return "", nil
	case shape == "delete!":
		return "DELETE", object{"overwrite": true}
	case shape == "delete":
		return "DELETE", object{"if_version": head.Version}
	case removes:
		return "PATCH", object{"patch": object{field: nil}, "if_version": head.Version}
	case head.Value == nil:
		return "PUT", object{"value": origins{field: n}}
	}
	return "PATCH", object{"patch": origins{field: n}, "if_version": head.Version}
}

func (in *incident) write(job, shape, key string, read int) {
	n, was := len(in.log), in.open
	method, body := requestFor(shape, n, in.log[in.heads[key]])
	if method == "" {
		return
	}
	if read != 0 {
		body["reads"] = []ref{in.log[read].ref()}
	}
	fresh := read == 0 || in.heads[in.log[read].Key] == read
	in.actingFor(fmt.Sprint(job, n)).call(method, recordPath(key), body).ok()
	in.catchUp()
	d := &in.log[n]
	if d.job, d.read, d.overwrite = job, read, body["overwrite"] != nil; slices.Contains(intentFields, shape) {
		d.field = shape
	}
	for f, origin := range d.value {
		if origin < 0 && (d.overwrite || method == "DELETE") {
			d.value[f] = -n
		}
	}
	in.look()
	for id, open := range was {
		if fresh && !slices.Contains(open, key) && !slices.Contains(open, in.log[read].Key) && slices.Contains(in.open[id], key) {
			in.Fatalf("change %d read only settled values, and opened a conflict in rollback %d", n, slices.Index(in.rollbacks, id))
		}
	}
}

func (in *incident) create(plan bool, selects func(deed) bool, also ...ref) {
	var targets []int
	for place, d := range in.log {
		if selects(d) {
			targets = append(targets, place)
		}
	}
	changes := append(each(targets, func(place int) ref { return in.log[place].ref() }), also...)
	id := in.createRollback(object{"select": filter{Changes: changes}, "dry_run": plan}).ID
	in.rollbacks, in.targets[id] = append(in.rollbacks, id), targets
	if plan {
		in.waiting = in.await(id, "planned").ID
	} else {
		in.finish(id)
	}
}

// pause starts the plan, and tries to pause it from before that call has returned.
func (in *incident) pause() {
	id := in.waiting
	var starter sync.WaitGroup
	starter.Go(func() { in.control(id, "start").ok() })
	for !in.Failed() {
		if in.control(id, "pause").Error.Code == "" || in.status(id).State == "complete" {
			break
		}
	}
	starter.Wait()
	in.paused = true
	in.want(id, in.targets[id])
	in.look()
	in.Logf("it is %s, with %d targets undecided", in.status(id).State, len(in.undecided(id)))
}

func (in *incident) cancel() {
	id := in.waiting
	if in.status(id).State != "complete" {
		in.control(id, "cancel").ok()
		delete(in.wanted, id)
		if in.paused {
			in.cancelled, in.erasing = append(in.cancelled, id), true
		}
	}
	in.waiting, in.paused = "", false
	in.look()
}

func (in *incident) finish(id string) {
	in.await(id, "complete")
	in.want(id, in.targets[id])
	in.look()
}

// review returns false if the key is not open.
func (in *incident) review(id, key string) (shown, bool) {
	r := in.call("GET", rollbackPath(id)+"/conflicts/"+url.PathEscape(key), nil)
	return decode[shown](r), r.Error.Code != "not_found" && decode[conflict](r.ok()).State == "open"
}

// resolve leaves a restore to a bulk job, which may skip the key.
func (in *incident) resolve(action, id, key string) {
	review, open := in.review(id, key)
	if !open || action == "merge" && review.Merged == nil || id == in.waiting {
		return
	}
	n, head := len(in.log), in.log[in.heads[key]]
	operator, body := in.actingFor(fmt.Sprint("oncall", n)), object{"key": key, "action": action, "if_version": head.Version}
	if action == "set" {
		value := head.value.present()
		value["p"], body["value"] = n, value
	}
	if action != "restore" {
		operator.call("POST", rollbackPath(id)+"/resolve", body).ok()
	} else if operator.finishJob(id, object{"action": action, "filter": object{"prefix": key}}).Counts["resolved"] == 0 {
		return
	}
	in.catchUp()
	for f, origin := range in.log[n].value {
		if origin < 0 && action == "restore" {
			in.log[n].value[f] = cmp.Or(in.log[in.placeOf(key, review.Before)].value[f], -n)
		} else if origin < 0 && action == "merge" && origin == head.value[f] && slices.Contains(in.targets[id], -origin) {
			in.log[n].value[f] = -n // the targets also added what they removed
		}
	}
	if wronged := in.judge(n, action, review, in.targets[id]); len(wronged) > 0 {
		in.Fatalf("%s took %s from %v to %v, altering %v, and its review was %+v", action, key, head.value, in.log[n].value, wronged, review)
	}
	in.look()
}

func (in *incident) runbook(order []string) {
	values := func() (all []int) {
		for _, head := range in.heads {
			all = slices.AppendSeq(all, maps.Values(in.log[head].value.present()))
		}
		return all
	}
	const maxRounds = 6
	mustStay := in.unentangled(values())
	for round := 0; slices.ContainsFunc(order, func(id string) bool { return len(in.open[id]) > 0 }); round++ {
		if round == maxRounds {
			in.Fatalf("%v are open after %d rounds", in.open, round)
		}
		for _, id := range order {
			for _, action := range []string{"merge", "restore", "keep"} {
				for _, key := range in.open[id] {
					in.Logf("%d: %s %d %s", len(in.log), action, slices.Index(in.rollbacks, id), key)
					in.resolve(action, id, key)
				}
			}
		}
	}
	for _, origin := range mustStay {
		if !in.erasing && !slices.Contains(values(), origin) {
			in.Fatalf("the runbook erased change %d, which no bad change overlaps", origin)
		}
	}
}

func playRandomIncident(c caller, rng *rand.Rand) {
	in := newIncident(c, 1+rng.IntN(2))
	opening, plain := 2+rng.IntN(5), rng.IntN(3) == 0
	play := func(step string) { in.play(strings.Fields(step)) }
	for n := range opening + 4 + rng.IntN(10) {
		if moves := in.moves(); n >= opening && len(moves) > 0 && rng.IntN(4) > 0 {
			play(pick(rng, moves))
			continue
		}
		job, field, read := pick(rng, []string{"A", "A", "B", "B", "C", "s", "s", "s"}), pick(rng, intentFields), 0
		if n >= opening && rng.IntN(3) > 0 {
			job = "s"
		}
		if !plain && rng.IntN(5) < 2 {
			field = pick(rng, []string{"put", "put", "put-r", "put-r", "-r", "-r", "-r", "-p", "delete", "delete!"})
		}
		if !plain && rng.IntN(3) == 0 {
			read = 1 + rng.IntN(len(in.log)-1)
		}
		play(fmt.Sprint(job, " ", field, " ", rng.IntN(len(in.keys)), " ", read))
	}
	if in.waiting != "" {
		play("start")
	}
	step := "runbook"
	for _, n := range rng.Perm(len(in.rollbacks)) {
		if in.wanted[in.rollbacks[n]] != nil {
			step += fmt.Sprint(" ", n)
		}
	}
	play(step)
}

// moves returns the steps that an operator could take now.
func (in *incident) moves() (steps []string) {
	const maxRollbacks = 4
	if in.waiting != "" {
		steps = append(steps, "start", "cancel")
	}
	for place, d := range in.log {
		switch {
		case len(in.rollbacks) == maxRollbacks:
		case d.job != "" && d.job != "s":
			steps = append(steps, "undo "+d.job, "undo A"+d.job)
			if in.waiting == "" {
				steps = append(steps, "plan "+d.job)
			}
			if in.waiting == "" && *pauses {
				steps = append(steps, "pause "+d.job)
			}
		case d.Op == "resolve":
			steps = append(steps, fmt.Sprint("undo-resolve ", place))
		case d.Op == "revert" && d.Rollback != in.waiting && (in.wanted[d.Rollback] != nil || slices.Contains(in.cancelled, d.Rollback)):
			steps = append(steps, fmt.Sprint("undo-rollback ", slices.Index(in.rollbacks, d.Rollback)))
		}
	}
	for n, id := range in.rollbacks {
		open := in.open[id]
		if slices.Contains(in.cancelled, id) {
			open = in.conflictKeys(id, bigPage, "state", "open")
		}
		for _, key := range open {
			for _, action := range []string{"keep", "merge", "restore", "set"} {
				steps = append(steps, fmt.Sprint(action, " ", n, " ", slices.Index(in.keys, key)))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(steps)))
}
