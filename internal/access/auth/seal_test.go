package auth

import (
	"bytes"
	"encoding/base64"
	"errors"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

func TestSealedTextIsHiddenAndCannotBeAltered(t *testing.T) {
	const text = "claim/secret"
	s := NewSigner(testKey(1), "c1", time.Now)
	sealed := s.Seal(text)
	if got, ok := NewSigner(testKey(1), "c1", time.Now).Open(sealed); !ok || got != text {
		t.Errorf("another node opened %q, %v", got, ok)
	}
	if _, ok := NewSigner(testKey(1), "c2", time.Now).Open(sealed); ok {
		t.Error("another cluster opened it")
	}
	data, err := base64.RawURLEncoding.DecodeString(sealed)
	if err != nil || bytes.Contains(data, []byte("secret")) {
		t.Fatalf("%q, %v", data, err)
	}
	for i := range data {
		altered := bytes.Clone(data)
		altered[i] ^= 1
		for _, bad := range [][]byte{altered, data[:i]} {
			if _, ok := s.Open(base64.RawURLEncoding.EncodeToString(bad)); ok {
				t.Errorf("opened after damage at byte %d", i)
			}
		}
	}
}

func TestANewAuthorityReplacesTheKeyForReceipts(t *testing.T) {
	ids, errIDs := cluster.NewIdentities(&cluster.Layout{Nodes: []cluster.Node{{Name: "n1", HTTP: "127.0.0.1:1", GRPC: "127.0.0.1:2"}}})
	next, errNext := cluster.NewAuthority("next")
	if err := errors.Join(errIDs, errNext); err != nil {
		t.Fatal(err)
	}
	id := ids[0]
	start := func() *Signer {
		s := NewSigner(id.TokenKey, "c1", time.Now)
		s.SealWith(id.SealingSeeds())
		return s
	}
	opens := func(a, b Sealer) bool { _, ok := a.Open(b.Seal("text")); return ok }
	agree := func(a, b *Signer) bool { return opens(a.Sealer(), b.Sealer()) && opens(b.Sealer(), a.Sealer()) }
	leaked := NewSigner(id.TokenKey, "c1", time.Now)
	last := start()
	for i, pass := range []func(cluster.Authority) error{id.Trust, id.Use, id.Forget} {
		if err := pass(next); err != nil || !agree(last, start()) {
			t.Fatalf("nodes differ during pass %d: %v", i+1, err)
		}
		last = start()
	}
	if opens(last.Sealer(), leaked.Sealer()) || !opens(last.LastingSealer(), leaked.LastingSealer()) {
		t.Error("the old key must open auditors' cursors, and nothing else")
	}
}
