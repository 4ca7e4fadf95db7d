package term

import (
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
)

// agenda has the watched records whose newest versions' tasks are not known to have succeeded.
const agenda Roster = "tasks"

// Assign must be called in the transaction that writes a system record.
func (t *Term) Assign(w *store.Writer, key string) error {
	if t.runner.taskFor(key) == nil {
		return nil
	}
	return agenda.Add(w, key)
}

func (s *Runner) taskFor(key string) Task {
	for _, w := range s.watches {
		if strings.HasPrefix(key, w.prefix) {
			return w.task
		}
	}
	return nil
}

// unfinished returns the keys that may need a task.
func (t *Term) unfinished() ([]string, error) {
	g := t.Replica.Store()
	keys, whole, err := agenda.Read(g)
	if whole || err != nil {
		return keys, err
	}
	keys = nil
	for _, w := range t.runner.watches {
		for key, err := range g.Keys(w.prefix, w.prefix) {
			if err != nil {
				return nil, err
			}
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// pruneAgenda takes off the tasks that have succeeded. It only saves work, so after a failure it is left for the next time.
func (t *Term) pruneAgenda() {
	finished := map[string]hlc.Timestamp{}
	for key, task := range t.tasks {
		if task.succeeded.Load() {
			finished[key] = task.version
		}
	}
	if len(finished) == 0 {
		return
	}
	err := t.Replica.Update(t.Ctx, replica.Bulk, func(w *store.Writer) error {
		return agenda.Prune(w, slices.Collect(maps.Keys(t.tasks)), func(key string) (bool, error) {
			head, err := w.VersionAt(key, hlc.Max)
			return head == finished[key], err
		})
	})
	if err == nil {
		maps.DeleteFunc(t.tasks, func(key string, _ running) bool { return finished[key] != 0 })
	}
}
