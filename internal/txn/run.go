package txn

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/store/locks"
	"github.com/harbor-mutual/recant/internal/txn/txnpb"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// maxSetbacks bounds the lost calls and late decisions of one transaction. Waits for other transactions do not count.
	maxSetbacks  = 8
	setbackPause = 5 * time.Millisecond
	// After so many attempts that found a key busy, a transaction queues for all its keys, and not only for those.
	queueForAllAfter = 3
	// An attempt's locks last for about so many exchanges between nodes.
	attemptRounds = 6
	// A longer wait for room may have cost a transaction its places at its keys.
	renewPlacesAfter = 100 * time.Millisecond
)

var (
	errBusy = errors.New("a key is in another transaction")
	errLate = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the transaction's shards took too long to agree")
)

// run is the coordinator's work on one transaction.
type run struct {
	*Coordinator
	*Transaction
	isBulk bool
	// wave is nil, or has room for the first attempt.
	wave *wave
	// written has the keys of the writes, the anchor first.
	written []string
	anchor  *Member
	ticket  locks.Ticket
	// planned is the last plan, and plannedFor its layout.
	planned    []part
	plannedFor *cluster.Layout
	// contested are the keys that have been found busy.
	contested                  []string
	contests, lapses, setbacks int

	// versions has those of the writes that are known to be made.
	versions    map[string]uint64
	watchedKeys []string
	done        chan struct{}
	result      Result
}

func (c *Coordinator) newRun(t *Transaction, bulk bool) *run {
	r := &run{Coordinator: c, Transaction: t, isBulk: bulk, written: keysWritten(t.Members), versions: map[string]uint64{}, done: make(chan struct{})}
	r.anchor = t.Members[max(slices.IndexFunc(t.Members, isWrite), 0)]
	return r
}

func isWrite(m *Member) bool { return !m.Check }

func keysWritten(members []*Member) []string {
	keys := make([]string, 0, len(members))
	for _, m := range members {
		if isWrite(m) {
			keys = append(keys, m.Key)
		}
	}
	return keys
}

// part is the members that are in one group.
type part struct {
	*line
	want *txnpb.Want
}

// plan sorts the members by group. The anchor comes first.
func (r *run) plan() (parts []part) {
	layout := r.router.Layout()
	if layout == r.plannedFor {
		return r.planned
	}
	defer func() { r.planned, r.plannedFor = parts, layout }()
	wants := map[cluster.GroupID]*txnpb.Want{}
	add := func(m *Member) {
		g := layout.GroupOf(m.Key)
		want := wants[g]
		if want == nil {
			want = r.newWant()
			wants[g], parts = want, append(parts, part{r.lineTo(g, r.isBulk), want})
		}
		want.Members = append(want.Members, m)
	}
	add(r.anchor)
	for _, m := range r.Members {
		if m != r.anchor {
			add(m)
		}
	}
	return parts
}

func (r *run) newWant() *txnpb.Want {
	return &txnpb.Want{Since: uint64(r.ticket.Since), Id: r.ticket.ID}
}

// commit makes attempts until one has a verdict.
func (r *run) commit(ctx context.Context) Result {
	r.ticket = locks.Ticket{Since: r.router.Clock().Now(), ID: rand.Uint64()}
	for {
		result, err := r.attempt(ctx, r.plan())
		switch r.leaveWave(); {
		case err == nil:
			return result
		case errors.Is(err, errBusy):
			r.contests++
		case !r.mayRepeatAfter(err):
			return failed(err)
		}
	}
}

// mayRepeatAfter pauses first. The router has already been patient with a group that is unavailable.
func (r *run) mayRepeatAfter(err error) bool {
	if r.leaveWave(); errors.Is(err, route.ErrDivided) {
		return true
	}
	e := recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)
	misplaced := e.Key != ""
	r.setbacks++
	return (isUnknown(e) || e == errLate || misplaced) && r.setbacks <= maxSetbacks && wait.Sleep(r.ctx, setbackPause<<r.setbacks)
}

func isUnknown(e *recantpb.Error) bool { return e.GetCode() == recantpb.Code_CODE_OUTCOME_UNKNOWN }

