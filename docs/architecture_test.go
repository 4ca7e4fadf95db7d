// Package docs_test holds the code to what the architecture page says of it.
package docs_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

const importPrefix = "github.com/harbor-mutual/recant/internal/"

var internal = os.DirFS("../internal")

// table returns the quoted names in each row of the table whose first heading is given.
func table(t *testing.T, heading string) (rows [][]string) {
	page, err := os.ReadFile("architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, text, found := strings.Cut(string(page), "\n| "+heading+" |")
	if !found {
		t.Fatalf("architecture.md has no table headed %q", heading)
	}
	text, _, _ = strings.Cut(text, "\n\n")
	quoted := regexp.MustCompile("`([^`]+)`")
	for _, line := range strings.Split(text, "\n")[2:] {
		var names []string
		for _, match := range quoted.FindAllStringSubmatch(line, -1) {
			names = append(names, match[1])
		}
		rows = append(rows, names)
	}
	return rows
}

func TestImportsNeverRunUpTheLayers(t *testing.T) {
	depths := map[string]int{}
	for depth, names := range table(t, "Layer") {
		for _, name := range names {
			depths[name] = depth
		}
	}
	depthOf := func(pkg string) int {
		for dir := pkg; dir != "."; dir = path.Dir(dir) {
			if depth, listed := depths[dir]; listed {
				return depth
			}
		}
		t.Fatalf("architecture.md gives no layer for %s", pkg)
		return 0
	}
	err := fs.WalkDir(internal, ".", func(name string, _ fs.DirEntry, err error) error {
		// Tests, and packages such as nodetest that serve them, may use anything.
		pkg := path.Dir(name)
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") || strings.HasSuffix(pkg, "test") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../internal/"+name, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		depth := depthOf(pkg)
		for _, spec := range file.Imports {
			if imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), importPrefix); ours && depthOf(imported) < depth {
				t.Errorf("%s imports %s, from a layer above it", name, imported)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheFilesToReadExist(t *testing.T) {
	for _, names := range table(t, "Call") {
		for _, name := range names {
			if _, err := fs.Stat(internal, name); err != nil {
				t.Error(err)
			}
		}
	}
}
