// Package spec holds the specification as tests. They start a three-node cluster and use it as a
// client would, so they share no logic and no JSON forms with the server.
//
// To add a rollback case, write a scenario under testdata; scenario_test.go gives the language.
// To run one test or seed, name it:
//
//	go test ./internal/verify/spec -run TestSpec/random_histories/17
package spec
