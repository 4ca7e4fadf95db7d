package cluster

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
)

// Facts has digests of what nodes must agree on, by the version of the layout that each is true of. Those under zero never change.
// Addresses are left out, as a node may have its own view of them, and a wrong one leads to no other node's certificate.
type Facts map[uint64]string

// Facts returns those of the identity, and of a later layout.
func (id *Identity) Facts(later *Layout) Facts {
	digest := func(facts ...any) string { return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendln(nil, facts...))) }
	facts := Facts{0: digest(id.Layout.ID, id.Layout.Shards, id.TokenKey.Public())}
	for _, l := range []*Layout{id.Layout, later} {
		var nodes []any
		for _, n := range l.Nodes {
			nodes = append(nodes, n.ID, n.Name)
		}
		facts[l.Version] = digest(l.Ranges, l.Groups, l.Control, l.ReplaceAfter, nodes)
	}
	return facts
}

// Contradict reports whether two nodes' facts cannot both be true.
func (f Facts) Contradict(other Facts) bool {
	for version, digest := range f {
		if theirs, ok := other[version]; ok && theirs != digest {
			return true
		}
	}
	return false
}

// CheckKeys fails unless each key fits its other half, and the certificate is this node's.
func (id *Identity) CheckKeys() error {
	if len(id.TokenKey) != ed25519.PrivateKeySize || !id.TokenKey.Equal(ed25519.NewKeyFromSeed(id.TokenKey.Seed())) {
		return errors.New("the halves of the key for tokens do not fit")
	}
	if _, err := tls.X509KeyPair([]byte(id.Authority), []byte(id.AuthorityKey)); err != nil {
		return fmt.Errorf("the cluster's authority: %w", err)
	}
	config, err := id.TLS()
	if err != nil {
		return err
	}
	if has, is := config.Certificates[0].Leaf.Subject.CommonName, id.Layout.Node(id.Self).Name; has != is {
		return fmt.Errorf("the certificate is node %s's, and not %s's", has, is)
	}
	return nil
}
