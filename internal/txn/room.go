package txn

const (
	// MaxHeldBytes bounds what one call has begun and not ended.
	MaxHeldBytes = 60 << 20
	// A transaction that has begun has a goroutine, and each member is in its request, its steps and its result.
	heldPerTransaction, heldPerMember = 12 << 10, 768
	// bytesPerMember of a transaction's work count as one member of those that may be under way.
	bytesPerMember = 4 << 10
)

// HeldBytes returns the memory that a transaction takes from its start to its end, given the size of its members and reads.
func HeldBytes(members, bytes int) int { return heldPerTransaction + members*heldPerMember + bytes }

// bytes returns the size of the members and reads.
func (t *Transaction) bytes() (size int) {
	for _, m := range t.Members {
		size += len(m.Key) + len(m.Body)
	}
	for _, read := range t.Reads {
		size += len(read.Key)
	}
	return size
}

func (t *Transaction) held() int64 {
	return int64(min(HeldBytes(len(t.Members), t.bytes()), MaxHeldBytes))
}

// bulkWeight returns what an attempt takes of the room for its kind's bulk transactions.
func (r *run) bulkWeight() int64 {
	return int64(min(max(len(r.Members), max(r.Work, r.bytes())/bytesPerMember), r.bulkRoom))
}
