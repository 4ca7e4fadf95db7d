package packaging_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var repository = os.DirFS("..")

func text(name string) string { return string(must(fs.ReadFile(repository, name))) }

// installed returns the source of each file and folder that the package installs, by its path, but for those that are built.
func installed(t *testing.T) map[string]string {
	sources := map[string]string{}
	for _, entry := range regexp.MustCompile(`src: "?([^",]+)"?, dst: ([^,}]+)`).FindAllStringSubmatch(text("packaging/nfpm.yaml"), -1) {
		matches := must(fs.Glob(repository, entry[1]))
		if len(matches) == 0 && !strings.HasPrefix(entry[1], "dist/") {
			t.Errorf("there is no %s", entry[1])
		}
		for _, match := range matches {
			place := entry[2]
			if strings.HasSuffix(place, "/") {
				place += path.Base(match)
			}
			must(0, fs.WalkDir(repository, match, func(name string, _ fs.DirEntry, err error) error {
				sources[place+strings.TrimPrefix(name, match)] = name
				return err
			}))
		}
	}
	return sources
}

func TestEveryLinkInThePackageLeadsToOneOfItsFiles(t *testing.T) {
	sources, links := installed(t), 0
	code, link := regexp.MustCompile("(?s)```.*?```|`[^`\n]*`"), regexp.MustCompile(`\]\(([^)#: ]+)[)#]`)
	for place, source := range sources {
		if path.Ext(place) != ".md" {
			continue
		}
		for _, found := range link.FindAllStringSubmatch(code.ReplaceAllString(text(source), ""), -1) {
			if links++; sources[path.Join(path.Dir(place), found[1])] == "" {
				t.Errorf("%s links to %s, which packaging/nfpm.yaml does not install", source, found[1])
			}
		}
	}
	if links == 0 {
		t.Error("no page has a link")
	}
	if page := regexp.MustCompile(`Documentation=file://(.*)`).FindStringSubmatch(text("packaging/recant@.service"))[1]; sources[page] == "" {
		t.Errorf("the unit names %s, which is not installed", page)
	}
}

func TestTheProtoFilesAreInstalledWithJavasOptions(t *testing.T) {
	sources := installed(t)
	for _, name := range must(fs.Glob(repository, "recantpb/*.proto")) {
		if sources["/usr/share/doc/recant/"+name] == "" {
			t.Errorf("%s is not installed", name)
		}
		for _, option := range []string{`java_package = "com.harbormutual.recant.v1"`, "java_multiple_files = true", "java_outer_classname"} {
			if !strings.Contains(text(name), "option "+option) {
				t.Errorf("%s lacks the option %s", name, option)
			}
		}
	}
}
