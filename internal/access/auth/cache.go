package auth

import (
	"strings"
	"sync"
)

// maxCacheBytes bounds the text of the cached tokens: about 100,000 of the usual 330 bytes.
const maxCacheBytes = 32 << 20

// cache remembers tokens whose signature was good, since checking one costs more than serving a
// read. Nobody without a signing key can add to it. When full it drops tokens at random.
type cache struct {
	mu     sync.RWMutex
	claims map[string]*Claims
	bytes  int
}

func (c *cache) get(token string) *Claims {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.claims[token]
}

func (c *cache) put(token string, claims *Claims) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.claims[token] != nil {
		c.claims[strings.Clone(token)] = claims
		return
	}
	c.bytes += len(token)
	for old := range c.claims {
		if c.bytes <= maxCacheBytes {
			break
		}
		delete(c.claims, old)
		c.bytes -= len(old)
	}
	c.claims[strings.Clone(token)] = claims
}
