package servicetest

import (
	"context"

	"github.com/harbor-mutual/recant/internal/records"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func (p parts) PreviewRollback(ctx context.Context, by records.Author, req *pb.PreviewRollbackRequest) (*pb.Preview, error) {
	return call(ctx, p, by, req, new(pb.Preview))
}

func (p parts) GroupConflicts(ctx context.Context, by records.Author, req *pb.GroupConflictsRequest) (*pb.GroupConflictsResponse, error) {
	return call(ctx, p, by, req, new(pb.GroupConflictsResponse))
}

func (p parts) GetConflictPath(ctx context.Context, by records.Author, req *pb.GetConflictPathRequest) (*pb.ConflictPath, error) {
	return call(ctx, p, by, req, new(pb.ConflictPath))
}

func (p parts) Resolve(ctx context.Context, by records.Author, req *pb.ResolveRequest) (*pb.Ref, error) {
	return call(ctx, p, by, req, new(pb.Ref))
}

func (p parts) CreateResolution(ctx context.Context, by records.Author, req *pb.CreateResolutionRequest) (*pb.Resolution, error) {
	return call(ctx, p, by, req, new(pb.Resolution))
}

func (p parts) GetResolution(ctx context.Context, by records.Author, req *pb.GetResolutionRequest) (*pb.Resolution, error) {
	return call(ctx, p, by, req, new(pb.Resolution))
}

func (p parts) CancelResolution(ctx context.Context, by records.Author, req *pb.CancelResolutionRequest) (*pb.Resolution, error) {
	return call(ctx, p, by, req, new(pb.Resolution))
}

func (p parts) ListResolutions(ctx context.Context, by records.Author, req *pb.ListResolutionsRequest) (*pb.ListResolutionsResponse, error) {
	return call(ctx, p, by, req, new(pb.ListResolutionsResponse))
}

func (p parts) ListSkips(ctx context.Context, by records.Author, req *pb.ListSkipsRequest) (*pb.ListSkipsResponse, error) {
	return call(ctx, p, by, req, new(pb.ListSkipsResponse))
}

func (p parts) GetSecondOperator(ctx context.Context, by records.Author, req *pb.GetSecondOperatorRequest) (*pb.SecondOperator, error) {
	return call(ctx, p, by, req, new(pb.SecondOperator))
}

func (p parts) SetSecondOperator(ctx context.Context, by records.Author, req *pb.SetSecondOperatorRequest) (*pb.SecondOperator, error) {
	return call(ctx, p, by, req, new(pb.SecondOperator))
}
