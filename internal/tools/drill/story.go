package drill

import (
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// quietFor is the longest that a story which is not on a terminal keeps its progress to itself.
const quietFor = 15 * time.Second

// Story tells what happens as it happens.
type Story struct {
	out      io.Writer
	terminal bool
	began    time.Time

	mu   sync.Mutex
	now  string    // the line that stays below the story on a terminal
	said time.Time // when the last line was written

	epilogue string
}

// NewStory returns a story that writes one line an event. On a terminal, a last line shows how things stand.
func NewStory(out io.Writer, terminal bool) *Story {
	return &Story{out: out, terminal: terminal, began: time.Now(), said: time.Now()}
}

// End says what the reader can do next. Call it after printing the report, which would scroll it away.
func (s *Story) End() { fmt.Fprint(s.out, s.epilogue) }

func (s *Story) say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tell(fmt.Sprintf(format, args...))
}

func (s *Story) tell(event string) {
	s.said = time.Now()
	s.write(fmt.Sprintf("%6.1f s  %s\n", s.said.Sub(s.began).Seconds(), event))
}

func (s *Story) showNow(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.now = fmt.Sprintf(format, args...); s.now != "" {
		if !s.terminal && time.Since(s.said) > quietFor {
			s.tell(s.now)
		}
		s.now = "          " + s.now
	}
	s.write("")
}

func (s *Story) write(line string) {
	const eraseLine = "\r\x1b[K"
	if s.terminal {
		line = eraseLine + line + s.now
	}
	if line != "" {
		fmt.Fprint(s.out, line)
	}
}

// thousands writes a number whole, with commas.
func thousands[N int | int64 | float64](n N) string {
	return message.NewPrinter(language.English).Sprintf("%.0f", float64(n))
}
