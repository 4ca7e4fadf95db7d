package cli

import (
	"slices"

	"github.com/spf13/pflag"

	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

// keysFileFlags adds the keys that a file lists.
func keysFileFlags(flags *pflag.FlagSet, keys *[]string) {
	option := func(name, usage string) *lateFlag {
		flag := &lateFlag{settle: func(_ *app, _ string) error {
			if !flags.Changed("keys-file") {
				return recantpb.Invalidf("it needs --keys-file")
			}
			return nil
		}}
		flags.Var(flag, name, usage)
		return flag
	}
	column := option("keys-column", "the `name` of the column of --keys-file that holds the keys (default key)")
	template := option("keys-template", "build the keys of --keys-file from a `template` such as 'policy/{id}'")
	encoding := option("encoding", "the `encoding` of --keys-file, such as windows-1252 (default UTF-8)")
	file := &lateFlag{settle: func(a *app, name string) error {
		file, err := a.open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		listed, err := intake.Keys(file, intake.KeyOptions{Template: template.text, Column: column.text, Encoding: encoding.text})
		if err == nil {
			*keys = append(*keys, listed...)
			a.notef("%s lists %s, from %q to %q.", name, counted(len(listed), "key"), listed[0], listed[len(listed)-1])
		}
		return err
	}}
	flags.Var(file, "keys-file", "changes to the keys in this `file`: one a line, a CSV column or JSON; - is standard input")
}

// printListedChanges prints an audit, and then names the listed keys that it did not meet. One that is
// misspelled would otherwise pass for one that nobody touched.
func (a *app) printListedChanges(keys []string, l list[*recantpb.Change], o *listOptions) error {
	const shown = 5
	fetch, met := l.fetch, map[string]bool{}
	l.fetch = func(cursor string, limit uint32) (page[*recantpb.Change], error) {
		p, err := fetch(cursor, limit)
		for _, change := range p.rows {
			met[change.Key] = true
		}
		return p, err
	}
	err := printList(a, o, l)
	if unmet := slices.DeleteFunc(keys, func(key string) bool { return met[key] }); err == nil && len(unmet) > 0 {
		a.notef("No change matched %d of the keys, such as %+q.", len(unmet), unmet[:min(len(unmet), shown)])
	}
	return err
}
