package signin

import (
	"cmp"
	"encoding/json"

	"github.com/harbor-mutual/recant/internal/access/auth"
)

// Whole reports whether the cluster has confirmed this node's copy since it started.
func (f *Follower) Whole() bool { return f.copy.whole.Load() }

// JudgeByNewest returns what a token that the signer has accepted may do under the newest of some results of Copy.
func JudgeByNewest(signer *auth.Signer, copies []json.RawMessage, token string) (claims *auth.Claims, void, err error) {
	var newest sharedCopy
	for _, text := range copies {
		var c sharedCopy
		if err := json.Unmarshal(text, &c); err != nil {
			return nil, nil, err
		}
		if c.Stored != nil && c.Stored.Version > c.Version {
			c.Version, c.Value = c.Stored.Version, c.Stored.Value
		}
		if cmp.Or(cmp.Compare(c.Epoch, newest.Epoch), cmp.Compare(c.Version, newest.Version)) > 0 {
			newest = c
		}
	}
	return signer.VerifyUnder(newest.Value, token)
}
