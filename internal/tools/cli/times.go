package cli

import (
	"cmp"
	"os"
	"regexp"
	"time"

	"github.com/spf13/pflag"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

// lateFlag is a flag whose meaning depends on others, so it is settled once all have been parsed.
type lateFlag struct {
	text   string
	settle func(a *app, text string) error
}

func (f *lateFlag) Set(text string) error { f.text = text; return nil }
func (f *lateFlag) String() string        { return f.text }
func (f *lateFlag) Type() string          { return "string" }

// settleFlags finds the time zone, and then settles the late flags that were given.
func (a *app) settleFlags(flags *pflag.FlagSet) (err error) {
	if a.zone, err = readable.ParseZone(cmp.Or(a.zoneName, os.Getenv("RECANT_ZONE"), "UTC")); err != nil {
		return err
	}
	flags.Visit(func(flag *pflag.Flag) {
		if late, ok := flag.Value.(*lateFlag); ok && err == nil {
			if err = late.settle(a, late.text); err != nil {
				err = recantpb.Invalidf("--%s: %s", flag.Name, recantpb.AsError(err, recantpb.Code_CODE_INVALID).Message)
			}
		}
	})
	return err
}

// boundFlag takes a version, a time, or a date, which stands for its first moment.
func boundFlag(flags *pflag.FlagSet, into *uint64, name, usage string) {
	flags.Var(&lateFlag{settle: func(a *app, text string) error {
		period, err := intake.ParsePeriod(text, a.zone)
		if *into = uint64(period.Start); err == nil && period.Zone != nil {
			a.notef("--%s %s is %s.", name, text, readable.Moment(period.Start, period.Zone))
		}
		return err
	}}, name, usage)
}

func rangeFlags(flags *pflag.FlagSet, s *recantpb.Selector) {
	boundFlag(flags, &s.From, "from", "changes at or after this `time`: a version, 2027-03, 2027-03-01 or 2027-03-01T09:30")
	boundFlag(flags, &s.To, "to", "changes before this `time`; a date itself is not included")
	flags.Var(&lateFlag{settle: func(a *app, text string) error {
		period, err := intake.ParsePeriod(text, a.zone)
		switch {
		case err != nil:
			return err
		case period.End == 0:
			return recantpb.Invalidf("%q is a moment; give a year, a month or a day, or use --from and --to", text)
		case flags.Changed("from") || flags.Changed("to"):
			return recantpb.Invalidf("it takes the place of --from and --to")
		}
		s.From, s.To = uint64(period.Start), uint64(period.End)
		a.notef("--during %s is from %s to %s.", text, readable.Moment(period.Start, period.Zone), readable.Moment(period.End, period.Zone))
		return nil
	}}, "during", "changes in this whole `period`: 2027, 2027-03 or 2027-03-01")
}

var bareYear = regexp.MustCompile(`^\s*\d{4}(\s|$|[Zz+])`)

// refuseBareYear refuses a bound such as 2015, which may have been meant as a quarter past eight.
func refuseBareYear(flags *pflag.FlagSet, name string) error {
	if text := flags.Lookup(name).Value.String(); bareYear.MatchString(text) {
		return recantpb.Invalidf("--%s %s could be a year or a time of day; give the month too, as in 2027-01 or 2027-03-09T14:30, or say --all-time if you mean the year", name, text)
	}
	return nil
}

func timeText(version uint64) string { return readable.Moment(hlc.Timestamp(version), time.UTC) }
