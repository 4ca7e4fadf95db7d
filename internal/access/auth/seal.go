package auth

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
)

// Seal returns text in a form that callers can hold and send back, but neither read nor alter.
// Any node of the cluster opens it. The construction is SIV, from HMAC-SHA-256 and AES-CTR, so equal
// texts seal alike and a repeated request gets the same reply.
func (s *Signer) Seal(text string) string {
	tag := s.sealTag([]byte(text))
	return base64.RawURLEncoding.EncodeToString(append(tag, s.crypt(tag, []byte(text))...))
}

// Open returns the text that was sealed, and whether this cluster sealed it.
func (s *Signer) Open(sealed string) (string, bool) {
	data, err := base64.RawURLEncoding.Strict().DecodeString(sealed)
	if err != nil || len(data) < aes.BlockSize {
		return "", false
	}
	tag := data[:aes.BlockSize]
	text := s.crypt(tag, data[aes.BlockSize:])
	if !hmac.Equal(tag, s.sealTag(text)) {
		return "", false
	}
	return string(text), true
}

func (s *Signer) sealTag(text []byte) []byte {
	return mac(s.sealing.tagKey, text)[:aes.BlockSize:aes.BlockSize]
}

// crypt encrypts or decrypts text in place.
func (s *Signer) crypt(iv, text []byte) []byte {
	cipher.NewCTR(s.sealing.block, iv).XORKeyStream(text, text)
	return text
}

type sealingKeys struct {
	tagKey []byte
	block  cipher.Block
}

func (s *Signer) deriveSealingKeys() sealingKeys {
	block, err := aes.NewCipher(s.deriveKey("seal cipher"))
	if err != nil {
		panic(err) // a derived key has 32 bytes
	}
	return sealingKeys{s.deriveKey("seal tag"), block}
}

func (s *Signer) deriveKey(purpose string) []byte {
	return mac(s.key.Seed(), []byte(purpose+" "+s.clusterID))
}

func mac(key, text []byte) []byte {
	h := hmac.New(sha256.New, key)
	h.Write(text)
	return h.Sum(nil)
}
