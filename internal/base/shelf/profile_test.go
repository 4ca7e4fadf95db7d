package shelf

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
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

func TestKeysAreReadAsTheyAreWritten(t *testing.T) {
	const other = "[production]\naws_access_key_id = PRODUCTION\naws_secret_access_key = theirs\n"
	for lines, want := range map[string]string{
		"aws_secret_access_key = s\nca_bundle = C:\\certs\\": "s",
		`aws_secret_access_key = s\`:                         `s\`,
		`aws_secret_access_key = s'`:                         `s'`,
		"aws_secret_access_key = `s":                         "`s",
		`aws_secret_access_key = "s"`:                        "s",
		`aws_secret_access_key = "s #2" # ours`:              "s #2",
		"aws_secret_access_key = s#1\t# ours":                "s#1",
		"AWS_SECRET_ACCESS_KEY: %(region)s\r\nregion = x\r":  "%(region)s",

		"aws_secret_access_key = s\ns3 =\n  aws_secret_access_key = nested": "s",
	} {
		keys, err := profile{profilesFile(t, "\ufeff[default] ; ours\naws_access_key_id = OURS\n"+lines+"\n"+other), "default", time.Minute}.fetch(nil)
		if keys.AccessKeyID != "OURS" || keys.SecretAccessKey != want || err != nil {
			t.Errorf("%q gives the key %q and the secret %q (%v)", lines, keys.AccessKeyID, keys.SecretAccessKey, err)
		}
	}
}

func TestAMistypedFileIsRefusedAndNotQuoted(t *testing.T) {
	for _, lines := range []string{
		`"aws_secret_access_key = SECRET`, "aws_secret_access_key\n = SECRET", "region = x\n = SECRET", "aws_secret_access_key SECRET",
		"[production SECRET\naws_secret_access_key = s", "aws_secret_access_key = SECRET\nrole_arn = arn:aws:iam::1:role/backups",
	} {
		_, err := profile{profilesFile(t, "[default]\naws_access_key_id = OURS\n"+lines), "default", time.Minute}.fetch(nil)
		if err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%q gives %v", lines, err)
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
