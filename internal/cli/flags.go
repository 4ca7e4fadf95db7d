package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"github.com/harbor-mutual/recant/internal/apijson"
	"github.com/harbor-mutual/recant/internal/hlc"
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

func enumFlag[E apijson.Enum](flags *pflag.FlagSet, into *E, name, usage string) {
	flags.Func(name, usage, func(text string) (err error) {
		*into, err = apijson.ParseName[E](text)
		return err
	})
}

// narrowingFlag takes text that narrows a selection. It refuses "", which an unset shell variable
// gives, and which would otherwise select more than was meant.
func narrowingFlag(flags *pflag.FlagSet, set func(string), name, usage string) {
	flags.Func(name, usage, func(text string) error {
		if text == "" {
			return fmt.Errorf("it is empty")
		}
		set(text)
		return nil
	})
}

// filterFlags adds the flags that an audit and a rollback share.
func filterFlags(flags *pflag.FlagSet, s *recantpb.Selector) {
	narrowingFlag(flags, func(v string) { s.Actors = append(s.Actors, v) }, "actor", "changes by this `actor` (repeatable)")
	narrowingFlag(flags, func(v string) { s.Via = v }, "via", "changes made through this `delegate`")
	narrowingFlag(flags, func(v string) { s.Run = v }, "run", "changes of this `run`")
	narrowingFlag(flags, func(v string) { s.Keys = append(s.Keys, v) }, "key", "changes to this `key` (repeatable)")
	keysFileFlags(flags, &s.Keys)
	narrowingFlag(flags, func(v string) { s.Prefix = v }, "prefix", "changes to keys that begin with this `text`")
	narrowingFlag(flags, func(v string) { s.Rollback = v }, "rollback", "the changes made by the rollback with this `ID`")
	rangeFlags(flags, s)
}
