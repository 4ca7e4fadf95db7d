package replica

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/store"
)

// AwaitsRepair reports whether the group has yet to be repaired after the last recovery. Until then its
// leader confirms no read, and takes no transaction but those of Repair.
func (r *Replica) AwaitsRepair() bool {
	recoveries := r.host.Layout().Recoveries
	return len(recoveries) > 0 && r.id != cluster.ControlGroup && r.store.Repaired() < recoveries[len(recoveries)-1].At
}

// serving returns the leadership, or nil if there is none or the group awaits its repair.
func (r *Replica) serving() *leadership {
	if r.AwaitsRepair() {
		return nil
	}
	return r.lead.Load()
}

// Repair is Update for the few bytes of a repair. It is refused neither for that wait, nor for want of room.
// With no fn it is Confirm, which needs no sync.
func (r *Replica) Repair(ctx context.Context, fn func(w *store.Writer) error) error {
	l := r.lead.Load()
	if l == nil {
		return ErrNotLeader
	}
	if fn == nil {
		return l.askToConfirm().Wait(ctx)
	}
	p, err := l.transact(ctx, Foreground, func(w *store.Writer) error {
		w.Raise(r.host.Layout().LastRecovery().At)
		return fn(w)
	})
	if err != nil {
		return err
	}
	return p.Wait(ctx)
}
