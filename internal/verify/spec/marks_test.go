package spec

import (
	"net/url"
	"slices"
)

type markedRecord struct {
	Key           string   `json:"key"`
	OpenConflicts []string `json:"open_conflicts"`
}

// markedIn returns the keys of a page's records that name a rollback, and its cursor.
func markedIn(r reply, id string) (keys []string, cursor string) {
	page := decode[struct {
		Records []markedRecord `json:"records"`
		Cursor  string         `json:"cursor"`
	}](r.ok())
	for _, record := range page.Records {
		if slices.Contains(record.OpenConflicts, id) {
			keys = append(keys, record.Key)
		}
	}
	return keys, page.Cursor
}

// checkOtherMarks requires every reply that shows the present to have the marks of single reads.
func (w *world) checkOtherMarks(m *model) {
	w.Helper()
	read, _ := markedIn(w.call("POST", "/v1/read", object{"keys": w.log.keys()}), m.id)
	same(w.T, "the marks in a snapshot", read, m.open())
	past, _ := markedIn(w.call("POST", "/v1/read", object{"keys": w.log.keys(), "as_of": w.latest}), m.id)
	same(w.T, "the marks in a snapshot of the past", past, nil)

	var scanned []string
	for cursor, more := "", true; more; more = cursor != "" {
		var keys []string
		keys, cursor = markedIn(w.listPage("/v1/records", 2, cursor, "prefix", w.space), m.id)
		scanned = append(scanned, keys...)
	}
	same(w.T, "the marks in a scan", scanned, slices.DeleteFunc(m.open(), func(key string) bool { return w.log.newest(key).Value == nil }))

	for _, key := range read[:min(len(read), 1)] {
		detail := decode[markedRecord](w.call("GET", rollbackPath(m.id)+"/conflicts/"+url.PathEscape(key), nil).ok())
		same(w.T, "the mark on a conflict's current value", slices.Contains(detail.OpenConflicts, m.id), true)
	}
}
