package servicetest

import "github.com/harbor-mutual/recant/recantpb"

func (parts) MemoryFor([]*recantpb.TransactRequest) int64 { return 0 }
