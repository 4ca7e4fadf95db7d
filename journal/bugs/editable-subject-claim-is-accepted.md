# A claim that users can edit could name them for good

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In a unit test. With `preferred_username`, a user who can edit it could act under another's name.
- **Cause:** Any claim was accepted, and [it cannot change](../fixed-user-names.md).
- **Fix:** First settings are refused if their claim is one of a standard profile's names, or `phone_number`.
- **Left:** A cluster that has such a claim keeps it, and must make it read-only at the provider. The cluster cannot know who may edit a provider's own claims. A new claim under a new prefix was not built: nothing leads from a suspended name to the new one.
- **Cost:** A provider whose administrators assign `preferred_username` must copy it to another claim.
- **Test:** `service.TestAFirstSubjectClaimMustNotBeOneThatUsersEdit`. `TestAnEditableSubjectClaimCanBeCorrected` is expected to fail.
