package drill

import (
	"context"
	"strings"
)

const (
	// A search ends when the lowest rate that failed is within this factor of the highest that passed.
	searchPrecision = 1.05
	// It gives up after this many failures with no pass: the rate is then not what is in the way.
	maxHalvings = 4
)

// Trial is one run of a search.
type Trial struct {
	Rate   int      `json:"rate"`
	Missed []string `json:"missed"`
}

// Search looks for the highest rate that holds every gate, starting at o.Rate, and returns that
// run's report. It returns the last run's if none passes, and stops at the first wrong answer.
func Search(ctx context.Context, o Options, story *Story) (*Report, error) {
	o.Peak, o.Keep = false, false
	return search(o.Rate, story, func(rate int) (*Report, error) {
		o.Rate = rate
		return Run(ctx, o, story)
	})
}

func search(rate int, story *Story, run func(rate int) (*Report, error)) (*Report, error) {
	var best *Report
	var trials []Trial
	for passed, failed := 0, 0; ; {
		report, err := run(rate)
		if err != nil {
			return nil, err
		}
		trials = append(trials, Trial{Rate: rate, Missed: report.missedGates()})
		if report.GatesHeld {
			story.say("%s changes a second: every gate held", thousands(rate))
			passed = rate
		} else {
			story.say("%s changes a second: missed %s", thousands(rate), strings.Join(report.missedGates(), "; "))
			failed = rate
		}
		if report.GatesHeld || passed == 0 || report.Violations > 0 {
			best = report
		}
		if rate = (passed + failed) / 2; failed == 0 {
			rate = 2 * passed
		}
		closeEnough := failed > 0 && float64(failed) <= searchPrecision*float64(passed)
		if closeEnough || rate == passed || report.Violations > 0 || passed == 0 && len(trials) == maxHalvings {
			best.Search = trials
			return best, nil
		}
	}
}
