package trace

import (
	"hash/maphash"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// transcript lets a search outlast its groups' leaders. A group that has lost the step is opened, and sent all the
// step's requests again, while the others wait.
//
// Invariant: such a group rejoins only if it has told the driver all that it did the first time, and nothing else.
// The step is then one that its new leader could have taken from the start.
type transcript struct {
	// open returns a request that opens a part, as a step of its own.
	open func() *pb.StepRequest
	// requests are those that every group has answered, and heard has a digest of each group's answers.
	requests []*pb.StepRequest
	heard    map[cluster.GroupID]uint64
	// room is the bytes left for requests. Once it is negative none are kept, and no group can rejoin.
	room int64
	// replays are of the groups that have lost the step since the last of requests.
	replays map[cluster.GroupID]*replay
}

// replay is one group's way through a transcript.
type replay struct {
	left     []*pb.StepRequest
	heard    uint64
	attempts int
}

const (
	// A group that has begun maxReplays without getting a round further has leaders that do not last for one.
	maxReplays = 3
	// requestBytes is what a request takes beside its contents.
	requestBytes = 320
)

var digestSeed = maphash.MakeSeed()

func newTranscript(open func() *pb.StepRequest, room int64) *transcript {
	return &transcript{open: open, room: room, heard: map[cluster.GroupID]uint64{}, replays: map[cluster.GroupID]*replay{}}
}

// digest adds what other groups may learn from a reply to the digest of those before it.
func digest(before uint64, reply *pb.StepResponse) uint64 {
	news, _ := (&pb.StepResponse{Tainted: reply.GetTainted(), Scans: reply.GetScans(), Verdicts: reply.GetVerdicts()}).MarshalVT() // it cannot fail
	return maphash.Comparable(digestSeed, [2]uint64{before, maphash.Bytes(digestSeed, news)})
}

// add notes a request that every group has answered. The nil transcript keeps nothing.
func (t *transcript) add(req *pb.StepRequest, replies Replies) {
	if t == nil {
		return
	}
	clear(t.replays)
	if t.room -= int64(req.SizeVT() + requestBytes); t.room < 0 {
		t.requests = nil
		return
	}
	t.requests = append(t.requests, req)
	for g, reply := range replies {
		t.heard[g] = digest(t.heard[g], reply)
	}
}

// rewind is for a group that has lost the step. It returns ErrLost if that ends the step.
func (t *transcript) rewind(g cluster.GroupID) error {
	if t == nil || t.room < 0 {
		return ErrLost
	}
	r := &replay{left: append([]*pb.StepRequest{t.open()}, t.requests...), attempts: 1}
	if last := t.replays[g]; last != nil {
		r.attempts += last.attempts
	}
	if t.replays[g] = r; r.attempts > maxReplays {
		return ErrLost
	}
	return nil
}

// owed returns the request that a group must answer next, or nil if it is not behind the others.
func (t *transcript) owed(g cluster.GroupID) *pb.StepRequest {
	if t == nil || t.replays[g] == nil || len(t.replays[g].left) == 0 {
		return nil
	}
	return t.replays[g].left[0]
}

// answer takes a group's reply to what it owed. It returns ErrLost if the group cannot rejoin.
func (t *transcript) answer(g cluster.GroupID, reply *pb.StepResponse) error {
	r := t.replays[g]
	if r.left[0].GetDo() != pb.StepRequest_OPEN {
		r.heard = digest(r.heard, reply)
	}
	if r.left = r.left[1:]; len(r.left) == 0 && r.heard != t.heard[g] {
		return ErrLost
	}
	return nil
}
