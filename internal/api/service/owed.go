package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// File is something small that a node keeps between runs.
type File interface {
	// Read fails with fs.ErrNotExist if nothing has been saved.
	Read() ([]byte, error)
	Replace(text []byte) error
}

// debt is the record of an operation that went ahead while its shard was down.
type debt struct {
	Subject string `json:"subject"`
	// Write is a recantpb.Write, whose idempotency key makes it one with the call's own attempts.
	Write []byte `json:"write"`

	request string
}

// owed has the records that this node has yet to put in history. They outlast a restart.
type owed struct {
	mu    sync.Mutex
	debts []debt
}

// owe must come before the act that w records. A disk that cannot take the note does not stop an operator from mending the cluster.
func (s *Service) owe(c Caller, w *recantpb.Write) {
	late := &recantpb.Write{Op: w.Op, Key: w.Key, Value: w.Value, Actor: w.Actor, Overwrite: w.Overwrite, IdempotencyKey: w.IdempotencyKey}
	if late.Reason = fmt.Sprintf("%s (asked at %s)", w.Reason, s.deps.Signer.Now().UTC().Format(time.RFC3339)); checkReason(late.Reason) != nil {
		late.Reason = w.Reason
	}
	encoded, _ := late.MarshalVT() // it cannot fail
	s.changeDebts(func(debts []debt) []debt {
		return append(without(debts, string(w.IdempotencyKey)), debt{c.claims.Subject, encoded, string(w.IdempotencyKey)})
	})
}

// settle drops the debt of a write, if there is one.
func (s *Service) settle(w *recantpb.Write) {
	s.changeDebts(func(debts []debt) []debt { return without(debts, string(w.IdempotencyKey)) })
}

func without(debts []debt, request string) []debt {
	return slices.DeleteFunc(slices.Clone(debts), func(d debt) bool { return d.request == request })
}

func (s *Service) changeDebts(change func([]debt) []debt) {
	s.owed.mu.Lock()
	defer s.owed.mu.Unlock()
	before := len(s.owed.debts)
	if s.owed.debts = change(s.owed.debts); len(s.owed.debts) != before && s.deps.Owed != nil {
		if text, err := json.Marshal(s.owed.debts); err == nil {
			_ = s.deps.Owed.Replace(text) // the debt is still paid if the node keeps running
		}
	}
}

func (d debt) write() (*recantpb.Write, error) {
	w := new(recantpb.Write)
	return w, strict.Unmarshal(d.Write, w)
}

// LoadDebts reads the records that an earlier run left owing. Call it before any request.
func (s *Service) LoadDebts() error {
	text, err := s.deps.Owed.Read()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var debts []debt
	if err := cmp.Or(err, json.Unmarshal(text, &debts)); err != nil {
		return err
	}
	for i, d := range debts {
		w, err := d.write()
		if err != nil {
			return err
		}
		debts[i].request = string(w.IdempotencyKey)
	}
	s.owed.debts = debts
	return nil
}

// PayDebts records what is owed as soon as the shards allow, until ctx ends.
func (s *Service) PayDebts(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		s.owed.mu.Lock()
		debts := s.owed.debts
		s.owed.mu.Unlock()
		for _, d := range debts {
			w, _ := d.write() // it has been decoded or encoded before
			attempt, cancel := context.WithTimeout(ctx, recordBeforeFor)
			failure := s.deps.Records.Write(attempt, records.Author{Subject: d.Subject}, []*recantpb.Write{w})[0].Error
			if cancel(); failure == nil || !isTransient(failure) {
				s.settle(w)
			}
		}
	}
}
