package replica

import (
	"sync"

	"github.com/harbor-mutual/recant/internal/base/wait"
)

// mailbox is a queue with many senders and one receiver, who takes all that has gathered at once.
type mailbox[T any] struct {
	ready chan struct{}
	mu    *sync.Mutex
	items []T
}

func newMailbox[T any]() mailbox[T] {
	return mailbox[T]{ready: make(chan struct{}, 1), mu: new(sync.Mutex)}
}

func (m *mailbox[T]) put(item T) {
	m.leave(item)
	m.ring()
}

// leave is put, but does not wake the receiver.
func (m *mailbox[T]) leave(item T) {
	m.mu.Lock()
	m.items = append(m.items, item)
	m.mu.Unlock()
}

func (m *mailbox[T]) ring() { wait.Nudge(m.ready) }

// take swaps the queue for the slice that it returned last time.
func (m *mailbox[T]) take(last []T) []T {
	clear(last)
	m.mu.Lock()
	defer m.mu.Unlock()
	items := m.items
	m.items = last[:0]
	return items
}

// signal wakes everyone who waits for the next event.
type signal struct {
	mu   sync.Mutex
	next chan struct{}
}

func (s *signal) wait() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

func (s *signal) fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}
