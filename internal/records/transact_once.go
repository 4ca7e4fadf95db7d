package records

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/recantpb"
)

// transactOnce is once for a transaction, and returns its commit time. Its row is kept with its least key. With a
// single-use key it needs none where its first write would need none, as that write's change has its digest.
func (j *judge) transactOnce(t *recantpb.TransactRequest, leastKey string, ids requestIDs, shard uint32) (hlc.Timestamp, *recantpb.Error, error) {
	all, err := j.weighAll(t)
	switch {
	case err != nil:
		return 0, nil, err
	case len(t.Writes) == 0:
		return 0, all.unfit, nil
	case ids.change == 0:
		return j.decideAll(t, all, shard, change.Digest{})
	}
	singleUse, digest := recantpb.IsSingleUse(t.IdempotencyKey) && !needsRow(t.Writes[0]), change.Digest{ID: ids.change}
	var body txnBody
	if !singleUse {
		body = bodyOfTransaction(t, j.writer.Has(format.WidenedAbsences))
		digest.Body = body.sum
	}
	first, head := t.Writes[0], all.members[0].head
	if !singleUse || !all.asExpected || slices.ContainsFunc(t.Writes, j.mayHaveBeenRefused) {
		earlier, err := j.outcomeAcross(t, leastKey, ids.outcome, body)
		if earlier == nil && err == nil {
			earlier, err = j.earlierOutcome(leastKey, ids.outcome, body)
		}
		switch {
		case err != nil:
			return 0, nil, err
		case earlier != nil:
			return earlier.Version, earlier.Refusal, nil
		case singleUse && head > hlc.Timestamp(first.IfVersion) && (first.IfVersion != 0 || createsOnly(first)):
			if commit, err := j.madeBy(first, digest.ID); commit != 0 || err != nil {
				return commit, nil, err
			}
		}
	}
	commit, rejection, err := j.decideAll(t, all, shard, digest)
	switch {
	case err != nil, lacksRole(rejection):
	case singleUse && all.outdated && rejection.GetCode() == recantpb.Code_CODE_VERSION_MISMATCH:
	case singleUse && commit != 0 && (first.IfVersion != 0 || head == 0 && createsOnly(first)):
	default:
		err = j.outcomes.Add(leastKey, ids.outcome, Outcome{Version: commit, Refusal: rejection, Body: digest.Body})
	}
	return commit, rejection, err
}

// outcomeAcross is earlierOutcome for an attempt from before the keys were in one partition, where that has left another row.
// It is kept with the anchor, and has no digest if the idempotency key is single-use.
func (j *judge) outcomeAcross(t *recantpb.TransactRequest, leastKey string, request uint64, body txnBody) (*Outcome, error) {
	anchor := t.Writes[anchorOf(t.Writes)].Key
	if body.sum != 0 && recantpb.IsSingleUse(t.IdempotencyKey) {
		if earlier, err := j.outcomes.Find(anchor, request); earlier == nil || earlier.Body == 0 {
			return earlier, err
		}
	}
	if anchor == leastKey {
		return nil, nil
	}
	return j.earlierOutcome(anchor, request, body)
}

// versionsOf returns those of a transaction's writes. They follow each other, but across groups the anchor's comes first.
func (j *judge) versionsOf(writes []*recantpb.Write, commit hlc.Timestamp, isRepeat bool) ([]uint64, error) {
	versions := make([]uint64, len(writes))
	for i, version := 0, commit; i < len(writes); i, version = i+1, (version + 1).Lettered() {
		versions[i] = uint64(version)
	}
	for i := 0; isRepeat && i < len(writes); i++ {
		version, err := j.writer.RecentNext(writes[i].Key, commit-1)
		if err != nil {
			return nil, err
		}
		versions[i] = cmp.Or(uint64(version), versions[i])
	}
	return versions, nil
}

// earlierOutcome returns what an earlier attempt got, or a refusal if that was another transaction, or nil if there was none.
func (j *judge) earlierOutcome(key string, request uint64, body txnBody) (*Outcome, error) {
	earlier, err := j.outcomes.Find(key, request)
	if earlier != nil && earlier.Body != body.sum && (body.trimmed == 0 || earlier.Body != body.trimmed) {
		earlier = &Outcome{Refusal: recantpb.Invalidf("this idempotency key was already used for a different request about %q; %s", key, askAgain)}
	}
	return earlier, err
}

// madeBy returns the version after the one that a write expects, if a certain request made it.
func (j *judge) madeBy(write *recantpb.Write, request uint64) (hlc.Timestamp, error) {
	version, err := j.writer.RecentNext(write.Key, hlc.Timestamp(write.IfVersion))
	if err != nil || version == 0 {
		return 0, err
	}
	if next, err := j.writer.Change(version); err != nil || next.Request.ID != request {
		return 0, err
	}
	return version, nil
}

// txnBody hashes what a transaction asks for. As for a write, that leaves out the reason, and the order of the reads.
type txnBody struct {
	sum uint32
	// trimmed is set if its absences have been widened. It is the sum that the same request had before format 6, which went by those that came first.
	trimmed uint32
}

func bodyOfTransaction(t *recantpb.TransactRequest, widens bool) txnBody {
	if !widens || len(t.Writes) == 0 || !slices.ContainsFunc(t.Writes[0].Scans, readset.IsWidened) {
		return txnBody{sum: sumOfTransaction(t, t.Reads, true)}
	}
	return txnBody{sumOfTransaction(t, slices.DeleteFunc(slices.Clone(t.Reads), readset.IsAbsence), false), sumOfTransaction(t, t.Reads, false)}
}

func sumOfTransaction(t *recantpb.TransactRequest, reads []*recantpb.Ref, withWidened bool) uint32 {
	var d xxhash.Digest
	d.Reset()
	for _, write := range t.Writes {
		hashText(&d, write.Key)
		hashText(&d, write.Run)
		hashNumbers(&d, uint64(bodyOf(write, digestOf(write, 1))), sumOfRefs(write.Reads))
		for _, scan := range write.Scans { // the service has sorted and joined those
			if readset.IsWidened(scan) && !withWidened {
				continue
			}
			hashText(&d, scan.Prefix)
			hashText(&d, scan.After)
			hashText(&d, scan.Through)
			hashNumbers(&d, scan.AsOf)
			if scan.Field != "" {
				hashText(&d, readset.OfScan(scan))
			}
		}
	}
	hashNumbers(&d, sumOfRefs(t.Checks), sumOfRefs(reads))
	return uint32(d.Sum64())
}

func sumOfRefs(refs []*recantpb.Ref) (sum uint64) {
	var d xxhash.Digest
	for _, ref := range refs {
		d.Reset()
		hashText(&d, ref.Key)
		hashNumbers(&d, ref.Version)
		sum += d.Sum64()
	}
	return sum
}
