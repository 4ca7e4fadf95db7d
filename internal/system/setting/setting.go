// Package setting takes a setting to every group, whose leader can then go by it under its own write lock.
//
// A setting is a system record, and each group keeps rows that follow it. Whoever writes the record may call Spread, to answer only
// once every group obeys. The leader of the record's group spreads it too, so it arrives even if that caller fails half way.
// Orders may therefore come late, twice or out of turn, and a group passes over any that is not newer than the last that it obeyed.
//
// The rows are a store.State. Declared as going to every child, they need nothing in a split. After a recovery every record
// is spread again, but only once the groups serve, so a setting that must hold before then needs a repair.Step.
package setting

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// View is a store.Group or a store.Writer.
type View interface {
	Row(t store.Table, key string) ([]byte, error)
	Catalog() *fieldindex.Catalog
}

// Kind describes a setting. An Order is one version of its record, as the groups are sent it.
type Kind[Order route.Message] struct {
	// Method names the call among nodes, and Prefix begins the records' keys.
	Method, Prefix string
	Parse          func(value []byte, version hlc.Timestamp) (Order, error)
	// Obeyed reports whether a group has followed an order, or a newer one. Obey writes the rows that make that so.
	Obeyed func(View, Order) (bool, error)
	Obey   func(*store.Writer, Order)
	// Then runs on a group's leader after each order, even a repeat, and before the reply. It is optional.
	Then func(context.Context, *replica.Replica) error
	// Stands is for rows that are store.MadeAnew. While it holds of an order, the record's task never counts as
	// done. So a backup has the task, and it runs in the restored cluster too.
	Stands func(Order) bool
}

// Setting is one node's part in a Kind.
type Setting[Order route.Message] struct {
	kind Kind[Order]
	call *route.Method[Order, *pb.Stamp]
}

// Register adds a setting's handler and its task. Call it before the host runs.
func Register[Order route.Message](rt *route.Router, terms *term.Runner, kind Kind[Order]) *Setting[Order] {
	s := &Setting[Order]{kind: kind}
	s.call = route.Register(rt, kind.Method, route.Leader, s.handle)
	terms.Watch(kind.Prefix, s.task)
	return s
}

// Spread returns once every group obeys an order, or a newer one.
func (s *Setting[Order]) Spread(ctx context.Context, order Order) error {
	_, err := s.call.CallEvery(ctx, order)
	return err
}

func (s *Setting[Order]) task(ctx context.Context, _ *term.Term, value []byte, version hlc.Timestamp) error {
	order, err := s.kind.Parse(value, version)
	if err != nil {
		return err
	}
	if err := s.Spread(ctx, order); err != nil || s.kind.Stands == nil || !s.kind.Stands(order) {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

func (s *Setting[Order]) handle(ctx context.Context, r *replica.Replica, order Order) (*pb.Stamp, error) {
	err := Once(ctx, r, func(v View) (bool, error) { return s.kind.Obeyed(v, order) }, func(w *store.Writer) { s.kind.Obey(w, order) })
	if err == nil && s.kind.Then != nil {
		err = s.kind.Then(ctx, r)
	}
	return &pb.Stamp{}, err
}

// Once has one group follow an order, unless it has. What the group has applied is committed, so a repeat needs no entry.
// What only the Writer shows is not, so that reply waits for a commit.
func Once(ctx context.Context, r *replica.Replica, obeyed func(View) (bool, error), obey func(*store.Writer)) error {
	if done, err := obeyed(r.Store()); done || err != nil {
		return err
	}
	return r.Update(ctx, replica.Essential, func(w *store.Writer) error {
		done, err := obeyed(w)
		if !done && err == nil {
			obey(w)
		}
		return err
	})
}
