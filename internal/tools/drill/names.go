package drill

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/harbor-mutual/recant/internal/tools/drill/check"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	staffCount = 40_000
	jobCount   = 600
	rateTables = 64 // records that many changes read and none writes, numbered after the policies
)

const (
	firstStaff check.Actor = 1
	firstJob               = firstStaff + staffCount
)

const (
	badJob = firstJob + jobCount + iota
	importer
	operator
	retiree // has never changed anything

	stranger check.Actor = math.MaxUint32
)

// The subjects of the tokens that write. Staff and jobs go through a service.
const (
	staffVia     = "app-server"
	jobVia       = "scheduler"
	operatorName = "on-call"
)

const keyDigits = 8

// names turns the checker's numbers into keys and actors, and back.
type names struct {
	// allKeys is every key, all of one width, in one string that the collector need not look into.
	allKeys  string
	keyWidth int
	// Every key of the drill begins with runPrefix, and every key of this part with prefix. Among
	// several parts, the two differ by the part's number.
	runPrefix, prefix string
	prefixes          []string // by part, which is also their order as text

	actors       []string
	actorNumbers map[string]check.Actor

	mu        sync.Mutex
	rollbacks []string
}

func newNames(runPrefix string, o *Options) *names {
	prefixes, records := []string{runPrefix}, o.Records
	if o.Parts > 1 {
		prefixes = make([]string, o.Parts)
		for part := range prefixes {
			prefixes[part] = fmt.Sprintf("%s%02d/", runPrefix, part+1)
		}
	}
	prefix := prefixes[o.Part-1]
	n := &names{
		runPrefix: runPrefix, prefix: prefix, prefixes: prefixes,
		keyWidth: len(prefix) + len("policy/") + keyDigits, actorNumbers: map[string]check.Actor{},
	}
	var keys strings.Builder
	keys.Grow((records + rateTables) * n.keyWidth)
	for k := range records + rateTables {
		kind := "policy"
		if k >= records {
			kind = "tariff"
		}
		fmt.Fprintf(&keys, "%s%s/%0*d", prefix, kind, keyDigits, k)
	}
	n.allKeys = keys.String()

	n.actors = []string{check.Anyone: ""}
	for i := range staffCount {
		n.actors = append(n.actors, fmt.Sprintf("staff-%05d", i))
	}
	for i := range jobCount {
		n.actors = append(n.actors, fmt.Sprintf("job-%03d", i))
	}
	n.actors = append(n.actors, "rate-fix-7", "importer", operatorName, "retiree")
	for a := firstStaff; a <= retiree; a++ {
		n.actorNumbers[n.actors[a]] = a
	}
	return n
}

func (n *names) keyCount() int { return len(n.allKeys) / n.keyWidth }

func (n *names) key(k check.Key) string { return n.allKeys[int(k)*n.keyWidth:][:n.keyWidth] }

func (n *names) keys(ks []check.Key) []string {
	texts := make([]string, len(ks))
	for i, k := range ks {
		texts[i] = n.key(k)
	}
	return texts
}

// locate returns a key's part, and its number in that part. It fails for a key that the drill never used.
func (n *names) locate(key string) (part int, _ check.Key, _ error) {
	if len(key) == n.keyWidth {
		part, found := slices.BinarySearch(n.prefixes, key[:len(n.prefix)])
		k, err := strconv.Atoi(key[n.keyWidth-keyDigits:])
		if found && err == nil && k >= 0 && k < n.keyCount() && n.key(check.Key(k))[len(n.prefix):] == key[len(n.prefix):] {
			return part, check.Key(k), nil
		}
	}
	return 0, 0, fmt.Errorf("wrong answer: the cluster named the key %q, which the drill never used", key)
}

// ref numbers a version that a change in the given part was built on. It returns the zero Ref for nil.
func (n *names) ref(part int, r *recantpb.Ref) (check.Ref, error) {
	if r == nil {
		return check.Ref{}, nil
	}
	owner, k, err := n.locate(r.Key)
	if err == nil && owner != part {
		err = fmt.Errorf("wrong answer: the cluster says that part %d built on %s", part+1, r.Key)
	}
	return check.Ref{Key: k, Version: check.Version(r.Version)}, err
}

// rollbackNumber numbers IDs as they first appear, since an audit can show a revert before its
// rollback's creation is answered. The drill runs one rollback at a time, so that is their order.
func (n *names) rollbackNumber(id string) check.RollbackID {
	if id == "" {
		return 0
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if !slices.Contains(n.rollbacks, id) {
		n.rollbacks = append(n.rollbacks, id)
	}
	return check.RollbackID(slices.Index(n.rollbacks, id) + 1)
}

// actorNumber returns stranger unless both the actor and the service that acted for it are the drill's.
func (n *names) actorNumber(actor, via string) check.Actor {
	a, known := n.actorNumbers[actor]
	wantVia := jobVia
	if a < firstJob {
		wantVia = staffVia
	} else if a == operator {
		wantVia = ""
	}
	if !known || via != wantVia {
		return stranger
	}
	return a
}

// keyRange returns count keys, starting at from.
func keyRange(from, count int) []check.Key {
	keys := make([]check.Key, count)
	for i := range keys {
		keys[i] = check.Key(from + i)
	}
	return keys
}
