package recantpb

import "iter"

// Limits on a transaction. MaxTransactionBytes counts its values before and after, and each change's names and
// declared reads, so that all its changes fit one page.
const (
	MaxTransactionWrites = 128
	MaxTransactionChecks = 1000
	MaxTransactionBytes  = 3 << 20
)

// Keys yields those of the writes, and then those of the checks.
func (t *TransactRequest) Keys() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, write := range t.Writes {
			if !yield(write.GetKey()) {
				return
			}
		}
		for _, check := range t.Checks {
			if !yield(check.GetKey()) {
				return
			}
		}
	}
}

// LeastKey returns the key by which a transaction is routed and remembered.
func (t *TransactRequest) LeastKey() (least string) {
	for key := range t.Keys() {
		if least == "" || key < least {
			least = key
		}
	}
	return least
}

// Items returns how many writes and checks it has.
func (t *TransactRequest) Items() int { return len(t.Writes) + len(t.Checks) }

// Items returns how many writes and checks they have together.
func (b *TransactBatch) Items() (n int) {
	for _, t := range b.GetTransactions() {
		n += t.Items()
	}
	return n
}

// ForKey returns a copy of a refusal that names the part of a transaction which met it.
func (e *Error) ForKey(key string) *Error {
	return &Error{Code: e.Code, Message: e.Message, RetryAfterMs: e.RetryAfterMs, Version: e.Version, Key: key, Guard: e.Guard, Breach: e.Breach, RequestId: e.RequestId}
}
