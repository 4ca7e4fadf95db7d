package signin

import (
	"bytes"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestEveryFlippedBitOfTheFileIsNoticed(t *testing.T) {
	for version, value := range map[hlc.Timestamp][]byte{0: nil, 0x18f8a1b2c3d4e5f6: []byte(`{"revoked_subjects":{"a b":"2027-01-07T12:00:00Z"}}`)} {
		text := encode("c1", version, value)
		if gotVersion, got, err := decode("c1", text); err != nil || gotVersion != version || !bytes.Equal(got, value) {
			t.Fatalf("%q decodes as %v, %q, %v", text, gotVersion, got, err)
		}
		if _, _, err := decode("c2", text); err == nil {
			t.Errorf("another cluster believes %q", text)
		}
		for bit := range 8 * len(text) {
			flipped := bytes.Clone(text)
			flipped[bit/8] ^= 1 << (bit % 8)
			if _, _, err := decode("c1", flipped); err == nil {
				t.Errorf("%q is believed", flipped)
			}
		}
	}
}
