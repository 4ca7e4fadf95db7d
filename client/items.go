package client

import "github.com/harbor-mutual/recant/recantpb"

// A Get or a Write succeeds as a call even if its items fail, so the retries of [Client.Service] look inside those replies.

// transientItems returns the errors of a reply's items that may succeed later.
func transientItems(reply any) (errs []*Error) {
	add := func(e *Error) {
		if transient(e) {
			errs = append(errs, e)
		}
	}
	switch reply := reply.(type) {
	case *recantpb.GetResponse:
		for _, record := range reply.Records {
			add(record.Error)
		}
	case *recantpb.WriteResponse:
		for _, result := range reply.Results {
			add(result.Error)
		}
	}
	return errs
}

// writeAttempts adds up what the attempts at one WriteRequest say of its items.
type writeAttempts struct {
	results []*recantpb.WriteResult // nil until an attempt has some
	unsure  []bool
}

// note takes an attempt's reply, or the error of the whole attempt.
func (w *writeAttempts) note(reply *recantpb.WriteResponse, e *Error) {
	if w.results == nil && e == nil {
		w.results, w.unsure = make([]*recantpb.WriteResult, len(reply.Results)), make([]bool, len(reply.Results))
	}
	for i, earlier := range w.results {
		switch {
		case earlier != nil && earlier.Error == nil:
		case e == nil && i < len(reply.Results):
			w.results[i] = reply.Results[i]
		case e != nil && transient(earlier.Error):
			w.results[i] = &recantpb.WriteResult{Error: e}
		}
		w.unsure[i] = w.unsure[i] || w.results[i].Error.GetCode() == CodeOutcomeUnknown
	}
}

// final returns the results, with outcome_unknown for each item that some attempt may have applied.
func (w *writeAttempts) final(writes []*recantpb.Write, allUnsure bool) []*recantpb.WriteResult {
	for i, result := range w.results {
		e := result.Error
		if e == nil || !allUnsure && !w.unsure[i] {
			continue
		}
		// With if_previous, a mismatch may only echo the item before, whose own outcome is not known.
		echo := i > 0 && i < len(writes) && writes[i].GetIfPrevious() && w.results[i-1].Error.GetCode() == CodeOutcomeUnknown
		if e.Code != CodeVersionMismatch || echo {
			w.results[i] = &recantpb.WriteResult{Error: stillUnknown(e)}
		}
	}
	return w.results
}
