# What a revoked operator had issued stayed good

- **Found by:** a model, from the code; the manual admitted it.
- **How it showed:** An operator issued a token under another name, and was revoked. That token worked until the signing keys were retired, and could issue more. So could a provider that the operator had set.
- **Cause:** A token did not say who had issued it.
- **Fix:** A token carries its issuers, and a revocation adds a numbered recall to the policy. One version of the policy both judges the issuer and dates the new token, so none slips out during the revocation. The provider's settings are treated like a token. Every token goes back to the first one, so the caller's is spared, and `keep` spares others by ID. Tokens of 0.1.0 are found in history and revoked by ID. Listing all descendants that way was rejected: it needs every shard, races with a thief who goes on minting, and lets that thief fill the record.
- **Cost:** Revoking a colleague stops the jobs whose tokens they issued, unless those are kept. A token is about 130 bytes longer for each issuer, and a subject's revocation takes twice the room. Provider's settings made in 0.1.0 name no maker, and stay.
- **Test:** `TestWhatARevokedOperatorHandedOutEnds` and its neighbours in internal/api/service, `TestRecallsAgreeWithAWalkOfTheTree`, and `TestFromTheFirstRelease`.
