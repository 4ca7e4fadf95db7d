package shelf

import (
	"fmt"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harbor-mutual/recant/recantpb"
)

// renewal is a credentials.Provider that outlasts a failure of its source, which the library would pass on at once.
// The library calls it under a lock.
type renewal struct {
	fetch func(*credentials.CredContext) (credentials.Value, error)
	// keys with no Expiration last for good.
	keys credentials.Value
	due  time.Time
}

// askingTime bounds the attempts for one request, if it has no keys to go on with.
const askingTime = 5 * time.Second

func (r *renewal) IsExpired() bool { return !r.keys.Expiration.IsZero() && !time.Now().Before(r.due) }

func (r *renewal) Retrieve() (credentials.Value, error) { return r.RetrieveWithCredContext(nil) }

// RetrieveWithCredContext asks again when four fifths of the keys' life has passed. After a failure, it is a tenth of what is left.
func (r *renewal) RetrieveWithCredContext(from *credentials.CredContext) (credentials.Value, error) {
	for attempt, began := 1, time.Now(); ; attempt++ {
		keys, err := r.fetch(from)
		if err == nil {
			keys.SignerType = credentials.SignatureV4
			r.keys, r.due = keys, time.Now().Add(time.Until(keys.Expiration)/5*4)
			return keys, nil
		}
		if left := time.Until(r.keys.Expiration); left > stallLimit {
			r.due = time.Now().Add(left / 10)
			return r.keys, nil
		}
		if attempt == attempts || time.Since(began) > askingTime || recantpb.CodeOf(err) == recantpb.Code_CODE_INVALID {
			return credentials.Value{}, fmt.Errorf("getting its keys: %w", err)
		}
		time.Sleep(retryPause << attempt)
	}
}
