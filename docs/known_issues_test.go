package docs_test

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheKnownIssuesAreThoseThatTestsShow(t *testing.T) {
	project, shown, listed := os.DirFS(".."), map[string]bool{}, map[string]bool{}
	collect := func(into map[string]bool, pattern *regexp.Regexp, text string) {
		for _, match := range pattern.FindAllStringSubmatch(text, -1) {
			into[match[1]] = true
		}
	}
	mark := regexp.MustCompile(`knownbug\.Shows\([\w.]+, "([\w-]+)"`)
	err := fs.WalkDir(project, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(project, name)
		collect(shown, mark, string(source))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	page, err := fs.ReadFile(project, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## Known issues")
	section, _, _ = strings.Cut(section, "\n### With no test yet")
	collect(listed, regexp.MustCompile(`\(journal/bugs/([\w-]+)\.md\)`), section)
	if !maps.Equal(shown, listed) {
		t.Errorf("tests show %q,\nand the page lists %q", slices.Sorted(maps.Keys(shown)), slices.Sorted(maps.Keys(listed)))
	}
	for name := range listed {
		if _, err := fs.Stat(project, "journal/bugs/"+name+".md"); err != nil {
			t.Error(err)
		}
	}
}
