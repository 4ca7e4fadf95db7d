package twodays

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/client"
)

// record is every kind of record. N is a premium, a balance, an amount or a count.
type record struct {
	N    int    `json:"n"`
	Note string `json:"note,omitempty"`
}

// books is the records under a day's prefix, in a transaction or in memory. Its first error makes the rest do nothing.
type books interface {
	get(key string) (r record, exists bool)
	put(key string, r record)
	remove(key string)
	// scan lists a prefix, and atLeast the policies by their premiums.
	scan(prefix string) []record
	atLeast(premium int) []record
}

// args are those of every function.
type args struct {
	Who, Other string
	ID, Amount int
	// Steady has it first write every record that any of its branches might.
	Steady bool
}

const dear = 500

// untold is the work that has no intent, and notice the record that a second job deletes.
const untold, notice = "inquire", "notice/1"

// work is the insurer's functions. None fails: what it would refuse, it leaves undone.
var work = map[string]func(books, args){
	"open": func(b books, a args) {
		if p, exists := b.get("policy/" + a.Who); !exists || a.Steady && p.N == 0 {
			rate, _ := b.get("rate")
			b.put("policy/"+a.Who, record{N: rate.N * a.Amount})
		}
	},
	"endorse": func(b books, a args) {
		if p, exists := b.get("policy/" + a.Who); exists {
			b.put("policy/"+a.Who, record{p.N + p.N/10, fmt.Sprint("endorsed ", a.ID)})
		}
	},
	"lapse": func(b books, a args) {
		if p, exists := b.get("policy/" + a.Who); exists && p.N > dear {
			b.remove("policy/" + a.Who)
		}
	},
	"deposit": func(b books, a args) { add(b, "account/"+a.Who, 10*a.Amount) },
	// A customer who can pay gets a line in the ledger, and one who cannot falls into arrears. A cheap policy earns a bonus.
	"charge": func(b books, a args) {
		p, exists := b.get("policy/" + a.Who)
		if account, _ := b.get("account/" + a.Who); !exists || account.N < p.N {
			add(b, "arrears/"+a.Who, 1)
			return
		}
		add(b, "account/"+a.Who, -p.N)
		if b.put(fmt.Sprint("ledger/", a.Who, "/", a.ID), record{N: p.N}); p.N < dear/4 {
			add(b, "bonus/"+a.Other, 1)
		}
	},
	"transfer": func(b books, a args) {
		if from, _ := b.get("account/" + a.Who); from.N > 0 {
			add(b, "account/"+a.Who, -from.N/3)
			add(b, "account/"+a.Other, from.N/3)
		} else {
			add(b, "arrears/"+a.Other, 1)
		}
	},
	// It reads a record that may never have existed, and does not write it.
	"greet": func(b books, a args) {
		bonus, exists := b.get("bonus/" + a.Who)
		b.put(fmt.Sprint("letter/", a.ID), record{bonus.N, fmt.Sprint(exists)})
	},
	"statement": func(b books, a args) {
		if account, _ := b.get("account/" + a.Who); account.N%2 == 0 {
			b.put(fmt.Sprint("statement/", a.ID), digest(b.scan("ledger/"+a.Who+"/")))
		} else {
			b.put(fmt.Sprint("statement/", a.ID), digest(b.scan("arrears/")))
		}
	},
	untold: func(b books, a args) {
		if _, exists := b.get("bonus/" + a.Who); !exists {
			b.put("no-bonus/"+a.Who, record{})
		}
	},
	// Its scan leads to no branch, so all that a wrong notice changes can be listed.
	"remind": func(b books, a args) {
		n := 0
		if account, _ := b.get("account/" + a.Who); account.N%2 == 0 {
			n = digest(b.scan("notice/")).N
		}
		add(b, "reminder/"+a.Who, n)
	},
	"survey": func(b books, a args) { b.put(fmt.Sprint("survey/", a.ID), digest(b.atLeast(10*a.Amount))) },
}

// perform runs one of the functions.
func perform(b books, name string, a args) {
	for _, key := range map[string][]string{
		"open": {"policy/" + a.Who}, "endorse": {"policy/" + a.Who},
		"charge":   {"account/" + a.Who, "arrears/" + a.Who, "bonus/" + a.Other, fmt.Sprint("ledger/", a.Who, "/", a.ID)},
		"transfer": {"account/" + a.Who, "account/" + a.Other, "arrears/" + a.Other},
	}[name] {
		if a.Steady {
			add(b, key, 0)
		}
	}
	work[name](b, a)
}

func add(b books, key string, n int) {
	r, _ := b.get(key)
	r.N += n
	b.put(key, r)
}

// digest depends on the order too.
func digest(rows []record) (sum record) {
	for i, r := range rows {
		sum.N += (i + 1) * r.N
	}
	return sum
}

// memory is the day without the job.
type memory map[string]record

func (m memory) get(key string) (record, bool) { r, exists := m[key]; return r, exists }
func (m memory) put(key string, r record)      { m[key] = r }
func (m memory) remove(key string)             { delete(m, key) }

func (m memory) scan(prefix string) (rows []record) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if strings.HasPrefix(key, prefix) {
			rows = append(rows, m[key])
		}
	}
	return rows
}

func (m memory) atLeast(premium int) []record {
	rows := slices.DeleteFunc(m.scan("policy/"), func(r record) bool { return r.N < premium })
	slices.SortStableFunc(rows, func(a, b record) int { return a.N - b.N })
	return rows
}

// transaction is the real books.
type transaction struct {
	tx            *client.Tx
	prefix, index string
	err           error
}

func (t *transaction) decode(found client.Record, err error) (r record) {
	if err == nil && found.Exists() {
		err = json.Unmarshal(found.Value, &r)
	}
	if t.err == nil && client.CodeOf(err) != client.CodeNotFound {
		t.err = err
	}
	return r
}

func (t *transaction) get(key string) (record, bool) {
	found, err := t.tx.Get(t.prefix + key)
	return t.decode(found, err), found.Exists()
}

func (t *transaction) put(key string, r record) {
	if value, _ := json.Marshal(r); t.err == nil {
		t.err = t.tx.Put(t.prefix+key, value)
	}
}

func (t *transaction) remove(key string) {
	if t.err == nil {
		t.err = t.tx.Delete(t.prefix + key)
	}
}

func (t *transaction) scan(prefix string) (rows []record) {
	for found, err := range t.tx.Scan(client.ScanQuery{Prefix: t.prefix + prefix}) {
		rows = append(rows, t.decode(found, err))
	}
	return rows
}

func (t *transaction) atLeast(premium int) (rows []record) {
	for found, err := range t.tx.Query(client.Query{Index: t.index, From: premium}) {
		rows = append(rows, t.decode(found, err))
	}
	return rows
}
