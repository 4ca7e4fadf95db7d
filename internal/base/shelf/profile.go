package shelf

import (
	"cmp"
	"errors"
	"net/http"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"

	"github.com/harbor-mutual/recant/recantpb"
)

// profileKeys keeps the library to the file and its credential_process. Left alone, it would take a token from the
// home folder to AWS's sign-on service, and send a request unsigned if the profile gave no keys.
type profileKeys struct{ credentials.FileAWSCredentials }

func newProfileKeys(file string) *credentials.Credentials {
	return credentials.New(&profileKeys{credentials.FileAWSCredentials{Filename: file, Profile: cmp.Or(os.Getenv("AWS_PROFILE"), "default")}})
}

func (p *profileKeys) Retrieve() (credentials.Value, error) { return p.RetrieveWithCredContext(nil) }

func (p *profileKeys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	if p.signsOn() {
		return credentials.Value{}, recantpb.Invalidf("the profile %q in %s uses AWS's single sign-on, which Recant does not call; "+
			"use another with \"credential_process = aws configure export-credentials --profile %[1]s\"", p.Profile, p.Filename)
	}
	// The library reads the file again, and it may have changed.
	keys, err := p.FileAWSCredentials.RetrieveWithCredContext(&credentials.CredContext{Client: &http.Client{Transport: noNetwork{}}})
	if err == nil && (keys.AccessKeyID == "" || keys.SecretAccessKey == "") {
		err = recantpb.Invalidf("the profile %q in %s has no keys; give it aws_access_key_id and aws_secret_access_key, or a credential_process that prints them", p.Profile, p.Filename)
	}
	return keys, err
}

// signsOn leaves it to the library to report a file or a profile that cannot be read.
func (p *profileKeys) signsOn() bool {
	file, err := ini.Load(p.Filename)
	if err != nil {
		return false
	}
	profile, err := file.GetSection(p.Profile)
	if err != nil {
		profile = file.Section("profile " + p.Profile)
	}
	return profile.Key("sso_role_name").String() != "" && profile.Key("aws_access_key_id").String() == ""
}

type noNetwork struct{}

func (noNetwork) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("a profile's keys are not fetched from the network")
}
