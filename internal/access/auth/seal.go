package auth

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"slices"
)

// Sealer has the keys that open sealed text. The first seals.
type Sealer []sealingKey

// Sealer returns the one for receipts and most cursors. Those open the past to readers, so its key goes with the authority.
func (s *Signer) Sealer() Sealer {
	if s.renewed == nil {
		return s.lasting
	}
	return s.renewed
}

// LastingSealer returns the one whose key only a restore replaces. It is for auditors' cursors, which do not expire, and open nothing new to them.
func (s *Signer) LastingSealer() Sealer { return s.lasting }

// SealWith gives Sealer its seeds. Call it before use.
func (s *Signer) SealWith(seeds [][]byte) {
	for _, seed := range seeds {
		s.renewed = append(s.renewed, newSealingKey(seed, s.clusterID))
	}
}

// Seal is its Sealer's.
func (s *Signer) Seal(text string) string { return s.Sealer().Seal(text) }

// Open is its Sealer's.
func (s *Signer) Open(sealed string) (string, bool) { return s.Sealer().Open(sealed) }

// Seal returns text in a form that callers can hold and send back, but neither read nor alter.
// Any node of the cluster opens it. The construction is SIV, from HMAC-SHA-256 and AES-CTR, so equal
// texts seal alike and a repeated request gets the same reply.
func (s Sealer) Seal(text string) string {
	tag := s[0].tag([]byte(text))
	return base64.RawURLEncoding.EncodeToString(append(tag, s[0].crypt(tag, []byte(text))...))
}

// Open returns the text that was sealed, and whether this cluster sealed it.
func (s Sealer) Open(sealed string) (string, bool) {
	data, err := base64.RawURLEncoding.Strict().DecodeString(sealed)
	if err != nil || len(data) < aes.BlockSize {
		return "", false
	}
	tag := data[:aes.BlockSize]
	for _, key := range s {
		if text := key.crypt(tag, slices.Clone(data[aes.BlockSize:])); hmac.Equal(tag, key.tag(text)) {
			return string(text), true
		}
	}
	return "", false
}

type sealingKey struct {
	tagKey []byte
	block  cipher.Block
}

func newSealingKey(seed []byte, clusterID string) sealingKey {
	block, err := aes.NewCipher(mac(seed, []byte("seal cipher "+clusterID)))
	if err != nil {
		panic(err) // a derived key has 32 bytes
	}
	return sealingKey{mac(seed, []byte("seal tag "+clusterID)), block}
}

func (k sealingKey) tag(text []byte) []byte { return mac(k.tagKey, text)[:aes.BlockSize:aes.BlockSize] }

// crypt encrypts or decrypts text in place.
func (k sealingKey) crypt(iv, text []byte) []byte {
	cipher.NewCTR(k.block, iv).XORKeyStream(text, text)
	return text
}

func mac(key, text []byte) []byte {
	h := hmac.New(sha256.New, key)
	h.Write(text)
	return h.Sum(nil)
}
