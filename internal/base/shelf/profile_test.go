package shelf

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

const printKeys = `echo '{"Version":1,"AccessKeyId":"KEY","SecretAccessKey":"s"}'`

func profilesFile(t *testing.T, text string) string {
	file := filepath.Join(t.TempDir(), "profiles")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestAProfileWithADotInItsNameHasOnlyItsOwnSettings(t *testing.T) {
	file := profilesFile(t, `
[profile prod]
aws_access_key_id = PROD
aws_secret_access_key = s
aws_session_token = t
[profile prod.backup]
aws_access_key_id = BACKUP
aws_secret_access_key = s
[profile prod.empty]
region = eu-west-1
`)
	for name, want := range map[string]string{"prod.backup": "BACKUP", "prod.empty": "", "prod.misspelt": ""} {
		keys, err := profile{file, name, time.Minute}.fetch(nil)
		if keys.AccessKeyID != want || keys.SessionToken != "" || (err != nil) != (want == "") {
			t.Errorf("%s has the key %q and the token %q (%v)", name, keys.AccessKeyID, keys.SessionToken, err)
		}
	}
}

func TestACredentialProcessMayLeaveAnAgentRunning(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("the line is for a POSIX shell")
	}
	t.Parallel()
	dir := t.TempDir() // the agent ends when this goes
	keys, err := profile{patience: time.Minute}.run(`while [ -d '` + dir + `' ]; do sleep 1; done & ` + printKeys)
	if keys.AccessKeyID != "KEY" || err != nil {
		t.Errorf("the key is %q (%v)", keys.AccessKeyID, err)
	}
}
