package signin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/system/repair"
	"github.com/harbor-mutual/recant/recantpb"
)

// A recovery's plan has the policy with which its epoch starts: the newest copy on any listed disk. Each node goes by that
// before it serves. If the record is older, the repair writes it again before anybody may change it.

// sharedCopy is a policy as a report or a plan has it.
type sharedCopy struct {
	Version hlc.Timestamp `json:"version"`
	Value   []byte        `json:"value,omitempty"`
	// Whole says that the node has forgotten no version that it ever saved.
	Whole bool   `json:"whole,omitempty"`
	Epoch uint64 `json:"epoch,omitempty"`
	// Stored is the record in the node's own replica, or at the end of its mirror's log. No poll may have fetched that yet, or the file may be lost.
	Stored *sharedCopy `json:"stored,omitempty"`
}

// Copy returns this node's policy, for its report. The clock is then past its version.
//
// A takeover applies more of a mirror's log only once the plan is made, and the plan's policy then replaces the record.
// So the report must have whatever that log can bring.
func (f *Follower) Copy() json.RawMessage {
	c := sharedCopy{Whole: f.copy.whole.Load(), Epoch: f.router.Layout().LastRecovery().Epoch}
	c.Version, c.Value = f.signer.Adopted()
	c.Stored = f.stored()
	if version, value := f.Mirrored(auth.PolicyKey); version != 0 {
		c.Stored = &sharedCopy{Version: version, Value: value}
		f.host.Clock.Observe(version)
	}
	f.host.Clock.Observe(c.Version)
	text, _ := json.Marshal(c) // it has nothing that cannot be encoded
	return text
}

// newestCopy returns the newest policy in some reports, and the nodes whose copies are whole. Beside a contradicted
// disk only records count: a copy may be of the history that is being dropped, although that had the same epoch.
func newestCopy(layout *cluster.Layout, reports []recovery.Report, contradicted bool) (newest sharedCopy, whole []cluster.NodeID, _ error) {
	for _, r := range reports {
		var c sharedCopy
		if err := json.Unmarshal(r.SignIn, &c); err != nil {
			return newest, nil, err
		}
		if c.Epoch != formerEpoch(layout) { // an empty disk may be listed whatever it once held
			continue
		}
		if c.Stored != nil && c.Stored.Version > newest.Version {
			newest = *c.Stored
		}
		if c.Version > newest.Version && !contradicted {
			newest = c
		}
		if c.Whole {
			whole = append(whole, r.Node)
		}
	}
	return newest, whole, nil
}

// Recovered returns the policy with which a plan's layout starts, given the listed nodes' reports. If a revocation may be in
// none of them, that voids every token, and notes the one that applies the plan.
// In a takeover the operator chooses instead, and in any shift the keepers become those of the region that is to serve.
func Recovered(signer *auth.Signer, plan *recovery.Plan, reports []recovery.Report, token string, choosesVoid bool) (start json.RawMessage, voids bool, err error) {
	layout, shifts := plan.Layout, plan.Order.Shift != ""
	contradicted := slices.ContainsFunc(reports, func(r recovery.Report) bool { return r.Contradicted })
	overruled := func(r recovery.Report) bool { return r.Epoch.PartedFrom(plan.From) } // its epoch may have the same number
	newest, whole, err := newestCopy(layout, slices.DeleteFunc(slices.Clone(reports), overruled), contradicted)
	if err != nil {
		return nil, false, err
	}
	p, err := signer.ParsePolicy(newest.Value)
	if err != nil {
		return nil, false, err
	}
	// The node that was called may be an empty one, which knows of no revocation. A history that is given up has operators of its own.
	givesUp := contradicted || layout.LastRecovery().Epoch > layout.EpochAfter(formerEpoch(layout))
	by, void, err := signer.VerifyRecovering(token)
	if last := p.Signing.Recoverer; void != nil && (last == nil || last.Replaced) {
		err = void
	}
	if err == nil && !givesUp {
		err = p.Refuses(by)
	}
	if err != nil {
		return nil, false, err
	}
	if voids = givesUp || choosesVoid || !shifts && mayLackChange(p, layout, whole); voids {
		if err := signer.VoidAll(p, token, by); err != nil {
			return nil, false, err
		}
	}
	if shifts {
		p.Signing.Keepers = auth.Keepers{Layout: layout.Version, Sets: [][]cluster.NodeID{chooseKeepers(layout.Serving())}}
	}
	if voids || shifts {
		newest.Version = layout.LastRecovery().At
		if newest.Value, err = p.Encode(signer); err != nil {
			return nil, false, err
		}
	}
	start, err = json.Marshal(sharedCopy{Version: newest.Version, Value: newest.Value})
	return start, voids, err
}

