// Package javatest builds and runs Java programs on the client for tests, with Debian's packages.
package javatest

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const jackson = "/usr/share/java/jackson-databind.jar:/usr/share/java/jackson-core.jar:/usr/share/java/jackson-annotations.jar"

// Quick has a JVM start soon, and keep to little memory and few cores.
const Quick = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx512m"

// Need skips t unless the programs, and the files with absolute paths, are there.
func Need(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		_, err := exec.LookPath(name)
		if filepath.IsAbs(name) {
			_, err = os.Stat(name)
		}
		if err != nil {
			t.Skipf("there is no %s; .ci/run lists the packages", name)
		}
	}
}

// Sources returns the Java files at or under the paths. It looks at each, so that a change voids a test's cached result.
func Sources(t testing.TB, paths ...string) (files []string) {
	t.Helper()
	for _, path := range paths {
		err := filepath.WalkDir(path, func(name string, _ fs.DirEntry, err error) error {
			if err == nil && filepath.Ext(name) == ".java" {
				files = append(files, name)
				_, err = os.Stat(name)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return files
}

// Command compiles the sources at or under the paths, and returns the command that runs one of their classes.
func Command(t testing.TB, class string, paths ...string) *exec.Cmd {
	t.Helper()
	Need(t, append(filepath.SplitList(jackson), "javac", "java")...)
	classes, env := t.TempDir(), append(os.Environ(), "JAVA_TOOL_OPTIONS="+Quick)
	flags := []string{"-Xlint:all,-path", "-Werror", "-encoding", "UTF-8", "-cp", jackson, "-d", classes}
	javac := exec.CommandContext(t.Context(), "javac", append(flags, Sources(t, paths...)...)...)
	javac.Env = env
	if text, err := javac.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	cmd := exec.CommandContext(t.Context(), "java", "-cp", classes+":"+jackson, class)
	cmd.Env, cmd.Stderr = env, t.Output()
	return cmd
}
