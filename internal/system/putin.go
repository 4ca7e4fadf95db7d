package system

import (
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

// PutIn is Write inside a transaction of the record's group. It gives the record no task.
func (s *Records) PutIn(w *store.Writer, req *pb.PutRequest) (*pb.PutResponse, error) {
	resp, err := putOrLeave(w, req)
	if d := s.datingOf(req.GetKey()); d != nil && err == nil && !resp.GetRaced() {
		row, err := d.rowOf(req.GetKey(), req.GetValue())
		if err != nil {
			return nil, err
		}
		w.SetRow(store.Rollbacks, row, []byte{1})
	}
	return resp, err
}
