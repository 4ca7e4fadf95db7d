package grpcapi

import (
	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/recantpb"
)

func (a *api) describeEvidence() *grpc.ServiceDesc {
	s := a.service
	return &grpc.ServiceDesc{
		ServiceName: recantpb.Evidence_ServiceDesc.ServiceName,
		Metadata:    recantpb.Evidence_ServiceDesc.Metadata,
		Methods: []grpc.MethodDesc{
			unary(a, "GetSigningKey", s.GetSigningKey),
			unary(a, "CreateCheckpoint", s.CreateCheckpoint),
			unary(a, "Verify", s.Verify),
			unary(a, "Export", s.Export),
		},
	}
}

func (a *api) describeBackups() *grpc.ServiceDesc {
	s := a.service
	return &grpc.ServiceDesc{
		ServiceName: recantpb.Backups_ServiceDesc.ServiceName,
		Metadata:    recantpb.Backups_ServiceDesc.Metadata,
		Methods: []grpc.MethodDesc{
			unary(a, "BeginBackup", s.BeginBackup),
			unary(a, "ReadBackupRows", s.ReadBackupRows),
			unary(a, "ReadBackupHistory", s.ReadBackupHistory),
			unary(a, "ReadBackupImage", s.ReadBackupImage),
			unary(a, "FinishBackup", s.FinishBackup),
			unary(a, "SetReadOnly", s.SetReadOnly),
		},
	}
}
