package client_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/java/javatest"
)

func TestAllClientsAgreeWithTheModel(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	nodes := nodetest.Start(t, 1)
	c, scripts := nodes.Dial(), make([]script, 2000)
	for seed := range scripts {
		scripts[seed] = randomScript(seed)
	}
	for name, run := range map[string]func(stage, []script) []outcome{"go": stage.runInGo, "python": stage.runInPython, "java": stage.runInJava} {
		t.Run(name, func(t *testing.T) {
			slow.Test(t) // so that CI fails if one client is skipped
			on := stage{t, nodes, c, name}
			on.prepare(scripts)
			wrong := 0
			for i, got := range run(on, scripts) {
				got.Left = on.left(scripts[i])
				if diff := cmp.Diff(scripts[i].expected(), got, cmpopts.EquateEmpty()); diff != "" {
					if wrong++; wrong <= 3 {
						t.Errorf("%+v:\n%s", scripts[i], diff)
					}
				}
			}
			if wrong > 0 {
				t.Errorf("%d of %d scripts differ", wrong, len(scripts))
			}
		})
	}
}

// stage is where one client's scripts run. Its name is that of their prefix and their index.
type stage struct {
	t     *testing.T
	nodes *nodetest.Cluster
	c     *client.Client
	name  string
}

func (on stage) prefix(s script) string       { return fmt.Sprint(on.name, "/", s.ID, "/") }
func (on stage) key(s script, key int) string { return fmt.Sprint(on.prefix(s), key) }

func (s script) document(value int) []byte {
	return fmt.Appendf(nil, `{"n":%d,"in":{"group":%d}}`, value, 2*s.ID+value%2)
}

func valueOf(record client.Record) int {
	var document struct{ N int }
	_ = json.Unmarshal(record.Value, &document) // an absent record is zero
	return document.N
}

func (on stage) prepare(scripts []script) {
	var writes []client.Write
	for _, s := range scripts {
		for key, value := range s.Start {
			if value != 0 {
				writes = append(writes, overwrite(on.key(s, key), string(s.document(value))))
			}
		}
	}
	for _, result := range on.c.Write(on.t.Context(), writes) {
		wantCode(on.t, result.Err, 0)
	}
	_, err := on.c.CreateIndex(on.t.Context(), on.name, on.name+"/", "in.group")
	wantCode(on.t, err, 0)
}

func (on stage) left(s script) (values [modelKeys]int) {
	for _, record := range collect(on.t, on.c.Scan(on.t.Context(), client.ScanQuery{Prefix: on.prefix(s)})) {
		values[numberOf(record)] = valueOf(record)
	}
	return values
}

func numberOf(record client.Record) int { return int(record.Key[len(record.Key)-1] - '0') }

func (on stage) runInPython(scripts []script) []outcome {
	if _, err := exec.LookPath("python3"); err != nil {
		on.t.Skip("there is no python3")
	}
	for _, source := range []string{"../python/recant.py", "testdata/run_scripts.py"} {
		_, err := os.ReadFile(source) // so that a change to it voids the cached result
		wantCode(on.t, err, 0)
	}
	cmd := exec.CommandContext(on.t.Context(), "python3", "-B", "-S", "testdata/run_scripts.py")
	cmd.Env = append(os.Environ(), "PYTHONPATH=../python")
	return on.runBy(cmd, scripts)
}

func (on stage) runInJava(scripts []script) []outcome {
	if testing.Short() {
		on.t.Skip("the race detector sees nothing of Java")
	}
	return on.runBy(javatest.Command(on.t, "com.harbormutual.recant.RunScripts",
		"../java/src/main", "../java/src/test/java/com/harbormutual/recant/RunScripts.java"), scripts)
}

func (on stage) runBy(cmd *exec.Cmd, scripts []script) (outcomes []outcome) {
	text, err := json.Marshal(scripts)
	wantCode(on.t, err, 0)
	cmd.Env = append(cmd.Env, "RECANT_ADDR="+on.nodes.Layout.Nodes[0].URL(), "RECANT_TOKEN="+on.nodes.Token)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(text), on.t.Output()
	if text, err = cmd.Output(); err != nil || json.Unmarshal(text, &outcomes) != nil || len(outcomes) != len(scripts) {
		on.t.Fatalf("it printed %.100q: %v", text, err)
	}
	return outcomes
}

