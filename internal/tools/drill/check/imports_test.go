package check

import (
	"go/build"
	"strings"
	"testing"
)

func TestTheCheckerSharesNoCodeWithTheServer(t *testing.T) {
	for _, dir := range []string{".", "../policy"} {
		pkg, err := build.ImportDir(dir, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range pkg.Imports {
			if strings.Contains(path, "/recant/") && !strings.HasSuffix(path, "/internal/tools/drill/policy") {
				t.Errorf("package %s imports %s", pkg.Name, path)
			}
		}
	}
}
