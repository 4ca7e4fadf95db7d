package service

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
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
	// Asked is about when, if other nodes may owe it too.
	Asked uint64 `json:"asked,omitzero"`

	request string
	// due is when its call has had time to record it, with the reason as it was given.
	due time.Time
}

const leftToCallFor = 5 * time.Second

// owed has the records that this node has yet to put in history. They outlast a restart.
type owed struct {
	mu    sync.Mutex
	debts []debt
}

// owe must come before the act that the writes record. Disks that cannot take the note do not stop an operator from mending the cluster.
// It fails if the act needs other nodes and none has taken a copy, as the act could then outlast its record.
func (s *Service) owe(ctx context.Context, c Caller, writes []*recantpb.Write, among []cluster.NodeID) error {
	if len(writes) == 0 {
		return nil
	}
	now, shared := s.deps.Signer.Now(), s.ShareDebts != nil
	var debts []debt
	for _, w := range writes {
		late := &recantpb.Write{Op: w.Op, Key: w.Key, Value: w.Value, Actor: w.Actor, Overwrite: w.Overwrite, IdempotencyKey: w.IdempotencyKey}
		if late.Reason = fmt.Sprintf("%s (asked at %s)", w.Reason, now.UTC().Format(time.RFC3339)); checkReason(late.Reason) != nil {
			late.Reason = w.Reason
		}
		d := debt{Subject: c.claims.Subject, request: string(w.IdempotencyKey)}
		d.Write, _ = late.MarshalVT() // it cannot fail
		if shared {
			d.Asked = uint64(max(hlc.FromTime(now), s.deps.Clock.Latest()))
		}
		debts = append(debts, d)
	}
	s.addDebts(debts)
	text, err := json.Marshal(debts)
	if err != nil || !shared {
		return err
	}
	return s.ShareDebts(ctx, text, among)
}

// TakeDebts takes on what another node's ShareDebts was given.
func (s *Service) TakeDebts(text []byte) error {
	debts, err := decodeDebts(text)
	s.addDebts(debts)
	return err
}

func (s *Service) addDebts(added []debt) {
	s.changeDebts(func(debts []debt) []debt {
		for _, d := range added {
			d.due = time.Now().Add(leftToCallFor)
			debts = append(without(debts, d.request), d)
		}
		return debts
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
	if err == nil {
		s.owed.debts, err = decodeDebts(text)
	}
	return err
}

func decodeDebts(text []byte) (debts []debt, _ error) {
	if err := json.Unmarshal(text, &debts); err != nil {
		return nil, err
	}
	for i, d := range debts {
		w, err := d.write()
		if err != nil {
			return nil, err
		}
		debts[i].request = string(w.IdempotencyKey)
	}
	return debts, nil
}

// PayDebts records what is owed as soon as the shards allow, until ctx ends.
func (s *Service) PayDebts(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		s.owed.mu.Lock()
		debts := s.owed.debts
		s.owed.mu.Unlock()
		for _, d := range debts {
			w, _ := d.write() // it has been decoded or encoded before
			if time.Now().After(d.due) && s.pay(ctx, d, w) {
				s.settle(w)
			}
		}
	}
}

// pay reports whether the debt is over.
func (s *Service) pay(ctx context.Context, d debt, w *recantpb.Write) bool {
	ctx, cancel := context.WithTimeout(ctx, recordAfterFor)
	defer cancel()
	by := records.Author{Subject: d.Subject}
	if d.Asked != 0 { // another node may have paid it, longer ago than idempotency keys are kept
		if _, err := s.systemRead(ctx, w.Key, 0); err != nil {
			return false
		}
		// If only the history cannot be read, a second record is better than none.
		since, err := s.deps.Audits.Page(ctx, by, &recantpb.AuditRequest{Keys: []string{w.Key}, From: d.Asked, Limit: recantpb.DefaultPageRows})
		if err == nil && slices.ContainsFunc(since.Changes, func(c *recantpb.Change) bool {
			return c.Actor == cmp.Or(w.Actor, d.Subject) && bytes.Equal(c.Value, w.Value) && strings.HasPrefix(w.Reason, c.Reason)
		}) {
			return true
		}
	}
	failure := s.deps.Records.Write(ctx, by, []*recantpb.Write{w})[0].Error
	return failure == nil || !isTransient(failure)
}
