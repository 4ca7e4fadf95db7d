package target

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// keyHistory is one key's changes; the nth has the version n.
type keyHistory struct {
	changes []*change.Change
	targets []*recantpb.Ref
	lookups int
}

// parse reads words such as "v b r1": rN is a revert that restores version N. b and RN are targets.
func parse(text string) *keyHistory {
	h := &keyHistory{}
	for i, word := range strings.Fields(text) {
		c := &change.Change{Key: "x", Version: hlc.Timestamp(i + 1), Prev: hlc.Timestamp(i), Op: change.Put}
		if restores, err := strconv.Atoi(word[1:]); err == nil {
			c.Op, c.Restores = change.Revert, hlc.Timestamp(restores)
		}
		if word[0] == 'b' || word[0] == 'R' {
			h.targets = append(h.targets, change.Ref{Key: c.Key, Version: c.Version}.Proto())
		}
		h.changes = append(h.changes, c)
	}
	return h
}

func (h *keyHistory) lookup(version hlc.Timestamp) (*change.Change, error) {
	h.lookups++
	return h.changes[version-1], nil
}

func (h *keyHistory) open(t *testing.T) *Case {
	t.Helper()
	set := NewSet(&recantpb.Selector{Changes: h.targets}, hlc.Max)
	c, err := set.Open(h.changes[h.targets[0].GetVersion()-1], h.lookup)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func (h *keyHistory) judge(t *testing.T, c *Case, head int) Verdict {
	t.Helper()
	verdict, err := c.Judge(hlc.Timestamp(head), h.lookup)
	if err != nil {
		t.Fatal(err)
	}
	return verdict
}

func reverted(to hlc.Timestamp) Verdict {
	return Verdict{Outcome: recantpb.Outcome_OUTCOME_REVERTED, Restores: to}
}

var (
	conflict      = Verdict{Outcome: recantpb.Outcome_OUTCOME_CONFLICT}
	overtaken     = Verdict{Outcome: recantpb.Outcome_OUTCOME_CONFLICT, Overtaken: true}
	alreadyUndone = Verdict{Outcome: recantpb.Outcome_OUTCOME_ALREADY_UNDONE}
)

func TestJudge(t *testing.T) {
	for text, want := range map[string]Verdict{
		"v b b":            reverted(1),
		"b":                reverted(0),
		"v b h":            conflict,
		"v b h b":          conflict,
		"v h b":            reverted(2),
		"v b h r2":         reverted(1),
		"v b h r2 b":       reverted(1),
		"v b r1":           alreadyUndone,
		"v b r1 h":         alreadyUndone,
		"v b r1 h b":       reverted(4),
		"v b r1 b":         reverted(3),
		"v b r1 r2":        reverted(1),
		"v a R1":           reverted(2),
		"v a R1 h":         conflict,
		"v a R1 r2":        alreadyUndone,
		"v a R1 r2 h":      alreadyUndone,
		"v a h R2 r1":      overtaken,
		"v a R1 r2 r1":     overtaken,
		"v a h r2 R1 r4":   alreadyUndone,
		"a r0 R1 r2":       alreadyUndone,
		"v b r1 a R3 r1":   overtaken,
		"v b r1 a R3 r4 h": alreadyUndone,
	} {
		h := parse(text)
		if got := h.judge(t, h.open(t), len(h.changes)); got != want {
			t.Errorf("%s: got %+v, want %+v", text, got, want)
		}
	}
}

func (h *keyHistory) isTarget(version hlc.Timestamp) bool {
	return slices.ContainsFunc(h.targets, func(r *recantpb.Ref) bool { return r.GetVersion() == uint64(version) })
}

// line returns the whole line from a version, oldest first.
func (h *keyHistory) line(version hlc.Timestamp) []hlc.Timestamp {
	if version == 0 {
		return nil
	}
	if c := h.changes[version-1]; c.Op == change.Revert && !h.isTarget(version) {
		return h.line(c.Restores)
	}
	return append(h.line(version-1), version)
}

func (h *keyHistory) slowVerdict(head int) Verdict {
	line := h.line(hlc.Timestamp(head))
	if oldest := slices.IndexFunc(line, h.isTarget); oldest >= 0 {
		if slices.ContainsFunc(line[oldest:], func(v hlc.Timestamp) bool { return !h.isTarget(v) }) {
			return conflict
		}
		return reverted(line[oldest] - 1)
	}
	for _, c := range h.changes {
		if c.Op == change.Revert && h.isTarget(c.Version) &&
			slices.ContainsFunc(h.line(c.Prev), func(v hlc.Timestamp) bool { return !slices.Contains(line, v) }) {
			return overtaken
		}
	}
	return alreadyUndone
}

func TestJudgingAgainAgreesWithWalkingTheWholeLine(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		var words []string
		cut := 1 + rng.IntN(8)
		for i := range cut + rng.IntN(8) {
			choices := []string{"h", fmt.Sprint("r", rng.IntN(i+1)), "b", fmt.Sprint("R", rng.IntN(i+1))}
			if i >= cut {
				choices = choices[:2]
			}
			words = append(words, choices[rng.IntN(len(choices))])
		}
		h := parse(strings.Join(words, " "))
		if len(h.targets) == 0 {
			continue
		}
		c := h.open(t)
		for head := cut; head <= len(words); head += rng.IntN(3) {
			if got, want := h.judge(t, c, head), h.slowVerdict(head); got != want {
				t.Fatalf("%v: got %+v, want %+v", words[:head], got, want)
			}
		}
	}
}

func TestJudgingAgainReadsOnlyTheNewVersions(t *testing.T) {
	h := parse("v b" + strings.Repeat(" h", 10_000))
	c := h.open(t)
	h.judge(t, c, 9_000)
	refusal := errors.New("refused")
	if _, err := c.Judge(9_500, func(hlc.Timestamp) (*change.Change, error) { return nil, refusal }); !errors.Is(err, refusal) {
		t.Fatalf("got %v", err)
	}
	h.lookups = 0
	if got := h.judge(t, c, 9_003); got != conflict || h.lookups != 3 {
		t.Errorf("got %+v after %d look-ups, want a conflict after 3", got, h.lookups)
	}
}
