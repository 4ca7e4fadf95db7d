package term

import (
	"context"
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
	if t.runner.watchOf(key) < 0 {
		return nil
	}
	return agenda.Add(w, key)
}

// AssignAll has the next term give a task to every watched record.
func AssignAll(w *store.Writer) {
	w.SetRow(store.Rollbacks, RosterRows+string(agenda), encodeRoster(nil, false))
}

func (s *Runner) watchOf(key string) int {
	return slices.IndexFunc(s.watches, func(w watch) bool { return strings.HasPrefix(key, w.prefix) })
}

// taskFor has nothing to do for a key that is not watched. A backup's agenda may name one that only the old cluster watched.
func (s *Runner) taskFor(key string) Task {
	if i := s.watchOf(key); i >= 0 {
		return s.watches[i].task
	}
	return func(context.Context, *Term, []byte, hlc.Timestamp) error { return nil }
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
