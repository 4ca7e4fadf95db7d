package settler_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/internal/tools/settler"
	"github.com/harbor-mutual/recant/recantpb"
)

// conflicts gives each key the value 100, a bad 900 and then 901, and undoes the bad run. Then it sets a guard.
func conflicts(t *testing.T, c *client.Client, guard client.Guard, keys ...string) (id string, versions map[string]client.Version) {
	t.Helper()
	ctx, versions := t.Context(), map[string]client.Version{}
	for _, key := range keys {
		for _, w := range []client.Write{{Value: []byte("100")}, {Value: []byte("900"), Run: "bad"}, {Value: []byte("901")}} {
			var err error
			w.Key, w.IfVersion = key, versions[key]
			if versions[key], err = c.Put(ctx, w); err != nil {
				t.Fatal(err)
			}
		}
	}
	rollback, err := c.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "bad"}})
	if err == nil {
		_, err = c.WaitRollback(ctx, rollback.Id, nil)
	}
	guard.Name, guard.AllKeys = "g", true
	if err := errors.Join(err, c.SetGuard(ctx, guard, "")); err != nil {
		t.Fatal(err)
	}
	return rollback.Id, versions
}

func TestADryRunForeseesWhatGuardsRefuse(t *testing.T) {
	for name, guard := range map[string]client.Guard{
		"a rule":  {Rule: `after <= before * 1.5 && run != ""`},
		"a limit": {MaxChangesPerRun: 1},
	} {
		c := nodetest.Start(t, 1).Dial()
		id, versions := conflicts(t, c, guard, "a", "b")
		file := fmt.Sprintf(`{"key":"a","value":110,"if_version":"%s"}`+"\n"+`{"key":"b","value":1100,"if_version":"%s"}`, versions["a"], versions["b"])
		rows := intake.NewFile(strings.NewReader(file), intake.Options{Conflicts: true, Defaults: client.Write{Resolves: id}})
		var codes []client.Code
		s := settler.Settler{Client: c, Rollback: id, DryRun: true, OnFailure: func(_ intake.Row, err error) { codes = append(codes, client.CodeOf(err)) }}
		if err := s.Run(t.Context(), rows.Rows); err != nil || s.Resolved != 1 || len(codes) != 1 || codes[0] != client.CodeGuardViolated {
			t.Errorf("%s: got %+v and %v (%v)", name, s.Tally, codes, err)
		}
	}
}

func TestAGuardThatDemandsARunLetsAConflictBeSet(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	id, versions := conflicts(t, c, client.Guard{Rule: `conditional && run != "" && after < 200`}, "a")
	set := func(value string) error {
		_, err := c.Resolve(t.Context(), &recantpb.ResolveRequest{
			Id: id, Key: "a", Action: recantpb.ResolveAction_RESOLVE_ACTION_SET, IfVersion: uint64(versions["a"]), Value: []byte(value),
		})
		return err
	}
	_, plain := c.Put(t.Context(), client.Write{Key: "b", Value: []byte("1")})
	if high, sound := set("900"), set("110"); client.CodeOf(plain) != client.CodeGuardViolated || client.CodeOf(high) != client.CodeGuardViolated || sound != nil {
		t.Errorf("a put with no run got %v, a high value %v, and a sound one %v", plain, high, sound)
	}
}
