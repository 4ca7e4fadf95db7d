package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
)

func TestAnEditThatFailsAfterASaveListsIt(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	mustPut(t, c, "billing/1", "0")
	errOwn := errors.New("the function's own")
	for name, rest := range map[string]func(*client.Editor) error{
		"a lost race": func(e *client.Editor) error {
			mustPut(t, c, "billing/1", "5")
			_, err := e.Put("billing/1", []byte("1"))
			return err
		},
		"a refusal": func(e *client.Editor) error {
			_, err := e.Put("billing/1", []byte("{"))
			return err
		},
		"its own error": func(*client.Editor) error { return errOwn },
	} {
		var saved []client.Ref
		var cause error
		err := c.Edit(t.Context(), func(e *client.Editor) error {
			_, err := e.GetMany([]string{"policy/1", "billing/1"})
			wantCode(t, err, 0)
			version, err := e.Put("policy/1", []byte("1"))
			wantCode(t, err, 0)
			saved, cause = append(saved, client.Ref{Key: "policy/1", Version: version}), rest(e)
			return cause
		})
		wantCode(t, err, client.CodePartlyApplied)
		partly, _ := errors.AsType[*client.PartlyApplied](err)
		if len(saved) != 1 || !slices.Equal(partly.Saves, saved) || !errors.Is(err, cause) {
			t.Errorf("%s: saved %v, and the error lists %v: %v", name, saved, partly.Saves, err)
		}
		if text := err.Error(); !strings.HasPrefix(text, "partly_applied: ") || !strings.Contains(text, "policy/1") || strings.Contains(text, "read it again") {
			t.Errorf("%s: %s", name, text)
		}
	}
}

func TestAnEditWithAnUnknownSaveNeverSaysNotApplied(t *testing.T) {
	f := startFake(t)
	config := f.config()
	config.RetryFor = -1
	c := dial(t, config)
	f.script(step{code: client.CodeOutcomeUnknown})
	err := c.Edit(t.Context(), func(e *client.Editor) error {
		_, _ = e.Put("a", []byte("1"))
		_, err := e.Patch("unread", []byte("1"))
		return err
	})
	wantCode(t, err, client.CodeOutcomeUnknown)
}
