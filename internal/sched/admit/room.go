package admit

import (
	"context"

	"github.com/harbor-mutual/recant/recantpb"
)

// A read's room is how many bytes of rows it may hold. It starts as a guess at the reply, which counts
// in the caller's share. A nil ticket is for the node's own reads, and has all the room that it asks for.

// GuessedRowBytes is the room that a request starts with for each key or row.
const GuessedRowBytes = 4 << 10

// GuessReply returns the likely size of the reply to a request for keys or for a page.
func GuessReply(req any) int64 {
	if page, ok := req.(interface{ GetLimit() uint32 }); ok {
		return min(max(int64(page.GetLimit()), recantpb.DefaultPageRows)*GuessedRowBytes, recantpb.MaxPageBytes)
	}
	if read, ok := req.(interface{ GetKeys() []string }); ok {
		return min(int64(len(read.GetKeys()))*GuessedRowBytes, recantpb.MaxBatchBytes)
	}
	return 0
}

// rollbackBytes is for the largest selector, as a call about a rollback loads it and then sends it on.
const rollbackBytes = 2 * recantpb.MaxValueBytes

func namesRollback(req any) bool {
	_, named := req.(interface{ GetId() string })
	_, token := req.(*recantpb.RevokeRequest)
	return named && !token
}

// HoldCall counts a decoded request of size bytes, and a guess at its reply.
func (t *Ticket) HoldCall(size int64, req any) error {
	if t.requestBytes = size; namesRollback(req) {
		t.requestBytes += rollbackBytes
	}
	return t.HoldRows(GuessReply(req))
}

// HoldMore counts size bytes that are made from the request and last as long, or fails at once with the code "overloaded".
func (t *Ticket) HoldMore(size int64) error {
	if t == nil {
		return nil
	}
	size = max(min(size, limits().shares.caller*3/4-t.requestBytes), 0) // or the largest requests could never be admitted
	err := t.Hold(t.requestBytes + size + t.rowBytes)
	if err == nil {
		t.requestBytes += size
	}
	return err
}

// HoldRows counts size bytes of rows beside the request, or fails at once with the code "overloaded".
func (t *Ticket) HoldRows(size int64) error {
	if t == nil {
		return nil
	}
	err := t.Hold(t.requestBytes + size)
	if err == nil {
		t.rowBytes = max(t.rowBytes, size)
	}
	return err
}

// Room returns the read's room, raised to want bytes if memory is to spare. It is at least freeBytes.
func (t *Ticket) Room(want int) int {
	if t == nil {
		return want
	}
	room := max(t.rowBytes, freeBytes)
	if int64(want) > room {
		t.reserved.Try(int64(want))
	}
	return int(max(room, t.reserved.Bytes()))
}

// Reserve waits for room for the most that a read can need. The read holds inHand bytes meanwhile.
func (t *Ticket) Reserve(ctx context.Context, inHand, most int) error {
	if t == nil {
		return nil
	}
	t.keepRows(int64(inHand)) // or those who wait would fill their caller's share with guesses
	if err := t.reserved.Wait(ctx, int64(most)); err != nil {
		return err
	}
	return t.HoldRows(int64(most))
}

// WhileWaiting holds only inHand bytes of rows during a wait, or those who wait would fill their caller's share with guesses.
func (t *Ticket) WhileWaiting(inHand int, wait func() error) error {
	if t == nil {
		return wait()
	}
	held := t.rowBytes
	t.EndRead()
	t.keepRows(int64(inHand))
	if err := wait(); err != nil {
		return err
	}
	return t.HoldRows(held)
}

// HoldReply counts a reply of rows at its true size. Only reads have such replies, so one that does
// not fit can be dropped, before encoding multiplies it.
func (t *Ticket) HoldReply(reply any) error {
	switch reply.(type) {
	case *recantpb.Record, *recantpb.ExportPage, interface{ GetRecords() []*recantpb.Record }, interface{ GetChanges() []*recantpb.Change }:
		size := int64(reply.(interface{ SizeVT() int }).SizeVT())
		t.keepRows(size)
		return t.HoldRows(size)
	}
	return nil
}

// EndRead gives back the room that was reserved. Call it before waiting for the client, who could
// otherwise hold up other callers' reads. The reply goes on counting in its caller's share.
func (t *Ticket) EndRead() {
	if t != nil {
		t.reserved.Release()
	}
}

// keepRows lowers what is held for rows to size bytes.
func (t *Ticket) keepRows(size int64) {
	t.rowBytes = min(t.rowBytes, size)
	excess := holding{bytes: t.held.bytes - max(t.requestBytes+size-freeBytes, 0)}
	if excess.bytes <= 0 {
		return
	}
	s := t.shares
	s.mu.Lock()
	defer s.mu.Unlock()
	s.callers[t.caller], s.total, t.held = s.callers[t.caller].plus(-1, excess), s.total.plus(-1, excess), t.held.plus(-1, excess)
}
