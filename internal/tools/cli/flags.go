package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// refsFlag takes KEY@VERSION, any number of times.
func refsFlag(flags *pflag.FlagSet, into *[]*recantpb.Ref, name, usage string) {
	flags.Func(name, usage, func(text string) error {
		at := strings.LastIndexByte(text, '@')
		if at < 1 {
			return fmt.Errorf("%.40q is not KEY@VERSION", text)
		}
		version, err := hlc.Parse(text[at+1:])
		*into = append(*into, &recantpb.Ref{Key: text[:at], Version: uint64(version)})
		return err
	})
}

func reasonFlag(flags *pflag.FlagSet, into *string) *string {
	flags.StringVar(into, "reason", "", "`text` that says why, kept in history")
	return into
}

func ttlFlag(flags *pflag.FlagSet, seconds *uint64, otherwise time.Duration) {
	*seconds = uint64(otherwise / time.Second)
	flags.Func("ttl", fmt.Sprintf("how long it lasts, as a `duration` (default %.0fh)", otherwise.Hours()), func(text string) error {
		ttl, err := time.ParseDuration(text)
		if err != nil || ttl < time.Second {
			return errors.New("it must be at least 1s, with a unit, such as 30m or 8h")
		}
		*seconds = uint64(ttl / time.Second)
		return nil
	})
}

func enumFlag[E apijson.Enum](flags *pflag.FlagSet, into *E, name, usage string) {
	flags.Func(name, usage, func(text string) (err error) {
		*into, err = apijson.ParseName[E](text)
		return err
	})
}

// filterFlags adds the flags that an audit and a rollback share.
func filterFlags(flags *pflag.FlagSet, s *recantpb.Selector) {
	flags.StringArrayVar(&s.Actors, "actor", nil, "changes by this `actor` (repeatable)")
	flags.StringVar(&s.Via, "via", "", "changes made through this `delegate`")
	flags.StringVar(&s.Run, "run", "", "changes of this `run`")
	flags.StringArrayVar(&s.Keys, "key", nil, "changes to this `key` (repeatable)")
	keysFileFlags(flags, &s.Keys)
	flags.StringVar(&s.Prefix, "prefix", "", "changes to keys that begin with this `text`")
	flags.StringVar(&s.Rollback, "rollback", "", "the changes made by the rollback with this `ID`")
	rangeFlags(flags, s)
}

// countFlag takes a positive number. Left out, it stays zero, which selects the default.
func countFlag(flags *pflag.FlagSet, into *int, name, usage string) {
	flags.Func(name, usage, func(text string) (err error) {
		if *into, err = strconv.Atoi(text); err != nil || *into < 1 {
			return errors.New("it must be a whole number, at least 1")
		}
		return nil
	})
}
