# New names for a provider's users undid revocations and suspensions

- **Found by:** A model tester, on a build between releases.
- **How it showed:** After `subject_prefix` or `subject_claim` was changed, a revoked token wrote again and issued an operator's token, and a suspended user wrote. Revoking a user by the new name missed the tokens that they had issued under the old one.
- **Cause:** Revocations, lineages and suspensions go by name, and the policy kept no trace of earlier names.
- **Fix:** The policy keeps each prefix and claim that it has had. A provider's token is void if it is revoked under any name that those give it, and a revocation ends what was handed out under any of the prefixes. Nothing maps one claim to another, so a new claim ends what the users have handed out, and is refused while that would stop a token. A change that would lift a suspension is refused.
- **Cost:** `_signin` gains `former_namings`. A rename needs every shard. After one, a revocation by subject takes an entry for each prefix. A node keeps the payload of each provider's token that it caches.
- **Test:** `rename_test.go` in `service`, and `TestANewSubjectClaimEndsWhatTheUsersHandedOut` in `auth`.
- **Later:** users [can no longer be renamed](../fixed-user-names.md). `rename_test.go` in internal/api/service tests the refusal, and `former_names_test.go` the names that are already stored.
