package replica

import (
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/time/rate"
)

// raftWarningEvery bounds one replica's lines, as the library repeats some at every tick.
const raftWarningEvery, raftWarningsAtOnce = 10 * time.Second, 3

// raftLogger passes on the library's warnings and errors, and drops its commentary. Its Panic methods still panic.
type raftLogger struct {
	*raft.DefaultLogger
	log   *slog.Logger
	limit *rate.Limiter
}

func newRaftLogger(to *slog.Logger) raftLogger {
	return raftLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}, to, rate.NewLimiter(rate.Every(raftWarningEvery), raftWarningsAtOnce)}
}

func (l raftLogger) report(level slog.Level, text string) {
	if l.limit.Allow() {
		l.log.Log(context.Background(), level, "raft: "+text)
	}
}

func (l raftLogger) Warning(v ...any) { l.report(slog.LevelWarn, fmt.Sprint(v...)) }
func (l raftLogger) Error(v ...any)   { l.report(slog.LevelError, fmt.Sprint(v...)) }

func (l raftLogger) Warningf(format string, v ...any) { l.Warning(fmt.Sprintf(format, v...)) }
func (l raftLogger) Errorf(format string, v ...any)   { l.Error(fmt.Sprintf(format, v...)) }