func (on stage) runInGo(scripts []script) []outcome {
	outcomes := make([]outcome, len(scripts))
	var runs errgroup.Group
	runs.SetLimit(16)
	for i, s := range scripts {
		runs.Go(func() (err error) {
			o := &outcomes[i]
			if s.Transact {
				_, err = on.c.Transact(on.t.Context(), func(tx *client.Tx) error { return on.run(s, tx, o) })
			} else {
				err = on.c.Edit(on.t.Context(), func(e *client.Editor) error { return on.run(s, editHandle{e}, o) })
			}
			if code := client.CodeOf(err); code == client.CodeExists || code == client.CodeVersionMismatch {
				o.Error = "raced"
			} else if err != nil {
				o.Error = strings.ToLower(strings.TrimPrefix(code.String(), "CODE_"))
			}
			return nil
		})
	}
	wantCode(on.t, runs.Wait(), 0)
	return outcomes
}

// handle is what edits and transactions have in common.
type handle interface {
	Get(key string) (client.Record, error)
	Peek(key string) (client.Record, error)
	Scan(client.ScanQuery) iter.Seq2[client.Record, error]
	Query(client.Query) iter.Seq2[client.Record, error]
	Put(key string, value []byte) error
	Patch(key string, patch []byte) error
	Delete(key string) error
}

type editHandle struct{ *client.Editor }

func saveError(_ client.Version, err error) error { return err }

func (e editHandle) Peek(key string) (client.Record, error) { return e.Get(key) }
func (e editHandle) Put(key string, v []byte) error         { return saveError(e.Editor.Put(key, v)) }
func (e editHandle) Patch(key string, v []byte) error       { return saveError(e.Editor.Patch(key, v)) }
func (e editHandle) Delete(key string) error                { return saveError(e.Editor.Delete(key)) }

func (on stage) run(s script, h handle, o *outcome) (err error) {
	o.Runs, o.Shown = o.Runs+1, nil
	query := client.Query{Index: on.name, Equals: 2*s.ID + 1, Limit: 2}
	if s.ID%3 == 0 {
		query.Equals, query.From, query.To = nil, 2*s.ID+1, 2*s.ID+2
	}
	lists := map[string]iter.Seq2[client.Record, error]{"scan": h.Scan(client.ScanQuery{Prefix: on.prefix(s), Limit: 2}), "query": h.Query(query)}
	open := map[string]func() (client.Record, error, bool){}
	for _, next := range s.Steps {
		key, value := on.key(s, next.Key), s.document(next.leaves())
		if next.Do == "rival" && o.Runs == 1 {
			meanwhile(func() { on.interfere(key, value, next.Value == 0) })
		}
		if next.Do == "rival" || err != nil {
			continue
		}
		record, shown := client.Record{Key: key, Value: value}, true
		switch next.Do {
		case "get":
			record, err = h.Get(key)
		case "peek":
			record, err = h.Peek(key)
		case "scan", "query":
			if open[next.Do] == nil {
				var stop func()
				open[next.Do], stop = iter.Pull2(lists[next.Do])
				defer stop()
			}
			if record, err, shown = open[next.Do](); !shown {
				delete(open, next.Do)
			}
		case "put":
			err = h.Put(key, value)
		default:
			if !s.Transact && o.lastShown(next.Key) == 0 {
				continue
			}
			if next.Do == "patch" {
				err = h.Patch(key, value)
			} else {
				err = h.Delete(key)
			}
			shown = err == nil
		}
		if client.CodeOf(err) == client.CodeNotFound {
			err = nil
		}
		if shown && err == nil {
			o.Shown = append(o.Shown, [2]int{numberOf(record), valueOf(record)})
		}
	}
	return err
}

func (on stage) interfere(key string, value []byte, deletes bool) {
	w := overwrite(key, string(value))
	if deletes {
		w.Op, w.Value = client.OpDelete, nil
	}
	if err := on.c.Write(on.t.Context(), []client.Write{w})[0].Err; err != nil && client.CodeOf(err) != client.CodeNotFound {
		on.t.Error(err)
	}
}
