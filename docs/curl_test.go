package docs_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A reader who puts a partition's key into an example would otherwise write to another key, with no error.
func TestCurlIsToldToKeepTheBracesOfAKey(t *testing.T) {
	pages, _ := filepath.Glob("*.md") // the pattern is sound
	withKey, examples := regexp.MustCompile(`curl .*/v1/records.*`), 0
	for _, page := range append(pages, "../README.md") {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, example := range withKey.FindAllString(string(text), -1) {
			if examples++; !strings.Contains(example, " -g ") {
				t.Errorf("%s lacks -g in: %s", page, example)
			}
		}
	}
	if examples == 0 {
		t.Error("no example was found")
	}
}
