package console_test

import (
	"net/http"
	"testing"
)

func TestAPageWarnsOfTheGapsInItsReplies(t *testing.T) {
	gaps := []object{{"epoch": 1, "first_shard": 0, "last_shard": 84, "up_to": "18f8d2b214856800", "from": "2027-01-08T17:48:50.000000001Z"}}
	status := func(r *http.Request) object {
		reply := object{"id": r.PathValue("id"), "state": "paused", "shards": 512, "shards_done": 512, "counts": object{}}
		if r.PathValue("id") == "rb-recovery-1" {
			reply["gaps"], reply["select"] = gaps, object{"gaps": gaps}
		}
		return reply
	}
	b := openScripted(t, "/rollback?id=rb-recovery-1", map[string]func(*http.Request) object{"GET /v1/rollbacks/{id}": status})
	b.see("History has a gap here", "Recovery 1 may have lost changes to shards 0-84, from 2027-01-08 17:48:50", "It lists what was built on lost changes")
	b.inspect("gap")
	eval[string](b, "location.hash = '/rollback?id=rb-2'")
	b.see("rb-2", "paused")
	b.lacks("History has a gap")
}
