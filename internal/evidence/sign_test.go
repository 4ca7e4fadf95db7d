package evidence

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

// FuzzOnlyTheSignedStatementOpens changes a signed checkpoint in any way. It may open only as itself.
func FuzzOnlyTheSignedStatementOpens(f *testing.F) {
	signer := &Signer{key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	want := &Checkpoint{Cluster: "c", Cut: 9, Shards: 1, Groups: []Chain{{{4, Hash{1}, &tally{16, 2, 3}}, {9, Hash{2}, &tally{1, prime - 1, 5}}}}}
	signed, err := signer.sign(checkpointKind, want)
	indented := jsontext.Value(bytes.Clone(signed))
	if err != nil || indented.Indent() != nil {
		f.Fatal(err)
	}
	if _, err := OpenCheckpoint(indented, signer.PublicKey()); err != nil {
		f.Fatalf("reformatting broke the signature: %v", err)
	}
	if _, err := open[Manifest](signed, manifestKind, signer.PublicKey()); err == nil {
		f.Fatal("a checkpoint opens as a manifest")
	}
	f.Add(signed)
	f.Add([]byte("null"))
	f.Add(bytes.Replace(signed, []byte(`"changes":16`), []byte(`"changes":15`), 1))
	f.Add(bytes.Replace(signed, []byte(`"shards":1`), []byte(`"shards":1,"shards":2`), 1))
	f.Fuzz(func(t *testing.T, text []byte) {
		if got, err := OpenCheckpoint(text, signer.PublicKey()); err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("%s opens as %+v", text, got)
		}
	})
}
