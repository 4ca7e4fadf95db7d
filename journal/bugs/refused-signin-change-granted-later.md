# A refused change of sign-in was granted later

- **Found by** the model that fixed `refused-remove-granted-later`, from the code.
- **How it showed.** A `retire` with an idempotency key was refused, as there were no old keys. After a rotation, the same request with the same key retired them.
- **Cause.** `editPolicy` refused on the node that was called, so no log held the refusal.
- **Fix.** The refusal goes to the policy's group, which keeps it unless the request has had an outcome.
- **Cost.** Such a refusal takes a commit.
- **Test.** `TestARefusedChangeOfSignInStaysRefused` in internal/verify/spec.
