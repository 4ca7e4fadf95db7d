package store

import (
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/bloom"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// retryKeys is a filter that has every key of a group's Retries table. Each write that has lost a race looks
// for a row there, under the group's write lock, and the Go client's writes leave almost none.
// Where callers leave many, the filter fills up, and every look-up reads the DB.
type retryKeys struct{ filter bloom.Filter }

// fewRetryKeys take 2 KiB, and are read in under a millisecond as a group opens.
const fewRetryKeys = 1 << 10

// readRetryKeys leaves any error in the cursor.
func readRetryKeys(rows *kv.Cursor) retryKeys {
	keys, prefix, count := retryKeys{bloom.New(fewRetryKeys)}, Retries.prefix(), 0
	for ok := rows.Seek(prefix); ok && strings.HasPrefix(rows.Key, prefix) && count <= fewRetryKeys; ok = rows.Next() {
		keys.add(rows.Key)
		count++
	}
	if count > fewRetryKeys || rows.Err() != nil {
		return retryKeys{bloom.Full()}
	}
	return keys
}

func (k retryKeys) add(rowKey string) { k.filter.Add(xxhash.Sum64String(rowKey)) }

// rulesOut reports whether a row is of that table, and certainly absent.
func (k retryKeys) rulesOut(rowKey string) bool {
	return strings.HasPrefix(rowKey, Retries.prefix()) && !k.filter.MayHave(xxhash.Sum64String(rowKey))
}
