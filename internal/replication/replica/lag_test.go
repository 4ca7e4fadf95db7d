package replica

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
)

func TestLagIsTheAgeOfTheOldestEntryLacked(t *testing.T) {
	var l lag
	const stoppedAt, looks = 5, 10 * maxCommitMarks
	for look := 1; look <= looks; look++ {
		l.note(uint64(look), uint64(min(look, stoppedAt)), look*lagTicks)
	}
	now, step := looks*lagTicks, lagTicks*tickEvery
	for index, want := range map[uint64]time.Duration{stoppedAt: (looks - stoppedAt - 1) * step, looks - 3: 2 * step, looks: 0} {
		if got := l.behind(index, now); got != want {
			t.Errorf("a replica at %d is %v behind, want %v", index, got, want)
		}
	}
	if len(l.marks) > maxCommitMarks {
		t.Errorf("%d marks are kept", len(l.marks))
	}
	if l.note(looks, looks, now); len(l.marks) > 0 {
		t.Errorf("%d marks are kept for replicas that have everything", len(l.marks))
	}
}

func TestRaftsWarningsReachTheLogWithoutFloodingIt(t *testing.T) {
	var log strings.Builder
	node, err := raft.NewRawNode(&raft.Config{
		ID: 1, Storage: raft.NewMemoryStorage(), HeartbeatTick: 1, ElectionTick: 2, MaxInflightMsgs: 1,
		Logger: newRaftLogger(slog.New(slog.NewTextHandler(&log, nil))),
	})
	if err != nil {
		t.Fatal(err)
	}
	for range 100 {
		_ = node.Campaign() // it is no member
	}
	if text := log.String(); !strings.Contains(text, `level=WARN msg="raft: 1 is unpromotable`) || strings.Count(text, "\n") > 2*raftWarningsAtOnce {
		t.Errorf("the log has:\n%s", text)
	}
}
