package service

import (
	"cmp"
	"context"

	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// Backups hands out the whole cluster as it was at one cut.
type Backups interface {
	BeginBackup(ctx context.Context, by records.Author, req *recantpb.BeginBackupRequest) (*recantpb.BackupCut, error)
	ReadBackupRows(ctx context.Context, req *recantpb.ReadBackupRowsRequest) (*recantpb.BackupRows, error)
	ReadBackupHistory(ctx context.Context, req *recantpb.ReadBackupHistoryRequest) (*recantpb.BackupHistory, error)
	ReadBackupImage(ctx context.Context, req *recantpb.ReadBackupImageRequest) (*recantpb.BackupImage, error)
	FinishBackup(ctx context.Context, req *recantpb.FinishBackupRequest) (*recantpb.FinishedBackup, error)
	SetReadOnly(ctx context.Context, by records.Author, req *recantpb.SetReadOnlyRequest) (*recantpb.ReadOnlyState, error)
}

// serveBackup lets in those who could audit everything, which is all that a backup shows.
func serveBackup[Resp any](ctx context.Context, s *Service, c Caller, name string, call func() (*Resp, error)) (*Resp, error) {
	return serve(ctx, s, c, rule{name: name, anyOf: auditors}, func() (*Resp, error) {
		if err := c.checkUnlimited("a backup"); err != nil {
			return nil, err
		}
		if err := c.Ticket.Reserve(ctx, 0, recantpb.MaxPageBytes); err != nil {
			return nil, err
		}
		return call()
	})
}

// BeginBackup fixes a backup's cut.
func (s *Service) BeginBackup(ctx context.Context, c Caller, req *recantpb.BeginBackupRequest) (*recantpb.BackupCut, error) {
	return serveBackup(ctx, s, c, "begin_backup", func() (*recantpb.BackupCut, error) {
		return s.deps.Backups.BeginBackup(ctx, c.author(), req)
	})
}

// ReadBackupRows returns a page of a group's rows at a cut.
func (s *Service) ReadBackupRows(ctx context.Context, c Caller, req *recantpb.ReadBackupRowsRequest) (*recantpb.BackupRows, error) {
	return serveBackup(ctx, s, c, "backup_rows", func() (*recantpb.BackupRows, error) {
		return s.deps.Backups.ReadBackupRows(ctx, req)
	})
}

// ReadBackupHistory returns a page of a group's history, as it is stored.
func (s *Service) ReadBackupHistory(ctx context.Context, c Caller, req *recantpb.ReadBackupHistoryRequest) (*recantpb.BackupHistory, error) {
	return serveBackup(ctx, s, c, "backup_history", func() (*recantpb.BackupHistory, error) {
		return s.deps.Backups.ReadBackupHistory(ctx, req)
	})
}

// ReadBackupImage returns a page of a group's image.
func (s *Service) ReadBackupImage(ctx context.Context, c Caller, req *recantpb.ReadBackupImageRequest) (*recantpb.BackupImage, error) {
	return serveBackup(ctx, s, c, "backup_image", func() (*recantpb.BackupImage, error) {
		return s.deps.Backups.ReadBackupImage(ctx, req)
	})
}

// FinishBackup notes that a backup is stored whole.
func (s *Service) FinishBackup(ctx context.Context, c Caller, req *recantpb.FinishBackupRequest) (*recantpb.FinishedBackup, error) {
	return serveBackup(ctx, s, c, "finish_backup", func() (*recantpb.FinishedBackup, error) {
		return s.deps.Backups.FinishBackup(ctx, req)
	})
}

// SetReadOnly makes the cluster refuse every change, or lifts that.
func (s *Service) SetReadOnly(ctx context.Context, c Caller, req *recantpb.SetReadOnlyRequest) (*recantpb.ReadOnlyState, error) {
	return serve(ctx, s, c, rule{name: "set_read_only", anyOf: operators, changes: true}, func() (*recantpb.ReadOnlyState, error) {
		if err := cmp.Or(c.checkUnlimited("making the cluster read-only"), checkReason(req.Reason)); err != nil {
			return nil, err
		}
		return s.deps.Backups.SetReadOnly(ctx, c.author(), req)
	})
}
