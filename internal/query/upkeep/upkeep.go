// Package upkeep builds and tidies one group's indexes while writes go on. It works in steps, each of which
// commits its progress with its rows, so the next leader, or each group of a split, goes on from there.
package upkeep

import (
	"context"
	"errors"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
)

const (
	// Departures are folded once they are foldAfter old. A lookup of the past reads every period since its moment that is not.
	foldAfter = 30 * time.Minute
	// rowsPerStep keep the group's write lock for well under a millisecond.
	rowsPerStep = 1024
)

// Keeper is for one term of leading a group, and one goroutine.
type Keeper struct {
	Ctx   context.Context
	Group *store.Group
	// Update returns once a fragment has been applied.
	Update func(write func(*store.Writer) error) error
	Now    func() hlc.Timestamp
	Budget *budget.Budget
}

// Work gives the indexes a step each in turn, until none needs one. While any is being built, the others wait.
func (k *Keeper) Work() error {
	for worked := true; worked; {
		var building, ready []fieldindex.Index
		for _, x := range k.Group.Catalog().Indexes {
			if x.Ready() {
				ready = append(ready, x)
			} else {
				building = append(building, x)
			}
		}
		due, class := building, budget.Export
		if len(due) == 0 {
			due, class = ready, budget.Upkeep
		}
		var failure error // one index that needs a failed archive must not hold up the rest
		worked = false
		for _, x := range due {
			did, err := k.step(x, class)
			worked, failure = worked || did && err == nil, errors.Join(failure, err)
		}
		if !worked {
			return failure
		}
	}
	return nil
}

// errDropped says that an index was deleted during a step.
var errDropped = errors.New("the index is gone")

func (k *Keeper) step(x fieldindex.Index, class budget.Class) (did bool, err error) {
	job := k.Budget.Start(class, "indexes")
	defer job.Pause()
	if x.Ready() {
		did, err = k.fold(job, x)
	} else {
		did, err = true, (&walk{Keeper: k, job: job, index: x}).step()
	}
	if errors.Is(err, errDropped) {
		return true, nil
	}
	return did, err
}

func (k *Keeper) fold(job *budget.Job, x fieldindex.Index) (did bool, _ error) {
	view, err := k.Group.View()
	if err != nil {
		return false, err
	}
	rows := view.IndexRows(&x, func() error { return job.Step(k.Ctx) })
	writes, err := x.Fold(rows, k.Now().Add(-foldAfter), rowsPerStep/2)
	if view.Close(); err != nil || len(writes) == 0 {
		return false, err
	}
	return true, k.commit(job, &x, writes, func(*store.Writer) error { return nil })
}

// commit writes some rows and an index's progress, with whatever else also adds.
func (k *Keeper) commit(job *budget.Job, x *fieldindex.Index, writes []fieldindex.Row, also func(*store.Writer) error) error {
	job.Pause()
	dropped := false
	write := func(w *store.Writer) error {
		catalog := w.Catalog()
		present := catalog.Find(x.Definition)
		if dropped = present == nil || present.Added != x.Added; dropped {
			return nil // once this has been applied, so has the deletion
		}
		for _, row := range writes {
			w.SetIndexRow(x, []byte(row.Key), row.Value)
		}
		err := also(w)
		w.SetCatalog(catalog.With(*x))
		return err
	}
	err := store.Fetching(k.Ctx, func() error { return k.Update(write) })
	if err == nil && dropped {
		return errDropped
	}
	return err
}
