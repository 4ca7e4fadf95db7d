package auth

import (
	"bytes"
	"encoding/base64"
	"testing"
	"time"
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