// attempt returns an error only if this attempt will never commit.
func (r *run) attempt(ctx context.Context, parts []part) (Result, error) {
	if err := r.awaitKeys(ctx, parts); err != nil {
		return Result{}, err
	}
	if r.isBulk && r.wave == nil {
		weight := r.bulkWeight()
		queued := time.Now()
		if err := r.bulk.Acquire(ctx, weight); err != nil {
			return Result{}, err
		}
		defer r.bulk.Release(weight)
		if r.contests > 0 && time.Since(queued) > renewPlacesAfter {
			if err := r.awaitKeys(ctx, parts); err != nil {
				return Result{}, err
			}
		}
	}
	// One lapse may be an election's doing. More say that the cluster is slow.
	patience := r.host.Peers.Stretch(usualPatience, attemptRounds) << min(max(r.lapses-1, 0), 4)
	a := &txnpb.Attempt{
		Kind: r.name, Id: max(rand.Uint64(), 1), Began: uint64(r.router.Clock().Now()), Anchor: r.anchor.Key,
		PatienceMs: uint32(patience.Milliseconds()), Header: r.Header, Coordinator: uint32(r.host.Self),
	}
	defer r.attempts.begin(a.Id)()
	var verdict *txnpb.Verdict
	vote, locked, err := r.prepare(a, parts[1:])
	if err == nil {
		if verdict, err = r.decide(a, parts[0], vote); isUnknown(recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)) {
			return failed(err), nil // the locks must stay
		}
	}
	if verdict.GetCommit() != 0 {
		return r.finish(a, verdict), nil
	}
	for _, p := range locked { // if this is lost, the group asks
		p.send(finishing(a, &txnpb.Verdict{}, nil))
	}
	return Result{Err: verdict.GetRefusal()}, err
}

// awaitKeys returns once the contested keys are free and nobody older wants them. It also hears from any group that may
// be down, which would otherwise be found out with locks held in the others.
func (r *run) awaitKeys(ctx context.Context, parts []part) error {
	var wants map[cluster.GroupID]*txnpb.Want
	for _, p := range parts {
		var members []*Member
		for _, m := range p.want.Members {
			if r.contests >= queueForAllAfter || slices.Contains(r.contested, m.Key) {
				members = append(members, &Member{Key: m.Key, Check: m.Check})
			}
		}
		if members != nil || p.troubled.Load() {
			if wants == nil {
				wants = map[cluster.GroupID]*txnpb.Want{}
			}
			wants[p.group] = r.newWant()
			wants[p.group].Members = members
		}
	}
	for free := wants == nil; !free; {
		replies, err := r.await.CallAll(ctx, wants)
		if err != nil {
			return err
		}
		free = true
		for _, reply := range replies {
			free = free && reply.Free
		}
	}
	return ctx.Err()
}

// prepare returns the joined votes of some parts, and those that may now hold a lock.
func (r *run) prepare(a *txnpb.Attempt, parts []part) (vote *Vote, locked []part, err error) {
	lines, steps := make([]*line, len(parts)), make([]*txnpb.Step, len(parts))
	for i, p := range parts {
		lines[i], steps[i] = p.line, &txnpb.Step{Op: txnpb.Op_OP_PREPARE, Attempt: a, Want: p.want}
	}
	sent := r.sendAll(lines, steps)
	vote = &Vote{Reads: slices.Clip(r.Reads), After: uint64(r.After)}
	for i, p := range parts {
		switch answer := sent[i].wait(); {
		case answer.Error != nil:
			if err = answer.Error; isUnknown(answer.Error) {
				locked, err = append(locked, p), errLate
			}
		case answer.Busy != nil:
			if r.contested = append(r.contested, answer.Busy...); err == nil {
				err = errBusy
			}
		default:
			if join(vote, answer.Vote); answer.Vote.Refusal == nil {
				locked = append(locked, p)
			}
		}
	}
	if errors.Is(err, errBusy) && isFinal(vote.Refusal) && !r.mayBeTorn() {
		err = nil
	}
	return vote, locked, err
}

// mayBeTorn reports whether a group that has not voted may remember this request from before a recovery.
func (r *run) mayBeTorn() bool {
	at := r.router.Layout().LastRecovery().At
	return at != 0 && r.ticket.Since < at.Add(time.Hour)
}

// rank orders the refusals of different groups as one group would.
func rank(refusal *recantpb.Error) int {
	const aboveBreaches = int(recantpb.GuardMode_GUARD_MODE_SUSPEND) + 1
	switch {
	case isTorn(refusal): // any other refusal would say that nothing was written
		return aboveBreaches + 1
	case isFinal(refusal):
		return aboveBreaches
	}
	return int(refusal.GetBreach().GetMode())
}

