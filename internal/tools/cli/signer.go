package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/recantpb"
)

// The key that a backup names is left out on purpose: pasting that would check nothing.
var errNoSigner = recantpb.Invalidf("whoever can write to that place can sign a backup there, so add --signed-by with your cluster's public key, or a file that holds it. " +
	"`recant checkpoint key` prints the key, as does each `recant backup create`. If you have no copy, and trust the place, add --any-signer")

// signedByFlag takes a public key, or a file that holds one.
func signedByFlag(cmd *cobra.Command, key *string, usage string) {
	cmd.Flags().Func("signed-by", usage+"; a file with it will do", func(text string) error {
		_, notAKey := evidence.ParseKey(text)
		if *key = text; notAKey == nil {
			return nil
		}
		held, err := readDocument(text)
		if err != nil {
			return fmt.Errorf("%w, nor a file with one (%w)", notAKey, err)
		}
		*key = strings.TrimSpace(string(held))
		if _, err := evidence.ParseKey(*key); err != nil { // which would quote the file, and that may be a secret
			return recantpb.Invalidf("that file holds no signing key, as `recant checkpoint key` prints one")
		}
		return nil
	})
}
