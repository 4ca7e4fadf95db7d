package shelf

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harbor-mutual/recant/recantpb"
)

// profile gives the keys of one profile in a file. The library's reader would take a token from the home folder to
// AWS's sign-on service, send a request unsigned if there were no keys, and wait for ever for a credential_process.
type profile struct {
	file, name string
	// patience is for a credential_process.
	patience time.Duration
}

// fetch has keys that are written in the file expire at once, so that it is read for each request.
func (p profile) fetch(*credentials.CredContext) (credentials.Value, error) {
	text, err := os.ReadFile(p.file)
	var profiles map[string]map[string]string
	if err == nil {
		profiles, err = parseProfiles(string(text))
	}
	if err != nil {
		return credentials.Value{}, recantpb.Invalidf("%s cannot be read as a file of profiles: %v", p.file, err)
	}
	section := profiles[p.name]
	if section == nil {
		section = profiles["profile "+p.name]
	}
	setting := func(name string) string { return unquoted(section[name]) }
	keys := credentials.Value{
		AccessKeyID: setting("aws_access_key_id"), SecretAccessKey: setting("aws_secret_access_key"), SessionToken: setting("aws_session_token"),
		Expiration: time.Now(),
	}
	switch line := section["credential_process"]; {
	case setting("role_arn") != "":
		return credentials.Value{}, recantpb.Invalidf("the profile %q in %s names a role, which Recant does not assume, and so has no keys; "+
			"use another with \"credential_process = aws configure export-credentials --profile %[1]s\"", p.name, p.file)
	case keys.AccessKeyID != "" && keys.SecretAccessKey != "":
		return keys, nil
	case setting("sso_role_name") != "":
		return keys, recantpb.Invalidf("the profile %q in %s uses AWS's single sign-on, which Recant does not call; "+
			"use another with \"credential_process = aws configure export-credentials --profile %[1]s\"", p.name, p.file)
	case line != "":
		return p.run(line)
	}
	return keys, recantpb.Invalidf("the profile %q in %s has no keys; give it aws_access_key_id and aws_secret_access_key, or a credential_process that prints them", p.name, p.file)
}

// run gives the line to the shell, as AWS's own library does.
func (p profile) run(line string) (credentials.Value, error) {
	ctx, cancel := context.WithTimeout(context.Background(), p.patience)
	defer cancel()
	shell, flag := "/bin/sh", "-c"
	if runtime.GOOS == "windows" {
		shell, flag = "cmd.exe", "/C"
	}
	var complaint bytes.Buffer
	helper := exec.CommandContext(ctx, shell, flag, line) //nolint:gosec // the operator's own command
	helper.Stderr, helper.WaitDelay = &complaint, time.Second
	endWithChildren(helper)
	out, err := helper.Output()
	if errors.Is(err, exec.ErrWaitDelay) { // it has ended well, and an agent that it started still has its output open
		err = nil
	} else if ctx.Err() != nil {
		err = fmt.Errorf("it had not ended after %v", p.patience)
	}
	if err != nil {
		return credentials.Value{}, fmt.Errorf("the credential_process of the profile %q: %w: %.300q", p.name, err, bytes.TrimSpace(complaint.Bytes()))
	}
	var said struct {
		AccessKeyID, SecretAccessKey, SessionToken string
		Expiration                                 time.Time
	}
	if json.Unmarshal(out, &said) != nil || said.AccessKeyID == "" || said.SecretAccessKey == "" {
		return credentials.Value{}, recantpb.Invalidf("the credential_process of the profile %q printed no keys; it must print JSON with AccessKeyId and SecretAccessKey", p.name)
	}
	return credentials.Value{AccessKeyID: said.AccessKeyID, SecretAccessKey: said.SecretAccessKey, SessionToken: said.SessionToken, Expiration: said.Expiration}, nil
}