// isFinal reports whether a refusal stands without the other groups' votes. A guard's holds only if all their conditions do.
func isFinal(refusal *recantpb.Error) bool { return refusal != nil && refusal.Breach == nil }

func join(vote, other *Vote) {
	if rank(other.Refusal) > rank(vote.Refusal) {
		vote.Refusal = other.Refusal
	}
	vote.Breaches = append(vote.Breaches, other.Breaches...)
	vote.Reads, vote.Bytes, vote.After = append(vote.Reads, other.Reads...), vote.Bytes+other.Bytes, max(vote.After, other.After)
}

// decide takes even a refusal to the anchor's group, as an earlier attempt may have had another outcome.
func (r *run) decide(a *txnpb.Attempt, own part, vote *Vote) (*txnpb.Verdict, error) {
	answer := r.sendAll([]*line{own.line}, []*txnpb.Step{{Op: txnpb.Op_OP_DECIDE, Attempt: a, Want: own.want, Vote: vote, Keys: r.written}})[0].wait()
	switch {
	case isUnknown(answer.Error):
		for r.leaveWave(); ; {
			switch asked := r.askThrough(0, a); {
			case asked.Verdict.GetCommit() != 0:
				return asked.Verdict, nil
			case asked.Error == nil:
				return nil, errLate
			case !r.mayRepeatAfter(asked.Error):
				return nil, answer.Error
			}
		}
	case answer.Error != nil:
		return nil, answer.Error
	case answer.Busy != nil:
		r.contested = append(r.contested, answer.Busy...)
		return nil, errBusy
	case answer.Verdict == nil:
		r.lapses++
		return nil, errLate
	}
	r.noteWrites(keysWritten(own.want.Members), answer)
	return answer.Verdict, nil
}

func finishing(a *txnpb.Attempt, verdict *txnpb.Verdict, keys []string) *txnpb.Step {
	return &txnpb.Step{Op: txnpb.Op_OP_FINISH, Attempt: &txnpb.Attempt{Kind: a.Kind, Id: a.Id}, Verdict: verdict, Keys: keys}
}

// finish has every group write its members. The caller is answered only then, as a cut asks only the groups that it reads.
func (r *run) finish(a *txnpb.Attempt, verdict *txnpb.Verdict) Result {
	result := Result{ID: idOf(verdict), Versions: make([]uint64, len(r.Members))}
	for {
		err := r.finishParts(a, verdict)
		if err == nil {
			break
		}
		if torn := Torn(result.ID); recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message == torn.Message {
			return Result{Err: torn}
		}
		if !r.mayRepeatAfter(err) {
			return Result{Err: recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN,
				"the transaction has committed as %s, but not all its shards have confirmed that (%v); send it again with the same idempotency key", result.ID, err)}
		}
	}
	for i, m := range r.Members {
		if isWrite(m) {
			result.Versions[i] = r.versions[m.Key]
		}
	}
	result.Watched = r.watchedKeys
	return result
}

// finishParts leaves out those whose versions are known.
func (r *run) finishParts(a *txnpb.Attempt, verdict *txnpb.Verdict) (err error) {
	var lines []*line
	var steps []*txnpb.Step
	for _, p := range r.plan() {
		if keys := keysWritten(p.want.Members); len(keys) == 0 {
			p.send(finishing(a, verdict, nil))
		} else if r.versions[keys[0]] == 0 {
			lines, steps = append(lines, p.line), append(steps, finishing(a, verdict, keys))
		}
	}
	for _, s := range r.sendAll(lines, steps) {
		switch answer := s.wait(); {
		case answer.Error != nil:
			err = answer.Error
		case answer.Busy == nil:
			r.noteWrites(s.step.Keys, answer)
		case err == nil: // the attempt that committed has yet to be finished
			err = errLate
		}
	}
	return err
}

func (r *run) noteWrites(keys []string, answer *txnpb.Answer) {
	r.watchedKeys = append(r.watchedKeys, answer.Watched...)
	for i, version := range answer.Versions {
		r.versions[keys[i]] = version
	}
}

func idOf(v *txnpb.Verdict) change.TxnID {
	return change.TxnID{Commit: hlc.Timestamp(v.Commit), Shard: v.Shard}
}
