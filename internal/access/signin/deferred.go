package signin

import (
	"context"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// A record that a recovery could not read cannot be written either, and yet the operator needs a token. So the key for
// that is added to the leader's copy, from which the nodes learn it. The record gets it when it is mended.

// amendDeferred has the leader and this node go by p in the place of a version. It reports false if the record is not deferred.
func (f *Follower) amendDeferred(ctx context.Context, p *auth.Policy, replaces hlc.Timestamp) (deferred bool, _ error) {
	value, err := p.Encode(f.signer)
	if err != nil {
		return false, err
	}
	adopted, err := f.amend.CallFor(ctx, auth.PolicyKey, &recantpb.Record{Version: uint64(replaces), Value: value})
	if err != nil || adopted.Version == 0 {
		return false, err
	}
	return true, f.copy.adopt(hlc.Timestamp(adopted.Version), value)
}

func (f *Follower) handleAmend(ctx context.Context, r *replica.Replica, next *recantpb.Record) (*recantpb.Record, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	if deferred, err := term.IsDeferred(r.Store(), auth.PolicyKey); err != nil || !deferred {
		return &recantpb.Record{}, err
	}
	if stored, err := r.Store().VersionAt(auth.PolicyKey, hlc.Max); err != nil || uint64(stored) >= next.Version { // it has just been mended
		return &recantpb.Record{}, err
	}
	f.amending.Lock()
	defer f.amending.Unlock()
	if own, _ := f.signer.Adopted(); uint64(own) > next.Version {
		return nil, recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "the sign-in policy has changed")
	}
	return &recantpb.Record{Version: next.Version + 1}, f.copy.adopt(hlc.Timestamp(next.Version+1), next.Value)
}
