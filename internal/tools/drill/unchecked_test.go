package drill_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/tools/drill"
)

func TestTheFiguresOutlastAFailedReadBack(t *testing.T) {
	slow.Test(t)
	t.Setenv(asRecant, "1")
	t.Setenv("TMPDIR", t.TempDir())
	o, err := drill.Options{
		Profile: "quick", Seed: 1, Part: 1, Parts: 1, Fault: drill.NoFault,
		Records: 4000, BadChanges: 300, Spread: drill.DefaultSpread, Rate: 2000, Duration: time.Second,
	}.WithProfile()
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r, err := drill.Run(ctx, o, drill.NewStory(onCue{"Reading back", func() error { cancel(); return nil }}, false))
	if err == nil || r == nil || !r.Unchecked || r.GatesHeld || r.UndoS == 0 || r.Reverted+r.Conflict != o.BadChanges {
		t.Fatalf("it ended with %v, and the report %+v", err, r)
	}
	var text strings.Builder
	if r.Print(&text); !strings.Contains(text.String(), "NO VERDICT") || strings.Contains(text.String(), "No violation") {
		t.Errorf("it printed %s", &text)
	}
}
