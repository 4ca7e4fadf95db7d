package service

// holdFields counts the names of a read's fields for each group that may be asked, which is at most so many. Each gets them
// encoded, decoded and as a projection.
func (s *Service) holdFields(c Caller, fields []string, mostGroups int) error {
	const copies, negligibleBytes = 3, 1 << 10
	const mostBytes = 64 << 20 // the least share must still have room for the largest reply
	size := 0
	for _, name := range fields {
		size += len(name)
	}
	if size <= negligibleBytes {
		return nil
	}
	return c.Ticket.HoldMore(int64(min(copies*size*min(mostGroups, len(s.deps.Router.Layout().AllGroups())), mostBytes)))
}