// Voids reports whether a plan has made every earlier token void. Its ID does not say, as a takeover's operator chooses that later.
func Voids(signer *auth.Signer, plan *recovery.Plan) bool {
	var start sharedCopy
	if json.Unmarshal(plan.SignIn, &start) != nil {
		return false
	}
	p, err := signer.ParsePolicy(start.Value)
	if err != nil {
		return false
	}
	by := p.Signing.Recoverer
	return by != nil && !by.Replaced && by.Subject == cmp.Or(plan.Order.Via, plan.Order.Actor)
}

// formerEpoch returns the number of the one whose data a plan's layout goes on from.
func formerEpoch(layout *cluster.Layout) uint64 {
	if n := len(layout.Recoveries); n > 1 {
		return layout.Recoveries[n-2].Epoch
	}
	return 0
}

// mayLackChange is false if the record's shard has lost nothing, or most of the keepers have forgotten nothing.
func mayLackChange(p *auth.Policy, layout *cluster.Layout, whole []cluster.NodeID) bool {
	sets, shard := setsOf(p.Signing.Keepers, layout), recantpb.ShardOf(auth.PolicyKey, layout.Shards)
	keepers := sets[len(sets)-1]
	return 2*len(cluster.Without(keepers, whole...)) >= len(keepers) &&
		slices.ContainsFunc(layout.GapsOf(layout.LastRecovery()), func(g cluster.Gap) bool { return g.HasShard(shard) })
}

// Restart has the node go by a plan's policy, unless it has a later one. That is on its disk when it returns.
func (f *Follower) Restart(start json.RawMessage) error {
	var c sharedCopy
	if err := json.Unmarshal(start, &c); err != nil {
		return err
	}
	return f.copy.restart(c.Version, c.Value)
}

// Repair is the repair.Step that writes the node's policy over the record, if that is older.
func (f *Follower) Repair(ctx context.Context, shards *repair.Shards) error {
	// A node that the plan does not list may lack its policy. It lists most holders of each group.
	holders, answers := shards.Layout.Wanted(shards.Layout.GroupOf(auth.PolicyKey)), 0
	for _, id := range holders {
		soon, cancel := context.WithTimeout(ctx, f.askLimit())
		if 2*answers <= len(holders) && !f.host.Peers.Silent(id) && f.askKeeper(soon, id) == nil {
			answers++
		}
		cancel()
	}
	if 2*answers <= len(holders) {
		return errors.New("most holders of the sign-in policy have yet to answer")
	}
	var stored hlc.Timestamp
	err := shards.Records(ctx, auth.PolicyKey, func(page []*recantpb.Record) error {
		stored = hlc.Timestamp(page[0].Version)
		return nil
	})
	if version, value := f.signer.Adopted(); err == nil && version > max(stored, unchecked+1) {
		const reason = "a recovery goes on from the newest copy"
		if shards.PassesOver(auth.PolicyKey) {
			_, err = shards.Supersede(ctx, auth.PolicyKey, version, json.RawMessage(value), reason)
		} else {
			_, err = shards.Put(ctx, auth.PolicyKey, stored, json.RawMessage(value), reason)
		}
	}
	return err
}

// Replace returns a new token for the one that applied a recovery and was made void by it, and otherwise "".
// Like a cluster's first it is not on record, so that a read-only cluster can issue it. Nor does it wait for the keepers, most of which may be gone.
func (f *Follower) Replace(ctx context.Context, token string) (string, error) {
	for {
		if err := f.await(ctx, time.Now(), 0, f.patient); err != nil {
			return "", err
		}
		version, value := f.signer.Adopted()
		p, err := f.signer.ParsePolicy(value)
		if err != nil || p.Signing.Recoverer == nil || f.signer.Recoverer(token) == nil {
			return "", err
		}
		p.Signing.Recoverer.Replaced = true
		key, err := p.NewKey()
		deferred := false
		if err == nil {
			deferred, err = f.amendDeferred(ctx, p, version)
		}
		if err == nil && !deferred {
			err = f.rewrite(ctx, p, uint64(version), "a recovery has voided every token, and its operator gets a new one")
		}
		if recantpb.CodeOf(err) == recantpb.Code_CODE_VERSION_MISMATCH {
			continue
		} else if err != nil {
			return "", err
		}
		f.signer.SignWith(key)
		successor, _, err := f.signer.Issue(p.Successor(f.signer.Now()))
		return successor, err
	}
}
