package client_test

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

func TestABadCausalTokenFailsOneCall(t *testing.T) {
	t.Parallel()
	nodes := nodetest.Start(t, 1)
	c, other := nodes.Dial(), nodes.Dial()
	for name, call := range map[string]func() error{
		"on a stream": func() error { _, err := c.Get(t.Context(), "k"); return err },
		"by itself":   func() error { _, err := c.Read(t.Context(), []string{"k"}, 0); return err },
	} {
		good := mustPut(t, other, "k", "1")
		bad := good + client.Version(time.Hour)
		c.Observe(bad)
		c.Observe(good)
		wantCode(t, call(), client.CodeInvalid)
		if after := c.After(); after < good || after >= bad {
			t.Errorf("%s: the token is %v, after %v and the refusal of %v", name, after, good, bad)
		}
		c.Observe(1 << 63)
		wantCode(t, call(), client.CodeInvalid)
		wantCode(t, call(), 0)
	}
}

func TestEditDeclaresWhatAFailedConditionToldIt(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1).Dial()
	paid := mustPut(t, c, "payout", "0")
	wantCode(t, c.Edit(t.Context(), func(e *client.Editor) error {
		_, err := e.Put("payout", []byte("500"))
		wantCode(t, err, client.CodeExists)
		_, err = e.Put("claim", []byte(`"already paid"`))
		return err
	}), 0)
	if reads := history(t, c, "claim")[0].Reads; len(reads) != 1 || reads[0].Key != "payout" || client.Version(reads[0].Version) != paid {
		t.Errorf("the claim's reads are %v, and the payout was at %v", reads, paid)
	}
}
