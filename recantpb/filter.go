package recantpb

// Filter returns the request's filter.
func (r *ListConflictsRequest) Filter() *ConflictFilter {
	return &ConflictFilter{Kind: r.Kind, State: r.State, Prefix: r.Prefix, Actors: r.Actors, Fields: r.Fields, Match: r.Match, Mergeable: r.Mergeable}
}

// ListRequest returns a request for the conflicts of a rollback that pass the filter.
func (f *ConflictFilter) ListRequest(id string) *ListConflictsRequest {
	return &ListConflictsRequest{Id: id, Kind: f.Kind, State: f.State, Prefix: f.Prefix, Actors: f.Actors, Fields: f.Fields, Match: f.Match, Mergeable: f.Mergeable}
}
