package settler

import (
	"context"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

// foresee counts some sets as writing them would. Each comes with its first row's detail, and with why it is incomplete, if it is.
func (s *Settler) foresee(ctx context.Context, sets [][]intake.Row, details []*recantpb.ConflictDetail, partial []error) error {
	for i, set := range sets {
		if set == nil {
			continue
		}
		err := partial[i]
		if err == nil || s.mayGoAlone(set[0]) {
			err = s.foreseeSet(ctx, set, details[i])
		}
		if err := s.count(err, set...); err != nil {
			return err
		}
	}
	return nil
}

func (s *Settler) foreseeSet(ctx context.Context, set []intake.Row, d *recantpb.ConflictDetail) (err error) {
	before, after := make([][]byte, len(set)), make([][]byte, len(set))
	for i, row := range set {
		if i > 0 {
			if d, err = s.detail(ctx, row); err != nil {
				return err
			}
		}
		if now := client.Version(d.GetCurrent().GetVersion()); now != row.Write.IfVersion {
			return recantpb.Errorf(client.CodeVersionMismatch, "%.100q is at version %s, not %s", row.Write.Key, now, row.Write.IfVersion)
		}
		before[i] = d.GetCurrent().GetValue()
		if after[i], err = valueAfter(row.Write, before[i]); err != nil {
			return err
		}
		if err := s.guards.CheckResolve(&row.Write, d.GetBefore().GetValue(), after[i]); err != nil {
			return err
		}
	}
	for _, row := range set {
		if err := s.guards.Count(&row.Write); err != nil {
			return err
		}
	}
	for i, row := range set {
		if s.OnForeseen != nil {
			s.OnForeseen(row, before[i], after[i])
		}
	}
	return nil
}
