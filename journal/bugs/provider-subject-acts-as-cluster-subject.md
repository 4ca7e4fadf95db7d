# A provider's user named `admin` was taken for the cluster's own

- **Found by** a model tester; the manual listed it as a limit.
- **Showed:** The user's changes were in the audit of `admin`, and revoking the user voided `admin.token`.
- **Cause:** `subject_prefix` was empty by default.
- **Fix:** It is `oidc:` by default, and the cluster issues no token under it. Revoking a bare name covers the prefixed one, so that an operator who forgets the prefix still stops the user.
- **Cost:** Users of a newly set provider have longer names. Stored settings with no prefix keep their names, as renaming would slip users past suspensions. There only `admin` and `rescue` are refused, until the next change of the settings, which must give a prefix.
- **Test:** `TestAProvidersUserIsNotTakenForTheClustersOwn` and `TestWithoutAPrefixNoUserIsTheFirstAdmin`.
