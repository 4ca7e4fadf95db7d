package sim

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// scenario is a cluster that a test steers by hand. It remembers every acknowledged write.
type scenario struct {
	*world
	mu    sync.Mutex
	keys  int
	acked []*recantpb.Ref
}

// runScenario runs test, which must leave no fault behind. The cluster must then become whole, take a
// write, and serve every acknowledged write from every node.
func runScenario(t *testing.T, sh shape, test func(s *scenario)) {
	simulate(t, sh, func(w *world) {
		s := &scenario{world: w}
		s.write(w.machines[0], 3)
		test(s)
		s.awaitHealth()
		s.write(w.machines[0], 1)
		for _, m := range s.machines {
			s.requireAcked(m)
		}
	})
}

func valueOf(key string) []byte { return fmt.Appendf(nil, `{"key":%q,"premium":1200}`, key) }

// tryWrite makes one attempt to create a new record.
func (s *scenario) tryWrite(via *machine) (key string, err error) {
	s.mu.Lock()
	s.keys++
	key = fmt.Sprint("policy/", s.keys)
	s.mu.Unlock()
	reply, err := call(via, recantpb.RecantClient.Write,
		&recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PUT, Key: key, Value: valueOf(key)}}})
	if err != nil {
		return key, err
	}
	if err := reply.Results[0].Error; err != nil {
		return key, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.acked = append(s.acked, &recantpb.Ref{Key: key, Version: reply.Results[0].Version})
	return key, nil
}

func (s *scenario) write(via *machine, count int) {
	s.t.Helper()
	for range count {
		if _, err := s.tryWrite(via); err != nil {
			s.t.Fatalf("a write through %s failed: %v", via, err)
		}
	}
}

func get(via *machine, key string) (*recantpb.Record, error) {
	reply, err := call(via, recantpb.RecantClient.Get, &recantpb.GetRequest{Keys: []string{key}})
	if err != nil {
		return nil, err
	}
	if err := reply.Records[0].Error; err != nil {
		return nil, err
	}
	return reply.Records[0], nil
}

// requireAcked reads every acknowledged write in one snapshot, which the node's own replica serves if it can.
func (s *scenario) requireAcked(via *machine) {
	s.t.Helper()
	req := &recantpb.ReadRequest{}
	for _, ref := range s.acked {
		req.Keys = append(req.Keys, ref.Key)
	}
	reply, err := call(via, recantpb.RecantClient.Read, req)
	if err != nil {
		s.t.Fatalf("reading through %s: %v", via, err)
	}
	for i, ref := range s.acked {
		if got := reply.Records[i]; got.Version != ref.Version || string(got.Value) != string(valueOf(ref.Key)) {
			s.t.Fatalf("%v was acknowledged, and %s returns %v", ref, via, got)
		}
	}
}

// requireNoService checks that some machines elect nobody in many election timeouts, and refuse reads and writes.
func (s *scenario) requireNoService(side ...*machine) {
	s.t.Helper()
	time.Sleep(10 * time.Second)
	s.requireNoStaleHedge(side...)
	for _, m := range side {
		if leader := m.leader(); leader != nil {
			s.t.Fatalf("%s has become the leader", leader)
		}
		if record, err := get(m, "policy/1"); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			s.t.Fatalf("a read through %s should be unavailable, and gave %v, %v", m, record, err)
		}
		if _, err := s.tryWrite(m); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			s.t.Fatalf("a write through %s should be unavailable, and gave %v", m, err)
		}
	}
}
