package console_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestEveryTokenIsWarnedOfAnOpenConflict(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(2)
	s.create(policyKey(0)[:10]) // sound, though a prefix of a key that is not
	s.signIn(b, "ann", "auditor", "operator", "resolver")
	plan := call[struct{ ID string }](s, "POST", "/v1/rollbacks", object{"select": object{"run": "bad"}, "dry_run": true}).ID
	id := s.rollBack(b, "bad")
	s.write(1, func(int) object { return object{"op": "delete", "key": policyKey(1), "overwrite": true} })

	for _, roles := range [][]string{{"auditor", "operator", "resolver"}, {"auditor"}} {
		s.signIn(b, "ann", roles...)
		for _, key := range []string{policyKey(0), policyKey(1)} {
			b.open("record?key=" + key)
			b.see(key, "This value may be wrong", "open conflict in rollback "+id)
			b.inspect("record-warned")
			b.lacks(plan)
		}
		b.open("record?key=" + policyKey(0)[:10])
		b.see("Changed (UTC)")
		b.inspect("record-sound")
		b.lacks("may be wrong")
	}
}

func TestRemovingAFieldReadsAsSuch(t *testing.T) {
	b, s := open(t)
	s.write(1, func(int) object { return object{"op": "put", "key": "p", "value": raw(`{"tax":96}`)} })
	s.write(1, func(int) object { return patch("p", "job", "bad", raw(`{"tax":null,"fee":96}`)) })
	s.signIn(b, "ann", "auditor")
	b.see("tax removed, was 96", "fee added 96")
	b.open("record?key=p")
	b.see("Timeline", "tax removed, was 96", "fee added 96")
	b.inspect("removed")

	// An operator sees no values, and must not be told that a deletion created the record.
	s.create("q")
	s.write(1, func(int) object { return object{"op": "delete", "key": "q", "run": "purge", "overwrite": true} })
	s.signIn(b, "on-call", "operator")
	b.open("rollback?id=" + call[struct{ ID string }](s, "POST", "/v1/rollbacks", object{"select": object{"run": "purge"}, "dry_run": true}).ID)
	b.see("would revert (whole value)")
}

func TestATimelineJumpsToItsNewestChange(t *testing.T) {
	slow.Test(t)
	const changes = 120
	b, s := open(t)
	// Slow changes and then a burst, with a deletion among them and at the end.
	change := func(n int) object {
		if n == 60 || n == changes-1 {
			return object{"op": "delete", "key": "p", "overwrite": true, "reason": fmt.Sprint("#", n)}
		}
		return object{"op": "put", "key": "p", "overwrite": true, "value": n, "reason": fmt.Sprint("#", n)}
	}
	s.write(100, change)
	for n := 100; n < changes; n++ {
		s.write(1, func(int) object { return change(n) })
	}
	s.signIn(b, "ann", "auditor")
	b.open("record?key=p")
	b.press("Jump to the newest")
	for newest := changes - 1; newest >= 0; newest -= 50 {
		var want []string
		for n := newest; n > newest-50 && n >= 0; n-- {
			want = append(want, fmt.Sprint("#", n))
		}
		b.await(fmt.Sprint(want), func() bool {
			return eval[string](b, "[...document.querySelectorAll('.timeline p')].map((p) => p.textContent).join()") == strings.Join(want, ",")
		})
		b.inspect("timeline-newest")
		b.keys("]")
	}
	b.see("newest first", "Rows 101–120", "Last page")
}

func TestAShownTimeNamesItsChange(t *testing.T) {
	b, s := open(t)
	s.write(3, func(i int) object { return object{"op": "put", "key": "p", "overwrite": true, "value": i} })
	s.signIn(b, "ann", "auditor")
	b.seeKeys("p", "p", "p")
	for i, shown := range eval[[]string](b, "[...document.querySelectorAll('tbody time')].map((time) => time.innerText)") {
		asOf := url.QueryEscape(strings.Replace(shown, " ", "T", 1) + "Z")
		if got := call[struct{ Value int }](s, "GET", "/v1/records/p?as_of="+asOf, nil).Value; got != i {
			t.Errorf("as of %s the value is %d, want %d", shown, got, i)
		}
	}
}

func TestFieldsAreComparedByValue(t *testing.T) {
	b, s := open(t)
	values := []string{
		`{"name":"Zo\u00eb","rate":0.0000009,"due":999.00,"cover":[{"a":1,"b":-0}],"id":12345678901234567890,"phone":1}`,
		`{"name":"Zoë","rate":9e-07,"due":999,"cover":[{"b":0.0,"a":1}],"id":12345678901234567891,"phone":2}`,
	}
	s.write(2, func(i int) object {
		return object{"op": "put", "key": "p", "overwrite": true, "value": raw("%s", values[i])}
	})
	s.signIn(b, "ann", "auditor")
	b.seeKeys("p", "p")
	b.keys("jj\r")
	b.see("id 12345678901234567890 12345678901234567891 phone 1 2 Show 4 unchanged fields")
}
