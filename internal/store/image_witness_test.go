package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/store/archive"
)

var errUnconfirmed = errors.New("the witness differs")

func makeImage(t *testing.T, maker, witness *Group) error {
	m := &Imaging{Group: maker, Job: archive.Job{Step: noStep, Pause: func() {}}, Emit: func(ImageObject) error { return nil }}
	m.Confirm = func(_ Place, question []byte, own Hash) error {
		if must(Witness(witness, question, noStep))(t) != own {
			return errUnconfirmed
		}
		return nil
	}
	_, err := m.Run(t.Context())
	return err
}

func TestAWitnessThatHasGoneOnConfirmsOnlyATrueImage(t *testing.T) {
	// Each makes up a row, from the value of the first with its prefix.
	for prefix, forge := range map[string]func(value string) (key, _ string){
		"none":      nil,
		headPrefix:  func(value string) (string, string) { return headPrefix + "made up", value },
		indexPrefix: func(value string) (string, string) { return indexPrefix + "made up" + versionText(1), value },
	} {
		for seed := range uint64(5) {
			d := newDice(seed)
			witness, h := d.lead(t, newDisk(t), 120)
			maker := openStore(t, newDisk(t), tiny).Group(testGroups[0])
			h.applyTo(t, maker, 80)
			check(t, maker.store.Checkpoint())
			var want error
			if forge != nil {
				rows := must(maker.cursor())(t)
				same(t, "there is such a row", rows.Seek(prefix) && strings.HasPrefix(rows.Key, prefix), true)
				key, value := forge(strings.Clone(rows.Value))
				rows.Close()
				batch := must(maker.store.db.NewBatch())(t)
				check(t, errors.Join(batch.Set(maker.space(), key, value), batch.Finish(), batch.Commit(), batch.Close()))
				want = errUnconfirmed
			}
			if err := makeImage(t, maker, witness); !errors.Is(err, want) {
				t.Errorf("seed %d, with a forged row under %q: %v", seed, prefix, err)
			}
		}
	}
}
