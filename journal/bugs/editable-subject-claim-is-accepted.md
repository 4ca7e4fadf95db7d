# A claim that users can edit could name them for good

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In a unit test. With `preferred_username`, a user who can edit it could act under another's name.
- **Cause:** Any claim was accepted, and [it could not change](../fixed-user-names.md).
- **Fix:** First settings are refused if their claim is one of a standard profile's names, or `phone_number`. A cluster that has such a claim can change it once, to one that is not on that list. Nothing leads from a user's old name to the new one, so each thing that goes by name has a rule:

  | What | Rule |
  | --- | --- |
  | History | The prefix must be new, and overlap no earlier one |
  | Revocations | The policy keeps the former claim, so a revoked token is still known by its old name. The rule of two operators uses that too. A new revocation [must use the new name](old-name-revocation-spares-handed-out.md) |
  | What users handed out | It ends, as a revocation of the new name would miss it. So the caller's token must not go back to a user |
  | Suspensions | Each suspended old name [needs a suspended new one](correcting-steps-resume-suspended-job.md) |

- **Cost:** A provider whose administrators assign `preferred_username` must copy it to another claim. After a correction, each user is a new actor with idempotency keys of their own, and suspending the old name stops nobody. No format changes: release 0.2.0 stored the same.
- **Later:** At first [the correction was refused](corrected-claim-spares-tokens-of-0-1-0.md) if a provider had been set under 0.1.0. What its users handed out [is now refused anyway](../two-formats.md#tokens), so any cluster can correct its claim. The cluster still cannot know who may edit a provider's own claims.
- **Test:** `TestAFirstSubjectClaimMustNotBeOneThatUsersEdit`, `TestAnEditableSubjectClaimCanBeCorrected`, `TestACorrectedClaimLetsNoRevokedUserIn` and `TestAnEditableClaimOfTheFirstReleaseCanBeCorrected`, in internal/api/service. `TestFromTheFirstRelease` corrects one on real nodes.
