package target

import (
	"crypto/sha256"
	"runtime"
	"sync"
	"weak"

	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// Shared is a rollback's targets, for those who keep them beyond one call. It must not be changed.
type Shared struct {
	*pb.Targets
	Set *Set
}

// shared has a weak.Pointer for each Shared that is in use, by the digest of its message.
var shared sync.Map

// Share returns the process's one copy of some targets. Every group that a node leads has a part in
// each rollback's trace, and a selector with its set may take two megabytes.
func Share(t *pb.Targets) *Shared {
	text, err := t.MarshalVT()
	if err != nil {
		return &Shared{t, SetOf(t)}
	}
	digest := sha256.Sum256(text)
	for {
		found, ok := shared.Load(digest)
		if !ok {
			s := &Shared{t, SetOf(t)}
			pointer := weak.Make(s)
			if found, ok = shared.LoadOrStore(digest, pointer); !ok {
				runtime.AddCleanup(s, func(digest [sha256.Size]byte) { shared.CompareAndDelete(digest, pointer) }, digest)
				return s
			}
		}
		if s := found.(weak.Pointer[Shared]).Value(); s != nil {
			return s
		}
		shared.CompareAndDelete(digest, found)
	}
}
