# A corrected claim spared tokens that users had issued under 0.1.0

- **Found by:** A model that tested [the correction of an editable claim](editable-subject-claim-is-accepted.md), before any release had it.
- **How it showed:** On three real nodes. Under 0.1.0 the keys were rotated and retired, and then a user issued a token. It still wrote after the correction, and after her new name was revoked.
- **Cause:** Tokens of 0.1.0 name no issuer. Any retirement was taken as proof that none of them was still good.
- **Fix:** The correction is refused if the policy or its history shows a provider of 0.1.0.
- **Not built:** Asking for a retirement after the upgrade. By reading, it is not enough: such a token can issue a successor under the new key, whose lineage names no user. Nor can history always tell which tokens users issued, since with no prefix a user could take an operator's name.
- **Cost:** Such a cluster keeps its claim, which is a known issue. A correction reads the policy's history, so it may need the archive.
- **Later:** Those tokens [are refused](../two-formats.md#tokens), so the correction is allowed again.
- **Test:** `TestFromTheFirstRelease` in internal/verify/compat/upgrade.
